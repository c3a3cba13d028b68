package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import org.jspecify.annotations.Nullable;

/**
 * Collects the calls to one shard of names that fail in a settled cluster. {@link CallChecker}
 * compares them with what loss and overload explain.
 */
final class SettledFailures {

  private final CheckContext context;
  private final GroundTruth truth;
  private final NameTable names;
  private final FailedCalls failedCalls = new FailedCalls();

  SettledFailures(CheckContext context, GroundTruth truth, NameTable names) {
    this.context = context;
    this.truth = truth;
    this.names = names;
  }

  void onFailure(NameEvent.Call call, FailedCalls.Path path) {
    if (call.refusal() == Refusal.OVERLOADED
        || !isSettled(call.node(), call.startNanos(), call.timeNanos())) {
      return;
    }
    // A call may race with the end of the name's activation.
    Activation newest = names.findNewest(call.nameId());
    if (newest == null
        || !(hasFinishedSince(newest, call) || hasFinishedSince(newest.previous, call))) {
      failedCalls.add(path, 1, call);
    }
  }

  void onFailures(NameEvent.UntracedFailures failures, FailedCalls.Path path) {
    if (isSettled(failures.node(), failures.startNanos(), failures.timeNanos())) {
      failedCalls.add(path, failures.count(), failures);
    }
  }

  FailedCalls getFailedCalls() {
    return failedCalls;
  }

  private boolean isSettled(int caller, long startNanos, long endNanos) {
    Situation situation = truth.getSituation(startNanos);
    return startNanos - truth.findLastDisturbance(endNanos + context.getLimits().handoffNanos())
            >= Limits.CONVERGENCE_NANOS
        && situation.core().get(caller)
        && situation.isCoreReliable()
        && context.getMeasurement().findSecond(startNanos) >= 0
        && !context.getMeasurement().hasEnded(endNanos);
  }

  private static boolean hasFinishedSince(@Nullable Activation activation, NameEvent.Call call) {
    return activation != null
        && activation.stopReason == StopReason.FINISHED
        && activation.stateNanos > call.startNanos() - Limits.SECOND;
  }
}
