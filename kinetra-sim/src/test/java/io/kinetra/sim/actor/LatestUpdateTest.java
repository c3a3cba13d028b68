package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Watcher;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of 150 watchers on one node ends up with the newest of several large updates. */
class LatestUpdateTest {
  private static final int WATCHER_COUNT = 150;
  private static final int UPDATE_COUNT = 5;

  /** Stops after its updates if its message says so. */
  private static final ActorKind<Boolean, byte[]> KIND =
      ActorKind.of(
          "publisher",
          Codecs.BOOLEAN,
          Codecs.BYTES,
          () ->
              (context, isStopping, reply) -> {
                IntStream.rangeClosed(1, UPDATE_COUNT)
                    .forEach(
                        number ->
                            context.publish(Arrays.copyOf(new byte[] {(byte) number}, 64 << 10)));
                if (isStopping) {
                  context.stop();
                }
              });

  @ParameterizedTest(name = "watcherNode={0}, mailboxSize={1}, isStopping={2}")
  @CsvSource({
    "1,256MiB,false",
    "1,256MiB,true",
    "0,256MiB,false",
    "0,256MiB,true",
    "0,256KiB,false",
    "0,256KiB,true"
  })
  void deliversTheNewestUpdateBeforeTheEnd(
      int watcherNode, String mailboxSize, boolean isStopping) {
    Ledger ledger = new Ledger();
    ActorRef<Boolean, byte[]> publisher = KIND.getRef("match");
    try (SimulatedCluster cluster =
        ledger
            .createBuilder(1, 3)
            .setConfig("actor.max_mailbox_size", mailboxSize)
            .addApplication(builder -> builder.addKind(KIND))
            .start()) {
      getValue(cluster.create(0, publisher, Placement.LOCAL));
      List<RecordingWatcher> watchers = new ArrayList<>();
      for (var ref : ledger.createOn(cluster, watcherNode, "watcher", WATCHER_COUNT)) {
        RecordingWatcher watcher = new RecordingWatcher();
        watchers.add(watcher);
        getValue(
            cluster.ask(2, ref, ledger.createScript(context -> context.watch(publisher, watcher))));
      }
      cluster.runFor(Duration.ofSeconds(1));

      cluster
          .execute(2, system -> system.tell(publisher, isStopping))
          .runFor(Duration.ofSeconds(2));

      assertThat(watchers)
          .extracting(watcher -> watcher.lastNumber)
          .containsOnly((long) UPDATE_COUNT);
      assertThat(watchers).allMatch(watcher -> watcher.isTerminated == isStopping);
      assertThat(cluster.create(2, publisher, Placement.LOCAL) instanceof Outcome.Ok)
          .isEqualTo(isStopping);
    }
  }

  private static final class RecordingWatcher implements Watcher<byte[]> {
    long lastNumber;
    boolean isTerminated;

    @Override
    public void onUpdate(long fencingToken, long sequence, byte[] update) {
      lastNumber = isTerminated ? -1 : update[0];
    }

    @Override
    public void onTerminated() {
      isTerminated = true;
    }
  }
}
