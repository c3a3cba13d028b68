package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the periods of loss or delay on all links. Binary segmentation splits the seconds wherever
 * two rates explain the counts much better than one.
 */
final class NetworkFaultInference {
  /** The gain in log-likelihood that a split needs; chance gives this about once in 10^4 tries. */
  private static final double MIN_GAIN = 8;

  private static final int MIN_AFFECTED_COUNT = 5;

  private final Observations observations;
  private final Symptom symptom;
  private final long[] totalsBefore;
  private final long[] affectedBefore;
  private final List<Fault> faults = new ArrayList<>();

  private NetworkFaultInference(Observations observations, Symptom symptom) {
    this.observations = observations;
    this.symptom = symptom;
    int secondCount = observations.getSecondCount();
    totalsBefore = new long[secondCount + 1];
    affectedBefore = new long[secondCount + 1];
    IntStream.range(0, secondCount)
        .parallel()
        .forEach(
            second -> {
              int[] indexes = selectMeasurable(second, second + 1);
              totalsBefore[second + 1] = indexes.length;
              affectedBefore[second + 1] =
                  IntStream.of(indexes)
                      .filter(index -> symptom.isAffected(observations, index))
                      .count();
            });
    Arrays.parallelPrefix(totalsBefore, Long::sum);
    Arrays.parallelPrefix(affectedBefore, Long::sum);
  }

  static List<Fault> infer(Observations observations, Symptom symptom) {
    NetworkFaultInference inference = new NetworkFaultInference(observations, symptom);
    inference.segment(0, observations.getSecondCount());
    return inference.faults;
  }

  private void segment(int first, int end) {
    int bestSplit = -1;
    double bestLikelihood = computeLogLikelihood(first, end) + MIN_GAIN;
    for (int split = first + 1; split < end; split++) {
      double likelihood = computeLogLikelihood(first, split) + computeLogLikelihood(split, end);
      if (likelihood > bestLikelihood) {
        bestLikelihood = likelihood;
        bestSplit = split;
      }
    }
    long affectedCount = affectedBefore[end] - affectedBefore[first];
    if (bestSplit >= 0) {
      segment(first, bestSplit);
      segment(bestSplit, end);
    } else if (affectedCount
        >= Math.max(
            MIN_AFFECTED_COUNT,
            symptom.getMinClusterWideShare() * (totalsBefore[end] - totalsBefore[first]))) {
      faults.add(
          symptom.createFault(
              observations, selectMeasurable(first, end), Selection.ALL, Selection.ALL));
    }
  }

  private double computeLogLikelihood(int first, int end) {
    double total = (double) (totalsBefore[end] - totalsBefore[first]);
    double affected = (double) (affectedBefore[end] - affectedBefore[first]);
    return affected == 0 || affected == total
        ? 0
        : affected * Math.log(affected / total)
            + (total - affected) * Math.log1p(-affected / total);
  }

  private int[] selectMeasurable(int firstSecond, int endSecond) {
    return observations
        .streamSeconds(firstSecond, endSecond)
        .filter(index -> symptom.isMeasurable(observations, index))
        .toArray();
  }
}
