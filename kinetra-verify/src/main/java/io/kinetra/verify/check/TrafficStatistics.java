package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.Records;
import io.kinetra.trace.RequestResult;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.report.LoadFigures;
import io.kinetra.verify.report.Report;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counters and the latency histogram of one partition's nodes. */
final class TrafficStatistics {
  private final Measurement measurement;
  private final LoadFigures load = new LoadFigures();
  private final Histogram latencyMicros = load.getHistogram(LoadSample.LATENCY);
  private final Int2LongOpenHashMap controlByteCounts = new Int2LongOpenHashMap();
  private final CallCounts calls = new CallCounts();
  private final NodeCounts signs = new NodeCounts();
  private final LedgerSums ledger = new LedgerSums();
  private final BitSet nodesWithGaps = new BitSet();
  private long eventCount;
  private long handledCount;
  private long restartRefusalCount;
  private long ownerCount;
  private long notFoundCount;
  private long unavailableCount;

  TrafficStatistics(CheckContext context) {
    measurement = context.getMeasurement();
  }

  void countEvent() {
    eventCount++;
  }

  void countGap(int node) {
    nodesWithGaps.set(node);
  }

  void countHandled(long nowNanos) {
    handledCount += measurement.contains(nowNanos) ? 1 : 0;
  }

  void countSent(long nowNanos, int node, Channel channel, int size) {
    if (channel == Channel.CONTROL && measurement.contains(nowNanos)) {
      controlByteCounts.addTo(node, size);
    }
  }

  void countRequest(long nowNanos, Records.Request request) {
    if (request.isOneWay()) {
      return;
    }
    int second =
        countCall(request.startNanos(), request.result() == RequestResult.OK, request.refusal());
    if (request.result() == RequestResult.UNKNOWN) {
      calls.add(second, CallCounts.Column.UNKNOWN, 1);
    }
    if (!measurement.contains(request.scheduledNanos())) {
      return;
    }

    if (request.result() == RequestResult.OK) {
      latencyMicros.recordValue(Math.max(0, nowNanos - request.scheduledNanos() + 500) / 1_000);
    } else if (request.refusal() != null) {
      load.addCount(LoadSample.getCounterName(request.refusal()), 1);
    } else {
      load.addCount(LoadSample.UNKNOWN, 1);
    }
  }

  void countRestartRefusals(long count) {
    restartRefusalCount += count;
  }

  void countLookup(Records.Lookup lookup) {
    countCall(
        lookup.startNanos(),
        lookup.result() == RequestResult.OK || lookup.refusal() == Refusal.NOT_FOUND,
        lookup.refusal());
    if (!measurement.contains(lookup.startNanos())) {
      return;
    }
    if (lookup.result() == RequestResult.OK) {
      ownerCount++;
    } else if (lookup.refusal() == Refusal.NOT_FOUND) {
      notFoundCount++;
    } else {
      unavailableCount++;
    }
  }

  /**
   * Adds a sample, and returns how many of its requests failed for another reason than overload.
   */
  long addSample(int node, LoadSample sample) {
    int second = sample.second();
    if (!measurement.hasStarted(Limits.NEVER - 1)
        || measurement.hasEnded(measurement.getSecondNanos(second))) {
      return 0;
    }
    if (measurement.contains(measurement.getSecondNanos(second))) {
      load.add(sample);
    }
    long unknownCount = sample.getCount(LoadSample.UNKNOWN);
    long overloadedCount = sample.getCount(LoadSample.getCounterName(Refusal.OVERLOADED));
    long failedCount =
        unknownCount
            + Stream.of(Refusal.values())
                .map(LoadSample::getCounterName)
                .mapToLong(sample::getCount)
                .sum();
    calls.add(
        second, CallCounts.Column.CALLS, failedCount + sample.countValues(LoadSample.LATENCY));
    calls.add(second, CallCounts.Column.FAILED, failedCount);
    calls.add(second, CallCounts.Column.UNKNOWN, unknownCount);
    calls.add(second, CallCounts.Column.SKIPPED, sample.getCount(LoadSample.SKIPPED));
    calls.add(second, CallCounts.Column.OVERLOADED, overloadedCount);
    signs.add(node, second, CallCounts.Column.SKIPPED, sample.getCount(LoadSample.SKIPPED));
    // The target of an untraced request is not known, so its refusal counts at the caller.
    signs.add(node, second, CallCounts.Column.OVERLOADED, overloadedCount);
    return failedCount
        - overloadedCount
        - sample.getCount(LoadSample.getCounterName(Refusal.STATE_LOST));
  }

  /** Notes a datagram that a full queue dropped. */
  void countDropped(long nowNanos, Records.Datagram datagram) {
    int second = measurement.findSecond(nowNanos);
    calls.add(second, CallCounts.Column.DROPPED, 1);
    signs.add(datagram.from(), second, CallCounts.Column.DROPPED, 1);
    signs.add(datagram.to(), second, CallCounts.Column.DROPPED, 1);
  }

  NodeCounts getOverloadSigns() {
    return signs;
  }

  LedgerSums getLedger() {
    return ledger;
  }

  CallCounts getCalls() {
    return calls;
  }

  void add(TrafficStatistics other) {
    load.add(other.load);
    controlByteCounts.putAll(other.controlByteCounts);
    calls.addAll(other.calls);
    signs.addAll(other.signs);
    ledger.addAll(other.ledger);
    nodesWithGaps.or(other.nodesWithGaps);
    eventCount += other.eventCount;
    load.addCount(LoadSample.HANDLED, other.handledCount);
    restartRefusalCount += other.restartRefusalCount;
    ownerCount += other.ownerCount;
    notFoundCount += other.notFoundCount;
    unavailableCount += other.unavailableCount;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns the figures of the statistics that were added to this one. */
  LoadFigures getLoad() {
    return load;
  }

  BitSet getNodesWithGaps() {
    return nodesWithGaps;
  }

  long getRestartRefusalCount() {
    return restartRefusalCount;
  }

  Report.Lookups summarizeLookups() {
    return new Report.Lookups(ownerCount, notFoundCount, unavailableCount);
  }

  Report.ControlTraffic summarizeControlTraffic(double seconds) {
    long[] counts = controlByteCounts.values().toLongArray();
    Arrays.sort(counts);
    long relayThreshold = counts.length == 0 ? 0 : 3 * counts[counts.length / 2];
    LongSummaryStatistics ordinary =
        Arrays.stream(counts).filter(count -> count <= relayThreshold).summaryStatistics();
    LongSummaryStatistics relays =
        Arrays.stream(counts).filter(count -> count > relayThreshold).summaryStatistics();
    return new Report.ControlTraffic(
        toRate(ordinary.getAverage(), seconds),
        toRate((double) ordinary.getMax(), seconds),
        (int) relays.getCount(),
        toRate(relays.getAverage(), seconds),
        toRate((double) relays.getMax(), seconds));
  }

  private static double toRate(double count, double seconds) {
    return count > 0 && seconds > 0 ? Math.rint(count / seconds) : 0;
  }

  /** Returns the second in which the call began. */
  private int countCall(long startNanos, boolean isAnswered, @Nullable Refusal refusal) {
    int second = measurement.findSecond(startNanos);
    calls.add(second, CallCounts.Column.CALLS, 1);
    if (!isAnswered) {
      calls.add(second, CallCounts.Column.FAILED, 1);
      calls.add(second, CallCounts.Column.OVERLOADED, refusal == Refusal.OVERLOADED ? 1 : 0);
    }
    return second;
  }
}
