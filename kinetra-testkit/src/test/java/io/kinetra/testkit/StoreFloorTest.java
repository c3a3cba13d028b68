package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.FencedStore;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** When a cluster waits for its store's highest token. */
class StoreFloorTest {
  private static final long STORED_TOKEN = 5_000_000L << 36;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final FailingStore store = new FailingStore();
  private final List<Long> tokens = new ArrayList<>();

  /** Each node starts an actor that needs no store every 20 ms. */
  private SimulatedCluster startCluster(SimulationRun run) {
    ActorKind<Boolean, Boolean> kind =
        ActorKind.<Boolean, Boolean>of(
                "plain",
                Codecs.BOOLEAN,
                Codecs.BOOLEAN,
                () ->
                    (context, message, reply) -> {
                      tokens.add(context.getFencingToken());
                      reply.send(true);
                      context.stop();
                    })
            .withActivationOnDemand();
    return run.startCluster(
        3,
        store,
        builder ->
            builder
                .addKind(kind)
                .addStartTask(
                    system ->
                        system.scheduleAtFixedRate(
                            Duration.ofMillis(20),
                            (skippedCount, latenessNanos) ->
                                system.ask(
                                    kind.getRef("n" + system.getRandom().nextLong()),
                                    true,
                                    outcome -> {}))));
  }

  private void storeHighTokenAndFail() {
    store.rows.load(new Writer("other", "a", STORED_TOKEN));
    store.isDown = true;
    tokens.clear();
  }

  private void assertTokensAwaitTheStore(SimulatedCluster cluster) {
    cluster.runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(10));
    assertThat(tokens).isEmpty();
    store.isDown = false;
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(tokens).isNotEmpty().allMatch(token -> token > STORED_TOKEN);
  }

  @SimulationTest(seedCount = 3)
  void grantsNoTokenBelowTheStoresAfterAFounding(SimulationRun run) {
    storeHighTokenAndFail();

    assertTokensAwaitTheStore(startCluster(run));
  }

  @SimulationTest(seedCount = 3)
  void readsTheFloorAgainOnTheSurvivorOfAForcedRecovery(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(2));
    cluster.crash(1, 2).runFor(Duration.ofSeconds(6));
    storeHighTokenAndFail();

    cluster
        .getProcess(0)
        .sendCommand(
            new ControlCommand.DeclareDead(
                cluster.getProcess(0).getControlLoop().findMissingMembers().addresses()));
    cluster.getProcess(0).sendCommand(new ControlCommand.Recover());

    assertTokensAwaitTheStore(cluster);
  }

  @SimulationTest(seedCount = 3)
  void servesAfterAFullRestartWhileTheStoreIsDown(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(2));
    cluster.crash(0, 1, 2);
    storeHighTokenAndFail();

    cluster.restart(0, 1, 2).runUntilConverged(TIMEOUT).runFor(Duration.ofSeconds(5));
    assertThat(tokens).isNotEmpty();

    store.isDown = false;
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(tokens).last().matches(token -> token > STORED_TOKEN);
  }

  @SimulationTest(seedCount = 1)
  void grantsNoTokenBelowThatOfAnApplicationsOwnFencedStore(SimulationRun run) {
    FencedStore ownStore =
        new FencedStore() {
          @Override
          public long getHighestToken() {
            return STORED_TOKEN;
          }
        };
    SimulatedCluster cluster =
        run.startCluster(3, builder -> builder.setFencedStore(ownStore), store, new Counters());

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.create(0, Counters.KIND.getRef("a"), Placement.PRIMARY))
        .isInstanceOfSatisfying(
            Outcome.Ok.class, ok -> assertThat(ok.fencingToken()).isGreaterThan(STORED_TOKEN));
  }
}
