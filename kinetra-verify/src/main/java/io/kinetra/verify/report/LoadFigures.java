package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.kinetra.api.Refusal;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.Records;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The counters and histograms of the load, by name. Those of several nodes or machines add up. */
public final class LoadFigures {
  private static final int SIGNIFICANT_DIGIT_COUNT = 3;

  /** The JSON form, in which a histogram lists the value and the count of each bucket in turn. */
  record Stored(SortedMap<String, Long> counters, SortedMap<String, long[]> histograms) {}

  private final SortedMap<String, Long> counters = new TreeMap<>();
  private final SortedMap<String, Histogram> histograms = new TreeMap<>();

  public long getCount(String name) {
    return counters.getOrDefault(name, 0L);
  }

  public void addCount(String name, long count) {
    counters.merge(name, count, Long::sum);
  }

  /** Returns the histogram, to which the caller may add. */
  public Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, unused -> new Histogram(SIGNIFICANT_DIGIT_COUNT));
  }

  public void add(LoadSample sample) {
    sample.counters().forEach(this::addCount);
    sample.histograms().forEach((name, buckets) -> addBuckets(name, buckets.toLongArray()));
  }

  public void add(LoadFigures other) {
    other.counters.forEach(this::addCount);
    other.histograms.forEach((name, histogram) -> getHistogram(name).add(histogram));
  }

  public Report.Requests summarizeRequests(long restartRefusalCount) {
    long refusedCount = summarizeRefusals().values().stream().mapToLong(Long::longValue).sum();
    return new Report.Requests(
        getHistogram(LoadSample.LATENCY).getTotalCount(),
        refusedCount,
        getCount(LoadSample.UNKNOWN),
        restartRefusalCount,
        getCount(LoadSample.SKIPPED));
  }

  public Map<String, Long> summarizeRefusals() {
    Map<String, Long> counts = new TreeMap<>();
    for (Refusal reason : Refusal.values()) {
      long count = getCount(LoadSample.getCounterName(reason));
      if (count > 0) {
        counts.put(Records.formatConstant(reason), count);
      }
    }
    return counts;
  }

  /** Returns the percentiles, in milliseconds, of a histogram of microseconds. */
  public Report.Latency summarizeMillis(String name) {
    Histogram micros = getHistogram(name);
    return new Report.Latency(
        getMillis(micros, 50),
        getMillis(micros, 99),
        getMillis(micros, 99.9),
        getMillis(micros, 100));
  }

  /** Returns a percentile of a histogram of microseconds, in milliseconds. */
  public static double getMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }

  @JsonValue
  Stored toStored() {
    SortedMap<String, long[]> buckets = new TreeMap<>();
    histograms.forEach(
        (name, histogram) -> buckets.put(name, LoadSample.listBuckets(histogram).toLongArray()));
    return new Stored(counters, buckets);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LoadFigures fromStored(Stored stored) {
    LoadFigures figures = new LoadFigures();
    figures.counters.putAll(stored.counters());
    stored.histograms().forEach(figures::addBuckets);
    return figures;
  }

  private void addBuckets(String name, long[] buckets) {
    Histogram histogram = getHistogram(name);
    for (int i = 0; i + 1 < buckets.length; i += 2) {
      histogram.recordValueWithCount(buckets[i], buckets[i + 1]);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LoadFigures figures
        && counters.equals(figures.counters)
        && histograms.equals(figures.histograms);
  }

  @Override
  public int hashCode() {
    return counters.hashCode();
  }
}
