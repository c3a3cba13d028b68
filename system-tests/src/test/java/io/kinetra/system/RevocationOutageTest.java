package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.events.Revocations;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway registers while the store is down, and then does not confirm a revocation. */
class RevocationOutageTest {
  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
  private boolean isStoreDown;

  private final CheckpointStore store =
      new CheckpointStore() {
        @Override
        public Loaded load(Writer writer) {
          return rows.load(writer);
        }

        @Override
        public boolean save(Write write) {
          if (isStoreDown) {
            throw new IllegalStateException("the store is down");
          }
          return rows.save(write);
        }

        @Override
        public List<Boolean> transferAll(List<Transfer> transfers) {
          return rows.transferAll(transfers);
        }

        @Override
        public long getHighestToken() {
          return rows.getHighestToken();
        }
      };

  @Test
  void waitsForTheGatewayIfTheHostCrashesAfterTheOutage() {
    assertThat(revokeAfterCrash(Duration.ofSeconds(10))).isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  @ExpectedToFail(
      value = "the successor restores a list without the gateway",
      withExceptions = AssertionError.class)
  void waitsForTheGatewayIfTheHostCrashesDuringTheOutage() {
    assertThat(revokeAfterCrash(Duration.ZERO)).isInstanceOf(Outcome.Unknown.class);
  }

  private Outcome<?> revokeAfterCrash(Duration delayAfterOutage) {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3)
            .addApplication(store)
            .addApplication(Revocations::configure)
            .start()) {
      Outcome<?> read = cluster.ask(0, Revocations.REF, new Revocations.Read(false));
      int host = cluster.findNode(((Outcome.Ok<?>) read).host());
      int caller = (host + 1) % 3;
      isStoreDown = true;
      Revocations.GatewayId gateway = new Revocations.GatewayId("10.0.0.9:7400", 1, 1);
      cluster.ask(caller, Revocations.REF, new Revocations.Confirm(gateway, 0, List.of()));
      cluster.runFor(Duration.ofSeconds(60));
      isStoreDown = false;
      cluster.runFor(delayAfterOutage).crash(host).runFor(Duration.ofSeconds(10));
      return cluster.ask(caller, Revocations.REF, new Revocations.RevokeGrant("player", ""));
    }
  }
}
