package io.kinetra.verify.check;

import io.kinetra.verify.trace.Impairment;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.RunManifest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What really happened to the processes and the network, over the whole run so far. The cluster
 * stage advances it; the later stages of a batch only query it, from several threads.
 */
final class GroundTruth {
  private final RunManifest manifest;
  private final ProcessTable processes;
  private final ViewHistory views;
  private final Map<Integer, List<Impairment>> conditions = new TreeMap<>();
  private final LongArrayList situationTimes = new LongArrayList();
  private final List<Situation> situations = new ArrayList<>();
  private final LongArrayList disturbanceTimes = new LongArrayList();
  private Network network;
  private boolean isCongested;
  private boolean isStale;
  private long nowNanos = Limits.LONG_AGO;

  GroundTruth(RunManifest manifest, ProcessTable processes, ViewHistory views) {
    this.manifest = manifest;
    this.processes = processes;
    this.views = views;
    network = new Network(manifest, List.of(), false);
    disturbanceTimes.add(nowNanos);
    appendSituation();
  }

  /** Completes the history before {@code timeNanos}. */
  void advance(long timeNanos) {
    if (timeNanos <= nowNanos) {
      return;
    }
    refresh();
    while (processes.getNextFreezeNanos() <= timeNanos) {
      nowNanos = Math.max(nowNanos, processes.getNextFreezeNanos());
      isStale = processes.freeze(nowNanos);
      refresh();
    }
    nowNanos = timeNanos;
  }

  /** Notes that the processes or the latest view have changed now. */
  void invalidate() {
    isStale = true;
  }

  /** Notes that a fault has begun, acted or ended now. */
  void disturb() {
    if (disturbanceTimes.getLong(disturbanceTimes.size() - 1) < nowNanos) {
      disturbanceTimes.add(nowNanos);
    }
  }

  void setCondition(Records.Condition condition) {
    if (condition.impairments().isEmpty()) {
      conditions.remove(condition.id());
    } else {
      conditions.put(condition.id(), condition.impairments());
    }
    rebuildNetwork();
    isCongested &= network.hasBandwidthLimit();
    disturb();
  }

  /** Notes a queue overflow, which under a bandwidth fault is loss that the fault causes. */
  void noteCongestion() {
    if (network.hasBandwidthLimit() && !isCongested) {
      isCongested = true;
      rebuildNetwork();
    }
  }

  Situation getSituation(long timeNanos) {
    return situations.get(findIndex(situationTimes, timeNanos));
  }

  /** Returns whether {@code test} holds from {@code startNanos} to {@code endNanos} inclusive. */
  boolean holdsThroughout(long startNanos, long endNanos, Predicate<Situation> test) {
    for (int i = findIndex(situationTimes, endNanos); test.test(situations.get(i)); i--) {
      if (i == 0 || situationTimes.getLong(i) <= startNanos) {
        return true;
      }
    }
    return false;
  }

  /** Returns since when a node that is not healthy at {@code timeNanos} has not been. */
  long findUnhealthyStart(int node, long timeNanos) {
    int index = findIndex(situationTimes, timeNanos);
    while (index > 0 && !situations.get(index - 1).healthy().get(node)) {
      index--;
    }
    return situationTimes.getLong(index);
  }

  /** Returns the time of the last disturbance up to {@code timeNanos}. */
  long findLastDisturbance(long timeNanos) {
    return disturbanceTimes.getLong(findIndex(disturbanceTimes, timeNanos));
  }

  /** Returns whether the faults had stopped for the P5 bound at {@code timeNanos}. */
  boolean isSettled(long timeNanos) {
    return timeNanos - findLastDisturbance(timeNanos) >= Limits.CONVERGENCE_NANOS;
  }

  /** Returns whether a view had removed the generation by {@code timeNanos}. */
  boolean isRemoved(int node, int generation, long timeNanos) {
    return views.getRemovalNanos(node, generation) <= timeNanos;
  }

  /** Returns the share of the node time between the two times in which the node was healthy. */
  double computeHealthyShare(long startNanos, long endNanos) {
    double nodeNanos = 0;
    for (int i = 0; i < situations.size(); i++) {
      long from = Math.max(startNanos, situationTimes.getLong(i));
      long to =
          i + 1 < situations.size() ? Math.min(endNanos, situationTimes.getLong(i + 1)) : endNanos;
      nodeNanos += (double) Math.max(0, to - from) * situations.get(i).healthy().cardinality();
    }
    return endNanos > startNanos ? nodeNanos / (endNanos - startNanos) / manifest.nodeCount() : 0;
  }

  private void rebuildNetwork() {
    network =
        new Network(
            manifest, conditions.values().stream().flatMap(List::stream).toList(), isCongested);
    isStale = true;
  }

  private void refresh() {
    if (isStale) {
      isStale = false;
      appendSituation();
    }
  }

  private void appendSituation() {
    Situation situation =
        new SituationBuilder(network, processes, views, manifest.isExclusive())
            .build(!conditions.isEmpty());
    if (situations.isEmpty() || !situation.equals(situations.get(situations.size() - 1))) {
      situationTimes.add(nowNanos);
      situations.add(situation);
    }
  }

  /** Returns the index of the last time that is at most {@code timeNanos}, or 0. */
  private static int findIndex(LongArrayList times, long timeNanos) {
    int index = LongArrays.binarySearch(times.elements(), 0, times.size(), timeNanos);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }
}
