package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.Checkpoints;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** Runs tests that must fail, and checks what their failures say. */
class SimulationExtensionTest {
  @Disabled("SimulationExtensionTest runs these, and expects them to fail")
  static class FailingTests {
    private static final AtomicLong STATIC_COUNTER = new AtomicLong();
    private static final ActorKind<Long, Long> DICE =
        ActorKind.of(
                "dice",
                Codecs.LONG,
                Codecs.LONG,
                () ->
                    (context, message, reply) ->
                        reply.send(message == 3 ? STATIC_COUNTER.incrementAndGet() : 0))
            .withActivationOnDemand();

    @SimulationTest(seedCount = 1)
    void readsStaticState(SimulationRun run) {
      SimulatedCluster cluster = run.startCluster(3, builder -> builder.addKind(DICE));
      for (long message = 1; message <= 5; message++) {
        cluster.ask(0, DICE.getRef("table-9"), message);
      }
    }

    @SimulationTest(seedCount = 1)
    void crashesANodeChosenByStaticState(SimulationRun run) {
      run.startCluster(3).crash((int) (STATIC_COUNTER.incrementAndGet() % 3));
    }

    @SimulationTest(seedCount = 1)
    void throwsInAnActor(SimulationRun run) {
      run.startCluster(3, new Counters()).ask(0, Counters.KIND.getRef("a"), -1L);
    }

    @SimulationTest(seedCount = 1)
    void restoresAnUnreadableCheckpoint(SimulationRun run) {
      InMemoryCheckpointStore store = new InMemoryCheckpointStore();
      byte[] truncatedLong = {(byte) 0x80};
      store.save(
          new CheckpointStore.Write(new CheckpointStore.Writer("score", "a", 1), 1, truncatedLong));
      ActorKind<Long, Long> kind =
          ActorKind.<Long, Long>of(
                  "score",
                  Codecs.LONG,
                  Codecs.LONG,
                  () ->
                      (context, message, reply) ->
                          new Checkpoints<>(context, Codecs.LONG).restore(state -> reply.send(0L)))
              .withActivationOnDemand();
      run.startCluster(3, store, builder -> builder.addKind(kind)).ask(0, kind.getRef("a"), 1L);
    }

    @SimulationTest(firstSeed = 10, seedCount = 4)
    void violatesItsInvariantWithSeed12(SimulationRun run) {
      run.startCluster(3)
          .addInvariant("seed is not 12", () -> run.getSeed() != 12)
          .runFor(Duration.ofSeconds(2));
    }
  }

  private static TestExecutionSummary execute(
      String method, Path directory, Map<String, String> parameters) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectMethod(FailingTests.class, method, SimulationRun.class))
                .configurationParameter(
                    "junit.jupiter.conditions.deactivate", "org.junit.*DisabledCondition")
                .configurationParameter("kinetra.output_directory", directory.toString())
                .configurationParameters(parameters)
                .enableImplicitConfigurationParameters(false)
                .build(),
            listener);
    return listener.getSummary();
  }

  private static String describeOnlyFailure(TestExecutionSummary summary) {
    assertThat(summary.getFailures()).hasSize(1);
    StringWriter text = new StringWriter();
    summary.getFailures().get(0).getException().printStackTrace(new PrintWriter(text));
    return summary.getFailures().get(0).getTestIdentifier().getDisplayName() + ": " + text;
  }

  @Test
  void repetitionNamesTheActorAndMessageAtWhichRunsDiverge(@TempDir Path directory) {
    assertThat(describeOnlyFailure(execute("readsStaticState", directory, Map.of())))
        .startsWith("seed=1, repeated")
        .containsPattern(
            "both runs: .* dice/table-9 received 3 .*\n  first run: .* dice/table-9 replied");
  }

  @Test
  void repetitionNamesTheFirstDifferingTraceEvent(@TempDir Path directory) {
    assertThat(describeOnlyFailure(execute("crashesANodeChosenByStaticState", directory, Map.of())))
        .containsPattern("First difference in the trace.*\n  first run: .*\"crash\"");
  }

  @Test
  void actorExceptionFailsTheTestAndSkipsTheRepetition(@TempDir Path directory) {
    TestExecutionSummary summary = execute("throwsInAnActor", directory, Map.of());

    assertThat(describeOnlyFailure(summary)).contains("amount=-1 must be >= 0", "-Dkinetra.seed=1");
    assertThat(summary.getTestsSkippedCount()).isEqualTo(1);
  }

  @Test
  void unreadableCheckpointFailsTheTest(@TempDir Path directory) {
    assertThat(describeOnlyFailure(execute("restoresAnUnreadableCheckpoint", directory, Map.of())))
        .contains("score/a", "MalformedMessageException");
  }

  @Test
  void onlyTheFailingSeedFailsAndKeepsItsTrace(@TempDir Path directory) {
    TestExecutionSummary summary = execute("violatesItsInvariantWithSeed12", directory, Map.of());

    assertThat(describeOnlyFailure(summary)).contains("'seed is not 12'", "-Dkinetra.seed=12");
    assertThat(summary.getTestsSucceededCount()).isEqualTo(4);
    Path testDirectory =
        directory.resolve(FailingTests.class.getName()).resolve("violatesItsInvariantWithSeed12");
    assertThat(testDirectory.toFile().list()).containsExactly("seed-12");
    assertThat(testDirectory.resolve("seed-12/cluster-0/manifest.json")).exists();
  }

  @Test
  void seedParameterSelectsOneSeed(@TempDir Path directory) {
    TestExecutionSummary summary =
        execute("violatesItsInvariantWithSeed12", directory, Map.of("kinetra.seed", "12"));

    assertThat(describeOnlyFailure(summary)).startsWith("seed=12");
    assertThat(summary.getTestsSucceededCount()).isZero();
  }
}
