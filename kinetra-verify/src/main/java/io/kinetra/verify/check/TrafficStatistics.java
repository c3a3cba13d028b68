package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.core.transport.Channel;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.trace.LoadSample;
import io.kinetra.verify.trace.Records;
import io.kinetra.verify.trace.RequestResult;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The counters and the latency histogram of one partition's nodes. */
final class TrafficStatistics {
  private final Measurement measurement;
  private final long[] resultCounts = new long[RequestResult.values().length];
  private final long[] refusalCounts = new long[Refusal.values().length];
  private final Histogram latencyMicros = new Histogram(3);
  private final Int2LongOpenHashMap controlByteCounts = new Int2LongOpenHashMap();
  private final CallCounts calls = new CallCounts();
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
    resultCounts[request.result().ordinal()]++;
    if (request.result() == RequestResult.OK) {
      latencyMicros.recordValue(Math.max(0, nowNanos - request.scheduledNanos() + 500) / 1_000);
    } else if (request.refusal() != null) {
      refusalCounts[request.refusal().ordinal()]++;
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
  long addSample(LoadSample sample) {
    return 0;
  }

  /** Notes a datagram that a full queue dropped. */
  void countDropped(long nowNanos) {
    calls.add(measurement.findSecond(nowNanos), CallCounts.Column.DROPPED, 1);
  }

  CallCounts getCalls() {
    return calls;
  }

  void add(TrafficStatistics other) {
    Arrays.setAll(resultCounts, i -> resultCounts[i] + other.resultCounts[i]);
    Arrays.setAll(refusalCounts, i -> refusalCounts[i] + other.refusalCounts[i]);
    latencyMicros.add(other.latencyMicros);
    controlByteCounts.putAll(other.controlByteCounts);
    calls.addAll(other.calls);
    nodesWithGaps.or(other.nodesWithGaps);
    eventCount += other.eventCount;
    handledCount += other.handledCount;
    restartRefusalCount += other.restartRefusalCount;
    ownerCount += other.ownerCount;
    notFoundCount += other.notFoundCount;
    unavailableCount += other.unavailableCount;
  }

  long getEventCount() {
    return eventCount;
  }

  long getHandledCount() {
    return handledCount;
  }

  BitSet getNodesWithGaps() {
    return nodesWithGaps;
  }

  Report.Requests summarizeRequests() {
    return new Report.Requests(
        resultCounts[RequestResult.OK.ordinal()],
        resultCounts[RequestResult.REFUSED.ordinal()],
        resultCounts[RequestResult.UNKNOWN.ordinal()],
        restartRefusalCount);
  }

  Map<String, Long> summarizeRefusals() {
    Map<String, Long> counts = new TreeMap<>();
    for (Refusal refusal : Refusal.values()) {
      if (refusalCounts[refusal.ordinal()] > 0) {
        counts.put(Records.formatConstant(refusal), refusalCounts[refusal.ordinal()]);
      }
    }
    return counts;
  }

  Report.Lookups summarizeLookups() {
    return new Report.Lookups(ownerCount, notFoundCount, unavailableCount);
  }

  Report.Latency summarizeLatency() {
    return new Report.Latency(
        getMillis(latencyMicros, 50),
        getMillis(latencyMicros, 99),
        getMillis(latencyMicros, 99.9),
        getMillis(latencyMicros, 100));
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

  /** Returns a percentile of a histogram of microseconds, in milliseconds. */
  static double getMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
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
