package io.kinetra.trace;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * What one node has counted for one second of the load, in place of an event for each message. A
 * second can have several samples, which add up.
 *
 * @param second the index of the second since the start of the load
 * @param histograms for each name, the value and the count of each used bucket in turn
 */
public record LoadSample(
    int second, SortedMap<String, Long> counters, SortedMap<String, LongArrayList> histograms) {
  /** The counter of handler invocations. */
  public static final String HANDLED = "handled";

  /** The counter of requests that ended {@code unknown}. */
  public static final String UNKNOWN = "unknown";

  /** The counter of requests that were never sent, because their node had stalled. */
  public static final String SKIPPED = "skipped";

  /** The histogram of the microseconds from a request's scheduled time to its reply. */
  public static final String LATENCY = "latency_us";

  private static final List<String> REFUSAL_COUNTER_NAMES =
      Stream.of(Refusal.values())
          .map(reason -> "refused_" + Records.formatConstant(reason))
          .toList();

  /** Returns the name of the counter of requests that were refused for {@code reason}. */
  public static String getCounterName(Refusal reason) {
    return REFUSAL_COUNTER_NAMES.get(reason.ordinal());
  }

  public static LoadSample read(TraceEvent event) {
    WireReader body = event.openBody();
    LoadSample sample = new LoadSample(body.readVarInt(), new TreeMap<>(), new TreeMap<>());
    for (int remaining = body.readVarInt(); remaining > 0; remaining--) {
      sample.counters.put(body.readString(), body.readVarLong());
    }
    for (int remaining = body.readVarInt(); remaining > 0; remaining--) {
      LongArrayList buckets = new LongArrayList();
      sample.histograms.put(body.readString(), buckets);
      for (int length = body.readVarInt(); length > 0; length--) {
        buckets.add(body.readVarLong());
      }
    }
    return sample;
  }

  /** Returns the middle value and the count of each used bucket in turn. */
  public static LongArrayList listBuckets(Histogram histogram) {
    LongArrayList buckets = new LongArrayList();
    for (HistogramIterationValue bucket : histogram.recordedValues()) {
      buckets.add(histogram.medianEquivalentValue(bucket.getValueIteratedTo()));
      buckets.add(bucket.getCountAtValueIteratedTo());
    }
    return buckets;
  }

  public long getCount(String counterName) {
    return counters.getOrDefault(counterName, 0L);
  }

  /** Returns the number of values in a histogram. */
  public long countValues(String histogramName) {
    LongArrayList buckets = histograms.getOrDefault(histogramName, new LongArrayList());
    return IntStream.range(0, buckets.size() / 2).mapToLong(i -> buckets.getLong(2 * i + 1)).sum();
  }

  void write(WireWriter body) {
    body.writeVarLong(second).writeVarLong(counters.size());
    counters.forEach((name, count) -> body.writeString(name).writeVarLong(count));
    body.writeVarLong(histograms.size());
    histograms.forEach(
        (name, buckets) -> {
          body.writeString(name).writeVarLong(buckets.size());
          buckets.forEach(body::writeVarLong);
        });
  }
}
