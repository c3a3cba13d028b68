package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.LedgerCounters;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.OneWayStep;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.report.LedgerRow;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds up the {@link LedgerCounters} of some nodes, by the second in which a message was sent. */
final class LedgerSums {
  /** Every limit in bytes allows more of the workload's one-way messages than this. */
  static final int MIN_BACKLOG_COUNT = 256;

  private static final long REPORT_STEP_NANOS = 100 * Limits.MILLISECOND;

  private final Map<Integer, SortedMap<String, Long>> countersBySecond = new TreeMap<>();

  /** For each node (upper half) and second, the messages that it has accepted or handled. */
  private final Long2LongOpenHashMap nodeCounts = new Long2LongOpenHashMap();

  /** For each node and second, when the node last reported accepted messages for it. */
  private final Long2LongOpenHashMap reportTimes = new Long2LongOpenHashMap();

  /** For each second, when a drop of one of its messages was last reported. */
  private final Int2LongOpenHashMap dropTimes = new Int2LongOpenHashMap();

  /** For each second, how many ends of its messages were reported by each multiple of a step. */
  private final Map<Integer, NavigableMap<Long, Long>> endCountsBySecond = new TreeMap<>();

  void addSample(long nowNanos, int node, int second, SortedMap<String, Long> counters) {
    if (counters.containsKey(LedgerCounters.ACCEPTED)) {
      reportTimes.put(toKey(node, second), nowNanos);
    }
    if (Stream.of(Refusal.values())
        .map(LedgerCounters::getDroppedName)
        .anyMatch(name -> counters.getOrDefault(name, 0L) > 0)) {
      dropTimes.mergeLong(second, nowNanos, Math::max);
    }
    addEndCount(
        second,
        nowNanos / REPORT_STEP_NANOS + 1,
        counters.getOrDefault(LedgerCounters.HANDLED, 0L));
    addCounters(second, counters);
    addNodeCount(node, second, counters.getOrDefault(LedgerCounters.ACCEPTED, 0L));
    addNodeCount(node, second, counters.getOrDefault(LedgerCounters.HANDLED, 0L));
  }

  void addAll(LedgerSums other) {
    other.countersBySecond.forEach(this::addCounters);
    other.nodeCounts.forEach(nodeCounts::addTo);
    other.endCountsBySecond.forEach(
        (second, counts) -> counts.forEach((step, count) -> addEndCount(second, step, count)));
    reportTimes.putAll(other.reportTimes);
    other.dropTimes.forEach((second, nanos) -> dropTimes.mergeLong(second, nanos, Math::max));
  }

  /** Counts a step of a traced message, whose other end only another machine may know. */
  void addStep(long nowNanos, int node, OneWayStep step) {
    addNodeCount(node, LedgerIds.getSecond(step.id()), 1);
    boolean isAccepted = step.detail() instanceof OneWayStep.Accepted;
    String name = isAccepted ? LedgerCounters.ACCEPTED : LedgerCounters.HANDLED;
    if (step.detail() instanceof OneWayStep.Dropped dropped) {
      name = LedgerCounters.getDroppedName(dropped.reason());
      dropTimes.mergeLong(LedgerIds.getSecond(step.id()), nowNanos, Math::max);
      if (dropped.shard() != null) {
        getCounters(LedgerIds.getSecond(step.id()))
            .merge(LedgerCounters.getRecordedDropName(dropped.reason()), 1L, Long::sum);
      }
    }
    long hash = LedgerIds.computeHash(step.sender(), step.id());
    SortedMap<String, Long> counters = getCounters(LedgerIds.getSecond(step.id()));
    counters.merge(name, 1L, Long::sum);
    counters.merge(LedgerCounters.MESSAGE_HASH, isAccepted ? hash : -hash, Long::sum);
  }

  /** Returns whether the node had enough messages near {@code second} to fill a queue. */
  boolean mayHaveBacklog(int node, int second) {
    return NodeCounts.listNearbySeconds(second)
            .mapToLong(nearby -> nodeCounts.get(toKey(node, nearby)))
            .sum()
        >= MIN_BACKLOG_COUNT;
  }

  /**
   * Returns whether enough untraced messages to fill a queue had been accepted by the end of {@code
   * second}, and had not been reported as handled by {@code timeNanos}.
   */
  boolean mayHaveOpenMessages(int second, long timeNanos) {
    long openCount = 0;
    for (int sent = second; sent >= 0 && openCount < MIN_BACKLOG_COUNT; sent--) {
      long acceptedCount =
          countersBySecond
              .getOrDefault(sent, new TreeMap<>())
              .getOrDefault(LedgerCounters.ACCEPTED, 0L);
      long handledCount =
          endCountsBySecond
              .getOrDefault(sent, new TreeMap<>())
              .headMap(timeNanos / REPORT_STEP_NANOS, true)
              .values()
              .stream()
              .mapToLong(Long::longValue)
              .sum();
      openCount += Math.max(0, acceptedCount - handledCount);
    }
    return openCount >= MIN_BACKLOG_COUNT;
  }

  /** Returns a row for each second of the load, and for each later one that has counts. */
  List<LedgerRow> createRows(CheckContext context, TransitBounds bounds, CallCounts calls) {
    Measurement measurement = context.getMeasurement();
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
                  bounds.isUndisturbed(startNanos, deadlineNanos),
                  !dropTimes.containsKey((int) second)
                      || !bounds.explainsDrop(
                          startNanos,
                          dropTimes.get((int) second),
                          context.getManifest().checks().mayUseStore(),
                          node -> true),
                  calls.sum(NodeCounts.listNearbySeconds(second), CallCounts.Column.OVERLOADED) == 0
                      && IntStream.range(0, context.getManifest().nodeCount())
                          .noneMatch(node -> mayHaveBacklog(node, second)),
                  bounds
                      .listFailures(startNanos, deadlineNanos)
                      .allMatch(
                          failure ->
                              context.getAssumedNodes().get(failure.node)
                                  || hasReportedBefore(
                                      failure, second, startNanos + Limits.SECOND))));
        });
    return rows;
  }

  private boolean hasReportedBefore(
      FailureHistory.Failure failure, int second, long secondEndNanos) {
    long reportNanos = reportTimes.getOrDefault(toKey(failure.node, second), Limits.NEVER);
    return reportNanos >= secondEndNanos && reportNanos <= failure.startNanos;
  }

  private static long toKey(int node, int second) {
    return (long) node << Integer.SIZE | second;
  }

  private void addEndCount(int second, long step, long count) {
    endCountsBySecond
        .computeIfAbsent(second, unused -> new TreeMap<>())
        .merge(step, count, Long::sum);
  }

  private void addCounters(int second, SortedMap<String, Long> counters) {
    counters.forEach((name, count) -> getCounters(second).merge(name, count, Long::sum));
  }

  private void addNodeCount(int node, int second, long count) {
    nodeCounts.addTo(toKey(node, second), count);
  }

  private SortedMap<String, Long> getCounters(int second) {
    return countersBySecond.computeIfAbsent(second, unused -> new TreeMap<>());
  }
}
