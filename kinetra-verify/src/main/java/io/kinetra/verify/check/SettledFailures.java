package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.report.Violation;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the calls to one shard of names that fail in a settled cluster. {@link CallJudge}
 * compares them with what loss and overload explain.
 */
final class SettledFailures {
  /** The failures that began in one second, and the earliest of them. */
  record Group(long count, Violation first) {
    Group merge(Group other) {
      return new Group(
          count + other.count,
          Violation.ORDER.compare(first, other.first) <= 0 ? first : other.first);
    }
  }

  private final CheckContext context;
  private final GroundTruth truth;
  private final NameTable names;
  private final Map<Integer, Group> groupsBySecond = new TreeMap<>();

  SettledFailures(CheckContext context, GroundTruth truth, NameTable names) {
    this.context = context;
    this.truth = truth;
    this.names = names;
  }

  void onFailure(NameEvent.Call call) {
    if (call.refusal() == Refusal.OVERLOADED
        || !isSettled(call.node(), call.startNanos(), call.timeNanos())) {
      return;
    }
    // A call may race with the end of the name's activation.
    Activation newest = names.findNewest(call.nameId());
    if (newest == null
        || !(hasFinishedSince(newest, call) || hasFinishedSince(newest.previous, call))) {
      add(call, call.startNanos(), 1, WorkloadNames.format(call.nameId()), call.describeFailure());
    }
  }

  void onFailures(NameEvent.UntracedFailures failures) {
    if (isSettled(failures.node(), failures.startNanos(), failures.timeNanos())) {
      add(
          failures,
          failures.startNanos(),
          failures.count(),
          null,
          failures.count() + " requests of node=" + failures.node() + " to untraced names failed");
    }
  }

  Map<Integer, Group> getGroupsBySecond() {
    return groupsBySecond;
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

  private void add(
      NameEvent event, long startNanos, long count, @Nullable String name, String problem) {
    String message =
        problem
            + "; the last fault had been over 30 s before, at time_ns="
            + truth.findLastDisturbance(startNanos);
    groupsBySecond.merge(
        context.getMeasurement().findSecond(startNanos),
        new Group(count, new Violation("P5", event.timeNanos(), message, event.node(), name)),
        Group::merge);
  }

  private static boolean hasFinishedSince(@Nullable Activation activation, NameEvent.Call call) {
    return activation != null
        && activation.stopReason == StopReason.FINISHED
        && activation.stateNanos > call.startNanos() - Limits.SECOND;
  }
}
