package io.kinetra.benchmarks.worker;

import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The result of one step on one worker, or the sum over several. */
public final class Measurement {
  public long elapsedNanos;

  /** The CPU time of the whole process during {@link #elapsedNanos}, kernel time included. */
  public long cpuNanos;

  /** The time for which the JIT compilers were busy. */
  public long compilerNanos;

  /** The correct replies that arrived during {@link #elapsedNanos}. */
  public long timelyReplyCount;

  public long sentCount;
  public long replyCount;
  public long wrongReplyCount;
  public long refusedCount;
  public long unknownCount;
  public long unimpairedSentCount;
  public long unimpairedReplyCount;

  /** When the last name of the impaired host first answered from another host. */
  public long recoveryNanos;

  public long unrecoveredNameCount;
  public long heapBytes;
  public long maxResidentBytes;

  /** The number of replies for each latency in microseconds. */
  public Map<Long, Long> latencyCounts = new HashMap<>();

  /** Adds the result of another worker or lane in the same step. */
  public void add(Measurement other) {
    elapsedNanos = Math.max(elapsedNanos, other.elapsedNanos);
    cpuNanos += other.cpuNanos;
    compilerNanos += other.compilerNanos;
    timelyReplyCount += other.timelyReplyCount;
    sentCount += other.sentCount;
    replyCount += other.replyCount;
    wrongReplyCount += other.wrongReplyCount;
    refusedCount += other.refusedCount;
    unknownCount += other.unknownCount;
    unimpairedSentCount += other.unimpairedSentCount;
    unimpairedReplyCount += other.unimpairedReplyCount;
    recoveryNanos = Math.max(recoveryNanos, other.recoveryNanos);
    unrecoveredNameCount += other.unrecoveredNameCount;
    heapBytes += other.heapBytes;
    maxResidentBytes = Math.max(maxResidentBytes, other.maxResidentBytes);
    other.latencyCounts.forEach((micros, count) -> latencyCounts.merge(micros, count, Long::sum));
  }

  public double getReplyRate() {
    return timelyReplyCount * 1e9 / elapsedNanos;
  }

  public double getRepliesPerCpuSecond() {
    return timelyReplyCount * 1e9 / cpuNanos;
  }

  public double getCompilerPercent() {
    return 100.0 * compilerNanos / cpuNanos;
  }

  public double getCoreCount() {
    return (double) cpuNanos / elapsedNanos;
  }

  public double getAnsweredPercent() {
    return 100.0 * unimpairedReplyCount / unimpairedSentCount;
  }

  /** Returns a percentile over the answered requests. */
  public double getLatencyMillis(double percentile) {
    Histogram histogram = new Histogram(3);
    latencyCounts.forEach(histogram::recordValueWithCount);
    return histogram.getValueAtPercentile(percentile) / 1e3;
  }

  long getOutcomeCount() {
    return replyCount + wrongReplyCount + refusedCount + unknownCount;
  }
}
