package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DrainCheckerTest {
  private static final String MESSAGE = "failed, although another node could have taken its actors";

  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void rejectsAFailureInAWorkingCluster() {
    failDrain(4, 1).assertRejected(50, "S6", MESSAGE);
  }

  @Test
  void rejectsAFailureLongAfterAFault() {
    failDrain(4, 1).partition(11, 18, 4).assertRejected(50, "S6", MESSAGE);
  }

  @Test
  void acceptsAFailureSoonAfterAFault() {
    failDrain(4, 1).partition(11, 24, 4).assertAccepted(50);
  }

  @Test
  void acceptsAFailureOnlyIfEveryOtherNodeIsLeaving() {
    IntStream.of(0, 1, 2).forEach(this::startDrain);
    failDrain(4, 1).assertRejected(50, "S6", MESSAGE);

    startDrain(3);
    history.assertAccepted(50);
  }

  @Test
  void acceptsOnlyAnApplicationsImmovableActors() {
    failDrain(4, 0).assertAccepted(50);

    history.useWorkload().assertRejected(50, "S6", MESSAGE);
  }

  @Test
  void appliesS7ToTheNodeOnceItsDrainHasFailed() {
    startDrain(0);
    history.partition(38, 39, 4);
    IntStream.range(41, 65)
        .forEach(second -> history.refuse(second, second - 41, Refusal.UNAVAILABLE));
    history.assertAccepted(75);

    failDrain(0, 0).assertRejected(75, "S7", "a quorum had been well connected");
  }

  private void startDrain(int node) {
    history.atNode(
        10, node, trace -> trace.onDrainStart(ScriptedHistory.toNanos(10), /* isForced= */ false));
  }

  private ScriptedHistory failDrain(int node, int movableCount) {
    startDrain(node);
    return history.atNode(
        40,
        node,
        trace -> trace.onDrainFailure(ScriptedHistory.toNanos(40), movableCount, "timeout"));
  }
}
