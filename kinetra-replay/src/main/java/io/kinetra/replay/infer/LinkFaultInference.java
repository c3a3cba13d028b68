package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Selection;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the periods in which one direction of one link lost or delayed far more than the network as
 * a whole. Each link has a cumulative sum of log-likelihood ratios, as in Page's test.
 */
final class LinkFaultInference {
  /** The evidence that an episode needs beyond what chance gives once among all observations. */
  private static final double EXTRA_EVIDENCE = 4;

  private static final double MIN_BACKGROUND_SHARE = 0.01;

  /** The datagrams of one link since its sum was last zero. */
  private static final class Episode {
    final IntArrayList indexes = new IntArrayList();
    double sum;
    double peak;
    int peakLength;
  }

  private final Observations observations;
  private final Symptom symptom;
  private final double threshold;
  private final Int2ObjectOpenHashMap<Episode> episodesByLink = new Int2ObjectOpenHashMap<>();
  private final List<Fault> faults = new ArrayList<>();

  private LinkFaultInference(Observations observations, Symptom symptom) {
    this.observations = observations;
    this.symptom = symptom;
    threshold = Math.log(1.0 + observations.getCount()) + EXTRA_EVIDENCE;
  }

  /** Returns the faults, and marks the datagrams that they cover as explained. */
  static List<Fault> infer(Observations observations, Symptom symptom) {
    LinkFaultInference inference = new LinkFaultInference(observations, symptom);
    double[] shares =
        IntStream.rangeClosed(-1, observations.getSecondCount())
            .parallel()
            .mapToDouble(inference::measureShare)
            .toArray();
    for (int second = 0; second < observations.getSecondCount(); second++) {
      // The neighbouring seconds keep the onset of a general loss from being blamed on one link.
      double share =
          Arrays.stream(shares, second, second + 3).reduce(MIN_BACKGROUND_SHARE, Math::max);
      inference.analyzeSecond(second, Math.min(share, 1 - MIN_BACKGROUND_SHARE));
    }
    inference.episodesByLink.values().forEach(inference::closeEpisode);
    return inference.faults;
  }

  private double measureShare(int second) {
    return observations
        .streamSeconds(second, second + 1)
        .filter(index -> symptom.isMeasurable(observations, index))
        .map(index -> symptom.isAffected(observations, index) ? 1 : 0)
        .average()
        .orElse(0);
  }

  /** Tests the share {@code background} against one that is halfway from there to 1. */
  private void analyzeSecond(int second, double background) {
    double affectedWeight = Math.log((1 + background) / 2 / background);
    double unaffectedWeight = Math.log(0.5);
    observations
        .streamSeconds(second, second + 1)
        .filter(index -> symptom.isMeasurable(observations, index))
        .forEach(
            index ->
                addDatagram(
                    index,
                    symptom.isAffected(observations, index) ? affectedWeight : unaffectedWeight));
  }

  private void addDatagram(int index, double weight) {
    int link = observations.getLink(index);
    Episode episode =
        weight > 0
            ? episodesByLink.computeIfAbsent(link, unused -> new Episode())
            : episodesByLink.get(link);
    if (episode == null) {
      return;
    }
    episode.indexes.add(index);
    episode.sum += weight;
    if (episode.sum > episode.peak) {
      episode.peak = episode.sum;
      episode.peakLength = episode.indexes.size();
    } else if (episode.sum <= Math.max(0, episode.peak - threshold)) {
      closeEpisode(episodesByLink.remove(link));
    }
  }

  private void closeEpisode(Episode episode) {
    if (episode.peak >= threshold) {
      int[] indexes = episode.indexes.subList(0, episode.peakLength).toIntArray();
      faults.add(
          symptom.createFault(
              observations,
              indexes,
              Selection.ofNodes(observations.getSource(indexes[0])),
              Selection.ofNodes(observations.getDestination(indexes[0]))));
      IntStream.of(indexes).forEach(observations::explain);
    }
  }
}
