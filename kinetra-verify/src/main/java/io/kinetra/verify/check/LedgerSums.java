package io.kinetra.verify.check;

import io.kinetra.trace.LedgerCounters;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.OneWayStep;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.report.LedgerRow;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up the {@link LedgerCounters} of some nodes, by the second in which a message was sent. */
final class LedgerSums {
  private final Map<Integer, SortedMap<String, Long>> countersBySecond = new TreeMap<>();

  /** For each node (upper half) and second, the messages that it has accepted or handled. */
  private final Long2LongOpenHashMap nodeCounts = new Long2LongOpenHashMap();

  void addSample(int node, int second, SortedMap<String, Long> counters) {
    addCounters(second, counters);
    addNodeCount(node, second, counters.getOrDefault(LedgerCounters.ACCEPTED, 0L));
    addNodeCount(node, second, counters.getOrDefault(LedgerCounters.HANDLED, 0L));
  }

  void addAll(LedgerSums other) {
    other.countersBySecond.forEach(this::addCounters);
    other.nodeCounts.forEach(nodeCounts::addTo);
  }

  /** Counts a step of a traced message, whose other end only another machine may know. */
  void addStep(int node, OneWayStep step) {
    addNodeCount(node, LedgerIds.getSecond(step.id()), 1);
    boolean isAccepted = step.detail() instanceof OneWayStep.Accepted;
    String name = isAccepted ? LedgerCounters.ACCEPTED : LedgerCounters.HANDLED;
    if (step.detail() instanceof OneWayStep.Dropped dropped) {
      name = LedgerCounters.getDroppedName(dropped.reason());
    }
    long hash = LedgerIds.computeHash(step.sender(), step.id());
    SortedMap<String, Long> counters = getCounters(LedgerIds.getSecond(step.id()));
    counters.merge(name, 1L, Long::sum);
    counters.merge(LedgerCounters.MESSAGE_HASH, isAccepted ? hash : -hash, Long::sum);
  }

  /** Returns a row for each second of the load, and for each later one that has counts. */
  List<LedgerRow> createRows(Measurement measurement, TransitBounds bounds) {
    List<LedgerRow> rows = new ArrayList<>();
    for (int second = 0; second < bounds.getSecondCount(); second++) {
      countersBySecond.putIfAbsent(second, new TreeMap<>());
    }
    if (bounds.getSecondCount() == 0) {
      return rows;
    }
    long peakNodeCount = nodeCounts.values().longStream().max().orElse(0);
    countersBySecond.forEach(
        (second, counters) -> {
          long startNanos = measurement.getSecondNanos(second);
          long deadlineNanos = bounds.findDeadline(startNanos + Limits.SECOND);
          long failureCount = bounds.listFailures(startNanos, deadlineNanos).count();
          rows.add(
              new LedgerRow(
                  second,
                  startNanos,
                  counters,
                  failureCount > 0,
                  failureCount,
                  peakNodeCount,
                  bounds.isObserved(deadlineNanos),
                  bounds.isUndisturbed(startNanos, deadlineNanos)));
        });
    return rows;
  }

  private void addCounters(int second, SortedMap<String, Long> counters) {
    counters.forEach((name, count) -> getCounters(second).merge(name, count, Long::sum));
  }

  private void addNodeCount(int node, int second, long count) {
    nodeCounts.addTo((long) node << Integer.SIZE | second, count);
  }

  private SortedMap<String, Long> getCounters(int second) {
    return countersBySecond.computeIfAbsent(second, unused -> new TreeMap<>());
  }
}
