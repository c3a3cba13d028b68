package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Activation;
import io.kinetra.core.actor.ActorExecutor;
import io.kinetra.core.actor.ExecutorEnvironment;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.data.hosting.ExecutorDriver;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap grows by 8 MiB in a list that no actor references, and other code makes garbage. */
class AllocationTrackerTest {
  private static final int GROWTH_BYTES = 8 << 20;
  private static final List<byte[]> SHARED = new ArrayList<>();
  private static volatile byte[] garbage;

  private final ExecutorDriver driver = () -> 0;
  private final ActorExecutor executor =
      new ActorExecutor(
          new ExecutorEnvironment(
              "host:1", 1, 1_024, 1_024, 8_192, 7, driver, driver.getObservers(), driver, true));
  private final AllocationTracker tracker = new AllocationTracker(0);

  @BeforeEach
  void allocateGarbage() {
    garbage = new byte[GROWTH_BYTES];
  }

  @AfterEach
  void releaseMemory() {
    SHARED.clear();
    garbage = null;
  }

  private Activation<?, ?> runActor(boolean isLeaking) {
    return runActor(
        "leaks-" + isLeaking,
        () -> {
          garbage = new byte[GROWTH_BYTES];
          if (isLeaking) {
            SHARED.add(garbage);
          }
        });
  }

  private Activation<?, ?> runActor(String name, Runnable handler) {
    ActorKind<Boolean, Long> kind =
        ActorKind.<Boolean, Long>of(
                "allocator",
                Codecs.BOOLEAN,
                Codecs.LONG,
                () -> (context, message, reply) -> handler.run())
            .withParallelExecution();
    Turn turn = new Turn(Long.MAX_VALUE);
    turn.setActivation(
        new Activation<>(
            kind, new ActorThreadsTest.Identity(kind.getRef(name).key(), 1), executor));
    turn.setNodeState(1, Long.MAX_VALUE, false, 0);
    turn.addInput(new Input.Start(StartReason.CREATED, null, null));
    turn.addInput(new Input.Message(Codecs.toBytes(Codecs.BOOLEAN, true), false));
    tracker.runTurn(executor, turn, 0);
    return turn.getActivation();
  }

  @Test
  void neverBlamesAnActorForItsGarbage() {
    runActor(false);
    SHARED.add(new byte[GROWTH_BYTES]);
    assertThat(tracker.findSuspect(GROWTH_BYTES, 0)).isNull();
  }

  @Test
  void neverBlamesAnActorThatHoldsManyObjectsButLittleMemory() {
    LinkedList<Object> list = new LinkedList<>(Collections.nCopies(2_200_000, ""));
    runActor("holder", () -> garbage = new byte[list.isEmpty() ? 0 : 128 << 20]);
    garbage = new byte[128 << 20];
    assertThat(tracker.findSuspect(160 << 20, 0)).isNull();
  }

  @Test
  void blamesAnActorThatHoldsTheGrowthInALongChain() {
    LinkedList<Object> list = new LinkedList<>();
    Activation<?, ?> leaker =
        runActor("chain", () -> list.addAll(Collections.nCopies(3_000_000, "")));
    garbage = new byte[128 << 20];
    assertThat(tracker.findSuspect(120 << 20, 0)).isSameAs(leaker);
  }

  @Test
  void neverBlamesAnActorThatHoldsLessThanTheMinimum() {
    byte[] state = new byte[GROWTH_BYTES];
    Activation<?, ?> holder = runActor("holder", () -> garbage = state.clone());
    assertThat(tracker.findSuspect(GROWTH_BYTES, 0)).isSameAs(holder);
    assertThat(tracker.findSuspect(GROWTH_BYTES, 2 * GROWTH_BYTES)).isNull();
  }

  @Test
  void findsALeakIntoSharedStateBesideAnActorThatMakesGarbage() {
    Activation<?, ?> innocent = runActor(false);
    Activation<?, ?> leaker = runActor(true);
    assertThat(tracker.listCandidates(GROWTH_BYTES)).containsExactlyInAnyOrder(innocent, leaker);
    for (var candidates :
        List.<List<Activation<?, ?>>>of(List.of(innocent, leaker), List.of(leaker, innocent))) {
      assertThat(runExperiment(candidates, (paused, index) -> paused.contains(leaker) ? 0 : 100))
          .isSameAs(leaker);
    }
  }

  @Test
  void provesNothingUnlessTheGrowthFollowsOneCandidate() {
    List<Activation<?, ?>> candidates = List.of(runActor(false));
    assertThat(runExperiment(candidates, (paused, index) -> 100)).as("steady").isNull();
    assertThat(runExperiment(candidates, (paused, index) -> 0)).as("ended").isNull();
    assertThat(runExperiment(candidates, (paused, index) -> index > 1 ? 100 : 0))
        .as("begins in the trial")
        .isNull();
    assertThat(
            runExperiment(candidates, (paused, index) -> index == 2 ? 100 : index == 3 ? -100 : 0))
        .as("temporary")
        .isNull();
  }

  /** Runs phases with the growth that the paused actors and the phase's index give. */
  private static Activation<?, ?> runExperiment(
      List<Activation<?, ?>> candidates, ToLongBiFunction<Set<Activation<?, ?>>, Integer> growth) {
    Set<Activation<?, ?>> paused = new HashSet<>();
    LeakExperiment experiment =
        new LeakExperiment(
            0,
            candidates,
            /* minGrowthBytes= */ 50,
            /* phaseNanos= */ 1,
            (actor, isPaused) ->
                assertThat(isPaused ? paused.add(actor) : paused.remove(actor)).isTrue());
    Activation<?, ?> cause = null;
    for (int index = 1; !experiment.hasEnded(); index++) {
      cause = experiment.handleMeasurement(index, growth.applyAsLong(paused, index), actor -> 0);
    }
    assertThat(paused).isEmpty();
    return cause;
  }
}
