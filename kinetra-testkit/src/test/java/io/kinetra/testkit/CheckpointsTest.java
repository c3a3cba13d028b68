package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.InMemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Each step of a test is a script that runs inside one actor. */
class CheckpointsTest {
  record OldWallet(long coins) {}

  record NewWallet(long coins, long gems) {}

  private static final Codec<OldWallet> OLD_CODEC = Codecs.forType(OldWallet.class);
  private static final Codec<NewWallet> NEW_CODEC = Codecs.forType(NewWallet.class);

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();
  private BiConsumer<ActorContext<Boolean, String>, Reply<String>> script;
  private final ActorKind<Boolean, String> kind =
      ActorKind.<Boolean, String>of(
              "script",
              Codecs.BOOLEAN,
              Codecs.STRING,
              () -> (context, message, reply) -> script.accept(context, reply))
          .withActivationOnDemand();

  private SimulatedCluster startCluster(SimulationRun run) {
    return run.startCluster(3, store, builder -> builder.addKind(kind));
  }

  private String runScript(
      SimulatedCluster cluster, BiConsumer<ActorContext<Boolean, String>, Reply<String>> step) {
    script = step;
    Outcome<String> outcome = cluster.ask(0, kind.getRef("a"), true);
    cluster.runFor(Duration.ofMillis(100));
    return outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString();
  }

  private <S> String restoreAndStop(SimulatedCluster cluster, Codec<S> codec) {
    return runScript(
        cluster,
        (context, reply) ->
            new Checkpoints<>(context, codec)
                .restore(
                    state -> {
                      reply.send(state.map(String::valueOf).orElse("absent"));
                      context.stop();
                    }));
  }

  private <S> String save(SimulatedCluster cluster, Codec<S> codec, S state) {
    return runScript(
        cluster,
        (context, reply) ->
            new Checkpoints<>(context, codec).save(state, isDurable -> reply.send("" + isDurable)));
  }

  @SimulationTest
  void ordersTheSavesOfSeveralObjectsOfOneActivation(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);

    for (long value = 1; value <= 3; value++) {
      assertThat(save(cluster, Codecs.LONG, value)).isEqualTo("true");
    }

    assertThat(restoreAndStop(cluster, Codecs.LONG)).isEqualTo("3");
  }

  @SimulationTest
  void writesOnlyTheFirstAndTheLastOfManySaves(SimulationRun run) {
    FakeEffect<CheckpointStore.Write, Boolean> saves =
        new FakeEffect<>(run, CheckpointStore.SAVE, store::save);
    SimulatedCluster cluster = run.startCluster(3, store, builder -> builder.addKind(kind), saves);
    save(cluster, Codecs.LONG, 0L);
    List<Boolean> results = new ArrayList<>();

    runScript(
        cluster,
        (context, reply) -> {
          for (long value = 1; value <= 100; value++) {
            new Checkpoints<>(context, Codecs.LONG).save(value, results::add);
          }
          reply.send("");
        });

    assertThat(results).hasSize(100).containsOnly(true);
    assertThat(saves.getHandledInputs()).hasSize(2);
    assertThat(restoreAndStop(cluster, Codecs.LONG)).isEqualTo("100");
  }

  @SimulationTest(seedCount = 10)
  void writesTheWaitingSaveOfAnActorThatStops(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);

    runScript(
        cluster,
        (context, reply) -> {
          new Checkpoints<>(context, Codecs.LONG).save(1L, isDurable -> {});
          new Checkpoints<>(context, Codecs.LONG).save(2L, isDurable -> {});
          reply.send("");
          context.stop();
        });

    assertThat(restoreAndStop(cluster, Codecs.LONG)).isEqualTo("2");
  }

  @SimulationTest
  void keepsUnknownComponentsInSavesWithoutARestore(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);
    save(cluster, NEW_CODEC, new NewWallet(1, 7));
    restoreAndStop(cluster, NEW_CODEC);

    assertThat(save(cluster, OLD_CODEC, new OldWallet(2))).isEqualTo("true");
    assertThat(save(cluster, OLD_CODEC, new OldWallet(3))).isEqualTo("true");

    assertThat(restoreAndStop(cluster, NEW_CODEC)).isEqualTo(new NewWallet(3, 7).toString());
  }

  @SimulationTest
  void refusesASaveWithoutARestoreThatWouldResetKeptComponents(SimulationRun run) {
    run.allowApplicationFailures();
    SimulatedCluster cluster = startCluster(run);
    save(cluster, NEW_CODEC, new NewWallet(1, 7));
    restoreAndStop(cluster, NEW_CODEC);
    save(cluster, OLD_CODEC, new OldWallet(2));
    restoreAndStop(cluster, OLD_CODEC);

    // This is the state that a move from the old release to the new one delivers.
    assertThat(save(cluster, NEW_CODEC, new NewWallet(3, 0))).contains("Unknown");

    assertThat(restoreAndStop(cluster, NEW_CODEC)).isEqualTo(new NewWallet(2, 7).toString());
  }

  @SimulationTest
  void servesAllStateInAClusterThatIsFoundedAnewOverAnOldTable(SimulationRun run) throws Exception {
    CheckpointStore.Writer oldOwner = new CheckpointStore.Writer("script", "a", 5_000_000L << 36);
    store.save(new CheckpointStore.Write(oldOwner, 9, Codecs.toBytes(Codecs.LONG, 41L)));
    SimulatedCluster cluster = startCluster(run).runFor(Duration.ofSeconds(3));

    assertThat(restoreAndStop(cluster, Codecs.LONG)).isEqualTo("41");
    assertThat(save(cluster, Codecs.LONG, 42L)).isEqualTo("true");
    assertThat(restoreAndStop(cluster, Codecs.LONG)).isEqualTo("42");
  }

  @SimulationTest
  void takesOverARowThatAnotherClusterClaimedAfterTheStart(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run);
    save(cluster, Codecs.LONG, 1L);
    store.save(
        new CheckpointStore.Write(
            new CheckpointStore.Writer("script", "a", 9_000_000L << 36),
            1,
            Codecs.toBytes(Codecs.LONG, 7L)));

    assertThat(save(cluster, Codecs.LONG, 2L)).contains("Unknown");
    restoreAndStop(cluster, Codecs.LONG);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(restoreAndStop(cluster, Codecs.LONG)).isEqualTo("7");
  }
}
