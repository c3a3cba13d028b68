package io.kinetra.verify.check;

import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges.Loss;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** S9, for one shard of names: finds the losses whose names did not answer after its limit. */
final class FailoverChecker {
  /** Why a call failed or was slow; an outage has the first cause of any of its calls. */
  enum Cause {
    LOSS,
    /** A later fault has begun, and the call's event lacks the primary, as before release 0.4.0. */
    UNKNOWN,
    LATER_FAULT;

    Cause combine(Cause other) {
      return compareTo(other) <= 0 ? this : other;
    }
  }

  private final GroundTruth truth;
  private final FailureHistory failures;
  private final Limits limits;
  private final Map<Loss, Cause> lateCauses = new HashMap<>();

  FailoverChecker(CheckContext context, ClusterStage cluster) {
    limits = context.getLimits();
    truth = cluster.getTruth();
    failures = cluster.getFailures();
  }

  void noteUnanswered(Loss loss, long timeNanos, Cause cause) {
    if (timeNanos - loss.timeNanos > OverloadChecker.getFailoverLimitNanos(limits)) {
      lateCauses.merge(loss, cause, Cause::combine);
    }
  }

  /** Returns why names did not answer after the limit; {@code LATER_FAULT} also if all did. */
  Cause getLateCause(Loss loss) {
    return lateCauses.getOrDefault(loss, Cause.LATER_FAULT);
  }

  /**
   * Returns {@code LATER_FAULT} if a view evicted the host within S9's limit, and a fault after
   * that limit hit the path of {@code call} during it, or one retransmission before it. The path is
   * the caller, the name's primary, and the primary's links to the caller and to the name's
   * backups.
   */
  Cause findCause(Loss loss, long hostKey, NameEvent.Call call) {
    long dueNanos = loss.timeNanos + OverloadChecker.getFailoverLimitNanos(limits);
    if (call.startNanos() <= dueNanos || failures.findFirstRemovalNanos(hostKey) > dueNanos) {
      return Cause.LOSS;
    }
    List<Predicate<Situation>> conditions = new ArrayList<>();
    conditions.add(situation -> situation.isRunning(call.node()));
    int primary = call.primary();
    if (primary >= 0) {
      conditions.add(situation -> situation.isRunning(primary));
      Stream.concat(Stream.of(call.node()), call.backups().stream())
          .filter(peer -> peer >= 0)
          .forEach(
              peer -> conditions.add(situation -> situation.network().canReach(primary, peer)));
    }
    long startNanos = Math.max(dueNanos, call.startNanos() - FailoverMeter.RETRY_NANOS);
    // A call that had already waited for that long was late before the fault.
    long endNanos = Math.min(call.timeNanos(), call.startNanos() + FailoverMeter.RETRY_NANOS);
    if (conditions.stream()
        .filter(condition -> condition.test(truth.getSituation(dueNanos)))
        .anyMatch(condition -> !truth.holdsThroughout(startNanos, endNanos, condition))) {
      return Cause.LATER_FAULT;
    }
    return primary < 0 && truth.findLastOnset(endNanos) > dueNanos ? Cause.UNKNOWN : Cause.LOSS;
  }
}
