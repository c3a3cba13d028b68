package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Selection;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A way in which datagrams suffer, and the fault that reproduces it. */
enum Symptom {
  LOSS(0.005) {
    @Override
    boolean isMeasurable(Observations observations, int index) {
      return observations.isUnexplained(index);
    }

    @Override
    boolean isAffected(Observations observations, int index) {
      return observations.isLost(index);
    }

    @Override
    FaultEffect.Directed describe(
        Observations observations, int[] indexes, Selection from, Selection to) {
      double rate =
          (double) IntStream.of(indexes).filter(observations::isLost).count() / indexes.length;
      return new FaultEffect.Loss(Math.round(rate * 1e3) / 1e3, 1, 0, from, to);
    }

    @Override
    FaultEffect.@Nullable Directed describeSecond(Observations observations, int[] indexes) {
      return IntStream.of(indexes).anyMatch(observations::isLost)
          ? describe(observations, indexes, Selection.ALL, Selection.ALL)
          : null;
    }
  },

  DELAY(0.5) {
    /** Scheduling on a busy machine causes less. */
    private static final long MIN_DELAY_NANOS = 20_000_000;

    @Override
    boolean isMeasurable(Observations observations, int index) {
      return observations.isUnexplained(index) && !observations.isLost(index);
    }

    @Override
    boolean isAffected(Observations observations, int index) {
      return observations.getLatencyNanos(index) >= MIN_DELAY_NANOS;
    }

    @Override
    FaultEffect.Directed describe(
        Observations observations, int[] indexes, Selection from, Selection to) {
      long[] latencies =
          IntStream.of(indexes)
              .filter(index -> isAffected(observations, index))
              .mapToLong(observations::getLatencyNanos)
              .sorted()
              .toArray();
      // The quartiles of a uniform jitter are half of it apart, and ignore outliers.
      long jitterNanos =
          2 * (latencies[latencies.length * 3 / 4] - latencies[latencies.length / 4]);
      return new FaultEffect.Delay(
          Faults.roundLength(latencies[latencies.length / 2] - jitterNanos / 2),
          Faults.roundTime(jitterNanos),
          from,
          to);
    }

    @Override
    FaultEffect.@Nullable Directed describeSecond(Observations observations, int[] indexes) {
      LongSummaryStatistics latencies =
          IntStream.of(indexes).mapToLong(observations::getLatencyNanos).summaryStatistics();
      if (latencies.getAverage() < MIN_DELAY_NANOS) {
        return null;
      }
      // A uniform jitter that keeps the mean and stays within the recorded range.
      long meanNanos = (long) latencies.getAverage();
      long radiusNanos =
          Math.min(meanNanos - Math.max(0, latencies.getMin()), latencies.getMax() - meanNanos);
      return new FaultEffect.Delay(
          Faults.roundLength(meanNanos - radiusNanos),
          Faults.roundTime(2 * radiusNanos),
          Selection.ALL,
          Selection.ALL);
    }
  };

  private final double minClusterWideShare;

  Symptom(double minClusterWideShare) {
    this.minClusterWideShare = minClusterWideShare;
  }

  /** Returns the share of all datagrams that must be affected for a fault on every link. */
  double getMinClusterWideShare() {
    return minClusterWideShare;
  }

  abstract boolean isMeasurable(Observations observations, int index);

  abstract boolean isAffected(Observations observations, int index);

  abstract FaultEffect.Directed describe(
      Observations observations, int[] indexes, Selection from, Selection to);

  /** Returns what one link's datagrams of one second showed, or null if they did not suffer. */
  abstract FaultEffect.@Nullable Directed describeSecond(Observations observations, int[] indexes);

  /** Returns the fault that spans the affected ones of {@code indexes}, which are in time order. */
  Fault createFault(Observations observations, int[] indexes, Selection from, Selection to) {
    int[] affected =
        IntStream.of(indexes).filter(index -> isAffected(observations, index)).toArray();
    int first = affected[0];
    int last = affected[affected.length - 1];
    int[] spanned =
        IntStream.of(indexes).filter(index -> index >= first && index <= last).toArray();
    long startNanos = observations.getTimeNanos(first);
    return Faults.createCondition(
        startNanos,
        observations.getTimeNanos(last) - startNanos,
        describe(observations, spanned, from, to));
  }
}
