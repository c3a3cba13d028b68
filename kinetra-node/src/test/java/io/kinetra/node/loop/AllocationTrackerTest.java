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
import java.util.LinkedList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    assertThat(tracker.findSuspect(GROWTH_BYTES)).isNull();
  }

  @Test
  void neverBlamesAnActorThatHoldsManyObjectsButLittleMemory() {
    LinkedList<Object> list = new LinkedList<>(Collections.nCopies(2_200_000, ""));
    runActor("holder", () -> garbage = new byte[list.isEmpty() ? 0 : 128 << 20]);
    garbage = new byte[128 << 20];
    assertThat(tracker.findSuspect(160 << 20)).isNull();
  }

  @Test
  void blamesAnActorThatHoldsTheGrowthInALongChain() {
    LinkedList<Object> list = new LinkedList<>();
    Activation<?, ?> leaker =
        runActor("chain", () -> list.addAll(Collections.nCopies(3_000_000, "")));
    garbage = new byte[128 << 20];
    assertThat(tracker.findSuspect(120 << 20)).isSameAs(leaker);
  }

  @Test
  @ExpectedToFail(
      value = "F46: a leak into shared state has no suspect while other code makes garbage",
      withExceptions = AssertionError.class)
  void findsALeakIntoSharedStateBesideAnActorThatMakesGarbage() {
    runActor(false);
    Activation<?, ?> leaker = runActor(true);
    assertThat(tracker.findSuspect(GROWTH_BYTES)).isSameAs(leaker);
  }
}
