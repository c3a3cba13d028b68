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

  private record Start(long timeNanos, long predecessorToken) {}

  /** The release of {@code activation} follows {@code endNanos}, so it is read at the end. */
  private record Run(Activation activation, Start start, long endNanos) {}

  private final ReleaseOrder releases;
  private final boolean isEnabled;
  private final int divisor;
  private final Map<Activation, Start> starts = new LinkedHashMap<>();
  private final List<Run> runs = new ArrayList<>();

  OwnerSampler(CheckContext context, ReleaseOrder releases) {
    this.releases = releases;
    isEnabled = !context.getAssumedNodes().isEmpty() && context.getManifest().isExclusive();
    divisor = Math.max(1, context.getManifest().nodeCount() / SAMPLED_NODE_COUNT);
  }

  void onTransition(NameEvent.Transition transition) {
    Activation activation = transition.activation();
    if (!isEnabled || activation.nameId < 0 || HashCommon.mix(activation.nameId) % divisor != 0) {
      return;
    }
    Start start = starts.remove(activation);
    if (start != null) {
      runs.add(createRun(activation, start, transition.timeNanos()));
    }
    if (transition.event() == ActorEvent.STARTED || transition.event() == ActorEvent.RESUMED) {
      starts.put(
          activation, new Start(transition.timeNanos(), releases.findPredecessorToken(activation)));
    }
  }

  List<OwnerSample.Interval> listIntervals(long runEndNanos) {
    List<Run> all = new ArrayList<>(runs);
    starts.forEach((activation, start) -> all.add(createRun(activation, start, runEndNanos)));
    return all.stream().map(OwnerSampler::createInterval).toList();
  }

  private static Run createRun(Activation activation, Start start, long endNanos) {
    return new Run(
        activation,
        start,
        Math.min(endNanos, activation.process.findInterruptionNanos(start.timeNanos())));
  }

  private static OwnerSample.Interval createInterval(Run run) {
    Activation activation = run.activation();
    return new OwnerSample.Interval(
        activation.nameId,
        activation.getHost(),
        activation.fencingToken,
        run.start().timeNanos(),
        run.endNanos(),
        run.start().predecessorToken(),
        activation.release == ReleaseOrder.Release.AFTER_STOP);
  }
}
