package io.kinetra.core.control.consensus;

import io.kinetra.core.control.ControlContext;
import io.kinetra.core.control.Durations;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.ConsensusMessages.CatchUpRequest;

/** Pulls the decisions that this member has missed, one view at a time. */
final class CatchUp {
  private static final long RETRY_NANOS = 50 * Durations.MILLISECOND;
  private static final long SLOW_RETRY_NANOS = 250 * Durations.MILLISECOND;
  private static final int FAST_ATTEMPT_COUNT = 10;

  /** About 12 s, after which no member is likely to have the missing decision in its log. */
  private static final int MAX_ATTEMPT_COUNT = 56;

  private final ControlContext context;
  private NodeAddress informer = NodeAddress.NONE;
  private int targetViewNumber;
  private int attemptCount;
  private int answeredAttemptCount;
  private long deadlineNanos = Durations.NEVER;

  CatchUp(ControlContext context) {
    this.context = context;
  }

  /** Records that {@code source} has the view {@code viewNumber}, which is ahead of this node. */
  void noteNewerView(long nowNanos, NodeAddress source, int viewNumber) {
    informer = source;
    targetViewNumber = Math.max(targetViewNumber, viewNumber);
    answeredAttemptCount = attemptCount;
    if (deadlineNanos == Durations.NEVER) {
      deadlineNanos = nowNanos;
    }
  }

  void enterView(long nowNanos, View view) {
    attemptCount = 0;
    answeredAttemptCount = 0;
    deadlineNanos = view.getNumber() < targetViewNumber ? nowNanos : Durations.NEVER;
  }

  /** Returns whether nodes that are ahead stay reachable but do not supply the next decision. */
  boolean hasFailed() {
    return answeredAttemptCount >= MAX_ATTEMPT_COUNT;
  }

  void poll(long nowNanos, View view) {
    if (nowNanos < deadlineNanos) {
      return;
    }
    if (attemptCount - answeredAttemptCount >= 2 * FAST_ATTEMPT_COUNT) {
      // Nobody who is ahead is reachable any more; the next contact starts over.
      targetViewNumber = 0;
      enterView(nowNanos, view);
      return;
    }
    // Asking random members too spares the proposer from sending a large delta to everyone.
    int slot = context.random().nextInt(view.getSlotCount());
    boolean asksInformer =
        attemptCount % 3 == 2
            || !view.isOccupied(slot)
            || view.getAddress(slot).equals(context.selfAddress());
    context.send(
        asksInformer ? informer : view.getAddress(slot), new CatchUpRequest(view.getRef()));
    deadlineNanos =
        nowNanos + (++attemptCount < FAST_ATTEMPT_COUNT ? RETRY_NANOS : SLOW_RETRY_NANOS);
  }

  long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
