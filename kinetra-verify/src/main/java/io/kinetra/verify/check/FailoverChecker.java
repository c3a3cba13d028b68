package io.kinetra.verify.check;

import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges.Loss;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Situation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** S9, for one shard of names: finds the losses whose names did not answer after its limit. */
final class FailoverChecker {
  private final GroundTruth truth;
  private final FailureHistory failures;
  private final Limits limits;
  private final Set<Loss> overdueLosses = new HashSet<>();

  FailoverChecker(CheckContext context, ClusterStage cluster) {
    limits = context.getLimits();
    truth = cluster.getTruth();
    failures = cluster.getFailures();
  }

  void noteUnanswered(Loss loss, long timeNanos, boolean hasOtherCause) {
    if (timeNanos - loss.timeNanos > OverloadChecker.getFailoverLimitNanos(limits)
        && !hasOtherCause) {
      overdueLosses.add(loss);
    }
  }

  /** Returns whether a name did not answer after S9's limit, with no later fault on its path. */
  boolean isOverdue(Loss loss) {
    return overdueLosses.contains(loss);
  }

  /**
   * Returns whether a view evicted the host within S9's limit, and a fault after that limit hit the
   * path of {@code call} during it, or one retransmission before it. The path is the caller, the
   * name's primary, and the primary's links to the caller and to the name's backups.
   */
  boolean hasLaterFaultOnPath(Loss loss, long hostKey, NameEvent.Call call) {
    long dueNanos = loss.timeNanos + OverloadChecker.getFailoverLimitNanos(limits);
    if (call.startNanos() <= dueNanos || failures.findFirstRemovalNanos(hostKey) > dueNanos) {
      return false;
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
    return conditions.stream()
        .filter(condition -> condition.test(truth.getSituation(dueNanos)))
        .anyMatch(condition -> !truth.holdsThroughout(startNanos, endNanos, condition));
  }
}
