package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.trace.EventType;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.NodeTrace;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Counts the load of one process by the second for which it was scheduled, and writes the counts to
 * the trace once a second. The checkers add them up over the measured interval and over all nodes.
 * It is confined to the data loop.
 */
public final class LoadTally {
  private static final long SECOND_NANOS = 1_000_000_000;

  /** Most of a second's requests have ended by then, so it needs only one sample. */
  private static final long FLUSH_DELAY_NANOS = 200_000_000;

  private static final int SIGNIFICANT_DIGIT_COUNT = 2;

  /** A sum that the report finds under its name. */
  public final class Counter {
    private final long[] counts = new long[seconds.length];

    /** Adds {@code count} to the second that holds {@code timeNanos} on the node's clock. */
    public void add(long timeNanos, long count) {
      addToSecond(findSecond(timeNanos), count);
    }

    void addToSecond(int second, long count) {
      int slot = findSlot(second);
      counts[slot] += count;
    }
  }

  /** A histogram of values from 0, with a resolution of 1%. */
  public final class Distribution {
    private final @Nullable Histogram[] histograms = new Histogram[seconds.length];

    /** Adds {@code value} to the second that holds {@code timeNanos} on the node's clock. */
    public void add(long timeNanos, long value) {
      int slot = findSlot(findSecond(timeNanos));
      Histogram histogram = histograms[slot];
      if (histogram == null) {
        histogram = new Histogram(SIGNIFICANT_DIGIT_COUNT);
        histograms[slot] = histogram;
      }
      histogram.recordValue(value);
    }
  }

  private final NodeTrace trace;
  private final EventType eventType;
  private final SortedMap<String, Counter> counters = new TreeMap<>();
  private final SortedMap<String, Distribution> distributions = new TreeMap<>();

  /** The second that each slot counts, or -1. */
  private final int[] seconds;

  private @Nullable ActorSystem system;
  private long originNanos;
  private boolean isFlushScheduled;

  /** Creates a tally that counts {@code slotCount} seconds at once, which is a power of two. */
  LoadTally(NodeTrace trace, EventType eventType, int slotCount) {
    this.trace = trace;
    this.eventType = eventType;
    seconds = new int[slotCount];
    Arrays.fill(seconds, -1);
  }

  public Counter getCounter(String name) {
    return counters.computeIfAbsent(name, unused -> new Counter());
  }

  public Distribution getDistribution(String name) {
    return distributions.computeIfAbsent(name, unused -> new Distribution());
  }

  /** Sets the node's time at scenario time 0. What is counted before that belongs to second 0. */
  void start(ActorSystem newSystem, long newOriginNanos) {
    system = newSystem;
    originNanos = newOriginNanos;
    scheduleFlush();
  }

  boolean hasUnwrittenCounts() {
    return Arrays.stream(seconds).anyMatch(second -> second >= 0);
  }

  void flush(long nowNanos) {
    for (int slot = 0; slot < seconds.length; slot++) {
      flushSlot(nowNanos, slot);
    }
  }

  /** Returns the second of the load that holds {@code timeNanos} on the node's clock. */
  int findSecond(long timeNanos) {
    return system == null ? 0 : (int) (Math.max(0, timeNanos - originNanos) / SECOND_NANOS);
  }

  private int findSlot(int second) {
    int slot = second & (seconds.length - 1);
    if (seconds[slot] != second) {
      flushSlot(system == null ? 0 : system.getNanoTime(), slot);
      seconds[slot] = second;
      scheduleFlush();
    }
    return slot;
  }

  private void scheduleFlush() {
    ActorSystem started = system;
    if (started != null && !isFlushScheduled && hasUnwrittenCounts()) {
      isFlushScheduled = true;
      long phaseNanos =
          Math.floorMod(started.getNanoTime() - originNanos - FLUSH_DELAY_NANOS, SECOND_NANOS);
      started.schedule(
          SECOND_NANOS - phaseNanos,
          () -> {
            isFlushScheduled = false;
            flush(started.getNanoTime());
          });
    }
  }

  private void flushSlot(long nowNanos, int slot) {
    if (seconds[slot] < 0) {
      return;
    }
    LoadSample sample = new LoadSample(seconds[slot], new TreeMap<>(), new TreeMap<>());
    seconds[slot] = -1;
    counters.forEach(
        (name, counter) -> {
          if (counter.counts[slot] != 0) {
            sample.counters().put(name, counter.counts[slot]);
            counter.counts[slot] = 0;
          }
        });
    distributions.forEach(
        (name, distribution) -> {
          Histogram histogram = distribution.histograms[slot];
          if (histogram != null && histogram.getTotalCount() > 0) {
            sample.histograms().put(name, LoadSample.listBuckets(histogram));
            histogram.reset();
          }
        });
    trace.recordSample(eventType, nowNanos, sample);
  }
}
