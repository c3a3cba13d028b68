package io.kinetra.replay.infer;

import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the periods in which most datagrams from, or to, particular nodes were lost or delayed. */
final class NodeFaultInference {
  private static final int WINDOW_SECONDS = 2;
  private static final int MIN_WINDOW_AFFECTED_COUNT = 4;
  private static final int MIN_EPISODE_AFFECTED_COUNT = 8;
  private static final double MIN_SHARE = 0.6;

  /** A node must exceed the lower quartile's share by this, or the whole network is to blame. */
  private static final double MIN_EXCESS_SHARE = 0.5;

  /** The windows for which an episode survives without evidence; an evicted node hears little. */
  private static final int MAX_SILENT_WINDOW_COUNT = 3;

  private static final long SIMULTANEOUS_NANOS = 2 * Observations.SECOND;

  /** One direction of one node, and the datagrams attributed to it in consecutive windows. */
  private static final class Episode {
    final int endpoint;
    final IntArrayList indexes = new IntArrayList();
    int lastWindow;

    Episode(int endpoint) {
      this.endpoint = endpoint;
    }
  }

  private final Observations observations;
  private final Symptom symptom;
  private final int nodeCount;
  private final Map<Integer, Episode> openEpisodes = new HashMap<>();
  private final List<Episode> episodes = new ArrayList<>();

  private NodeFaultInference(Observations observations, Symptom symptom) {
    this.observations = observations;
    this.symptom = symptom;
    this.nodeCount = observations.getNodeCount();
  }

  /** Returns the faults, and marks the datagrams that they cover as explained. */
  static List<Fault> infer(Observations observations, Symptom symptom) {
    NodeFaultInference inference = new NodeFaultInference(observations, symptom);
    for (int window = 0; window * WINDOW_SECONDS < observations.getSecondCount(); window++) {
      inference.analyzeWindow(window);
    }
    return inference.createFaults();
  }

  /** Repeatedly blames the endpoint with the worst share and sets its datagrams aside. */
  private void analyzeWindow(int window) {
    int[] remaining =
        observations
            .streamSeconds(window * WINDOW_SECONDS, (window + 1) * WINDOW_SECONDS)
            .filter(index -> symptom.isMeasurable(observations, index))
            .toArray();
    for (int endpoint = findWorstEndpoint(remaining);
        endpoint >= 0;
        endpoint = findWorstEndpoint(remaining)) {
      int blamed = endpoint;
      Episode episode = openEpisodes.get(blamed);
      if (episode == null || window - episode.lastWindow > MAX_SILENT_WINDOW_COUNT) {
        episode = new Episode(blamed);
        openEpisodes.put(blamed, episode);
        episodes.add(episode);
      }
      episode.lastWindow = window;
      IntStream.of(remaining)
          .filter(index -> hasEndpoint(index, blamed))
          .forEach(episode.indexes::add);
      remaining = IntStream.of(remaining).filter(index -> !hasEndpoint(index, blamed)).toArray();
    }
  }

  /**
   * Endpoint {@code n} is the sending side of node n, and {@code nodeCount + n} its receiving side.
   */
  private int findWorstEndpoint(int[] indexes) {
    int[] totals = new int[2 * nodeCount];
    int[] affectedCounts = new int[2 * nodeCount];
    for (int index : indexes) {
      int affected = symptom.isAffected(observations, index) ? 1 : 0;
      totals[observations.getSource(index)]++;
      totals[nodeCount + observations.getDestination(index)]++;
      affectedCounts[observations.getSource(index)] += affected;
      affectedCounts[nodeCount + observations.getDestination(index)] += affected;
    }
    // Adding one to the total favours the endpoint with more evidence among equal shares.
    IntToDoubleFunction score = endpoint -> affectedCounts[endpoint] / (totals[endpoint] + 1.0);
    double[] scores =
        IntStream.range(0, totals.length)
            .filter(endpoint -> totals[endpoint] > 0)
            .mapToDouble(score)
            .sorted()
            .toArray();
    double minScore =
        scores.length == 0 ? 1 : Math.max(MIN_SHARE, scores[scores.length / 4] + MIN_EXCESS_SHARE);
    return IntStream.range(0, totals.length)
        .filter(
            endpoint ->
                affectedCounts[endpoint] >= MIN_WINDOW_AFFECTED_COUNT
                    && score.applyAsDouble(endpoint) >= minScore)
        .boxed()
        .max(Comparator.comparingDouble(score::applyAsDouble))
        .orElse(-1);
  }

  private boolean hasEndpoint(int index, int endpoint) {
    return observations.getSource(index) == endpoint
        || nodeCount + observations.getDestination(index) == endpoint;
  }

  private List<Fault> createFaults() {
    List<Episode> pending =
        episodes.stream()
            .filter(
                episode ->
                    episode
                            .indexes
                            .intStream()
                            .filter(index -> symptom.isAffected(observations, index))
                            .count()
                        >= MIN_EPISODE_AFFECTED_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    pending.forEach(this::extendEpisode);
    List<Fault> faults = new ArrayList<>();
    while (!pending.isEmpty()) {
      Episode first = pending.get(0);
      List<Episode> group =
          pending.stream().filter(episode -> isSimultaneous(first, episode)).toList();
      pending.removeAll(group);
      Selection nodes =
          new Selection.Nodes(
              group.stream()
                  .map(episode -> episode.endpoint % nodeCount)
                  .sorted()
                  .distinct()
                  .toList());
      int[] indexes =
          group.stream()
              .flatMapToInt(episode -> episode.indexes.intStream())
              .sorted()
              .distinct()
              .toArray();
      boolean isSending = first.endpoint < nodeCount;
      faults.add(
          symptom.createFault(
              observations,
              indexes,
              isSending ? nodes : Selection.ALL,
              isSending ? Selection.ALL : nodes));
      IntStream.of(indexes).forEach(observations::explain);
    }
    return faults;
  }

  /**
   * Replaces the episode's datagrams with its endpoint's from the first affected one to the last.
   */
  private void extendEpisode(Episode episode) {
    int[] affected =
        episode
            .indexes
            .intStream()
            .filter(index -> symptom.isAffected(observations, index))
            .toArray();
    int first = findLastConsecutive(episode.endpoint, affected[0], -1);
    int last = findLastConsecutive(episode.endpoint, affected[affected.length - 1], 1);
    episode.indexes.clear();
    IntStream.rangeClosed(first, last)
        .filter(
            index ->
                hasEndpoint(index, episode.endpoint) && symptom.isMeasurable(observations, index))
        .forEach(episode.indexes::add);
  }

  private int findLastConsecutive(int endpoint, int start, int step) {
    int last = start;
    for (int index = start; index >= 0 && index < observations.getCount(); index += step) {
      if (hasEndpoint(index, endpoint) && symptom.isMeasurable(observations, index)) {
        if (!symptom.isAffected(observations, index)) {
          break;
        }
        last = index;
      }
    }
    return last;
  }

  private boolean isSimultaneous(Episode first, Episode second) {
    return first.endpoint / nodeCount == second.endpoint / nodeCount
        && isClose(first.indexes.getInt(0), second.indexes.getInt(0))
        && isClose(
            first.indexes.getInt(first.indexes.size() - 1),
            second.indexes.getInt(second.indexes.size() - 1));
  }

  private boolean isClose(int firstIndex, int secondIndex) {
    return Math.abs(observations.getTimeNanos(firstIndex) - observations.getTimeNanos(secondIndex))
        <= SIMULTANEOUS_NANOS;
  }
}
