package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;

import org.junit.jupiter.api.Test;

/** S12 lets a subscription to a topic that has not moved begin with a gap only after a fault. */
class FirstGapTest {
  private final ScriptedHistory history =
      new ScriptedHistory().atNode(10, 0, trace -> trace.recordFirstGap(toNanos(10)));

  @Test
  void rejectsAFirstGapWithoutAFault() {
    history.assertRejected(12, "S12", "without a fault or a move");
  }

  @Test
  void acceptsAFirstGapAfterAPause() {
    history.pause(8, 9.5, 1).assertAccepted(12);
  }
}
