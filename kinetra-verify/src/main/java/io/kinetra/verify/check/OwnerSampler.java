package io.kinetra.verify.check;

import io.kinetra.core.event.ActorEvent;
import io.kinetra.verify.report.OwnerSample;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects one shard's part of the {@link OwnerSample} of a machine that checks only itself. */
final class OwnerSampler {
  /** The sample has as many names as this number of nodes hosts. */
  private static final int SAMPLED_NODE_COUNT = 8;

  private final boolean isEnabled;
  private final int divisor;
  private final Map<Activation, Long> startTimes = new LinkedHashMap<>();
  private final List<OwnerSample.Interval> intervals = new ArrayList<>();

  OwnerSampler(CheckContext context) {
    isEnabled = !context.getAssumedNodes().isEmpty() && context.getManifest().isExclusive();
    divisor = Math.max(1, context.getManifest().nodeCount() / SAMPLED_NODE_COUNT);
  }

  void onTransition(NameEvent.Transition transition) {
    Activation activation = transition.activation();
    if (!isEnabled || activation.nameId < 0 || HashCommon.mix(activation.nameId) % divisor != 0) {
      return;
    }
    Long startNanos = startTimes.remove(activation);
    if (startNanos != null) {
      intervals.add(createInterval(activation, startNanos, transition.timeNanos()));
    }
    if (transition.event() == ActorEvent.STARTED || transition.event() == ActorEvent.RESUMED) {
      startTimes.put(activation, transition.timeNanos());
    }
  }

  List<OwnerSample.Interval> listIntervals(long runEndNanos) {
    List<OwnerSample.Interval> all = new ArrayList<>(intervals);
    startTimes.forEach(
        (activation, startNanos) -> all.add(createInterval(activation, startNanos, runEndNanos)));
    return all;
  }

  private static OwnerSample.Interval createInterval(
      Activation activation, long startNanos, long endNanos) {
    return new OwnerSample.Interval(
        activation.nameId,
        activation.getHost(),
        activation.fencingToken,
        startNanos,
        Math.min(endNanos, activation.process.findInterruptionNanos(startNanos)));
  }
}
