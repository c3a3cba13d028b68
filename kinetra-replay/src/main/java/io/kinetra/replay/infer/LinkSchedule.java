package io.kinetra.replay.infer;

import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.NetworkFault;
import io.kinetra.scenario.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refines the inferred periods of loss or delay into what each link showed in each second. A link
 * that carried nothing in some second keeps the period's average, because a rerun may use it then.
 */
final class LinkSchedule {
  /** Past this many faults of one symptom, a scenario keeps the averages. */
  static final int MAX_FAULT_COUNT = 20_000;

  /** The same effect on every link from {@code sources} to {@code destinations}. */
  private record Block(FaultEffect.Directed effect, BitSet sources, BitSet destinations) {}

  private final Observations observations;
  private final Symptom symptom;
  private final List<NetworkFault> periods;
  private final Map<Block, Integer> firstSeconds = new LinkedHashMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private final Map<Integer, Map<FaultEffect.Directed, BitSet>> averagesBySource = new TreeMap<>();
  private List<NetworkFault> activePeriods = List.of();

  private LinkSchedule(Observations observations, Symptom symptom, List<Fault> periods) {
    this.observations = observations;
    this.symptom = symptom;
    ClusterSpec cluster = new ClusterSpec(observations.getNodeCount(), 1);
    this.periods = periods.stream().map(fault -> NetworkFault.resolve(fault, cluster, 0)).toList();
  }

  /** Returns the faults that replace {@code periods}, unless there would be too many. */
  static Optional<List<Fault>> refine(
      Observations observations, Symptom symptom, List<Fault> periods) {
    LinkSchedule schedule = new LinkSchedule(observations, symptom, periods);
    for (int second = 0; second < observations.getSecondCount(); second++) {
      schedule.advanceTo(second, schedule.findBlocks(second));
      if (schedule.faults.size() + schedule.firstSeconds.size() > MAX_FAULT_COUNT) {
        return Optional.empty();
      }
    }
    schedule.advanceTo(observations.getSecondCount(), Set.of());
    return Optional.of(schedule.faults);
  }

  private void advanceTo(int second, Set<Block> blocks) {
    for (Block block : List.copyOf(firstSeconds.keySet())) {
      if (!blocks.contains(block)) {
        int first = Objects.requireNonNull(firstSeconds.remove(block));
        faults.add(
            Faults.createCondition(
                first * Observations.SECOND,
                (second - first) * Observations.SECOND,
                block
                    .effect()
                    .withDirection(
                        selectNodes(block.sources()), selectNodes(block.destinations()))));
      }
    }
    blocks.forEach(block -> firstSeconds.putIfAbsent(block, second));
  }

  private Set<Block> findBlocks(int second) {
    long middleNanos = second * Observations.SECOND + Observations.SECOND / 2;
    List<NetworkFault> active =
        periods.stream().filter(fault -> fault.isActive(middleNanos)).toList();
    if (!active.equals(activePeriods)) {
      activePeriods = active;
      averagesBySource.clear();
    }
    BitSet sources = new BitSet();
    streamMeasurable(second)
        .filter(index -> symptom.isAffected(observations, index))
        .forEach(index -> sources.set(observations.getSource(index)));
    for (NetworkFault fault : active) {
      IntStream.range(0, observations.getNodeCount())
          .filter(fault::hasSource)
          .forEach(sources::set);
    }
    SortedMap<Integer, IntArrayList> indexesByLink = new TreeMap<>();
    streamMeasurable(second)
        .filter(index -> sources.get(observations.getSource(index)))
        .forEach(
            index ->
                indexesByLink
                    .computeIfAbsent(observations.getLink(index), unused -> new IntArrayList())
                    .add(index));
    Map<Map.Entry<FaultEffect.Directed, BitSet>, BitSet> sourcesByTarget = new LinkedHashMap<>();
    sources.stream()
        .forEach(
            source ->
                groupDestinations(source, indexesByLink)
                    .forEach(
                        (effect, destinations) ->
                            sourcesByTarget
                                .computeIfAbsent(
                                    Map.entry(effect, destinations), unused -> new BitSet())
                                .set(source)));
    Set<Block> blocks = new LinkedHashSet<>();
    sourcesByTarget.forEach(
        (target, senders) -> blocks.add(new Block(target.getKey(), senders, target.getValue())));
    return blocks;
  }

  private Map<FaultEffect.Directed, BitSet> groupDestinations(
      int source, SortedMap<Integer, IntArrayList> indexesByLink) {
    Map<FaultEffect.Directed, BitSet> destinationsByEffect = new LinkedHashMap<>();
    averagesBySource
        .computeIfAbsent(source, this::groupAverages)
        .forEach((effect, nodes) -> destinationsByEffect.put(effect, (BitSet) nodes.clone()));
    int firstLink = source * observations.getNodeCount();
    indexesByLink
        .subMap(firstLink, firstLink + observations.getNodeCount())
        .forEach(
            (link, indexes) -> {
              int destination = link - firstLink;
              destinationsByEffect.values().forEach(nodes -> nodes.clear(destination));
              FaultEffect.Directed effect =
                  symptom.describeSecond(observations, indexes.toIntArray());
              if (effect != null && destination != source) {
                destinationsByEffect
                    .computeIfAbsent(effect, unused -> new BitSet())
                    .set(destination);
              }
            });
    destinationsByEffect.values().removeIf(BitSet::isEmpty);
    return destinationsByEffect;
  }

  private Map<FaultEffect.Directed, BitSet> groupAverages(int source) {
    Map<FaultEffect.Directed, BitSet> destinationsByEffect = new LinkedHashMap<>();
    for (int destination = 0; destination < observations.getNodeCount(); destination++) {
      FaultEffect.Directed effect = findAverage(activePeriods, source, destination);
      if (effect != null && destination != source) {
        destinationsByEffect.computeIfAbsent(effect, unused -> new BitSet()).set(destination);
      }
    }
    return destinationsByEffect;
  }

  private static FaultEffect.@Nullable Directed findAverage(
      List<NetworkFault> active, int source, int destination) {
    for (NetworkFault fault : active) {
      if (fault.appliesTo(source, destination)) {
        return ((FaultEffect.Directed) fault.getFault().effect())
            .withDirection(Selection.ALL, Selection.ALL);
      }
    }
    return null;
  }

  private IntStream streamMeasurable(int second) {
    return observations
        .streamSeconds(second, second + 1)
        .filter(index -> symptom.isMeasurable(observations, index));
  }

  private static Selection selectNodes(BitSet nodes) {
    return new Selection.Nodes(nodes.stream().boxed().toList());
  }
}
