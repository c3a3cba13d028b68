package io.kinetra.gateway.metrics;

import io.kinetra.core.data.DurationHistogram;
import io.kinetra.core.data.hosting.EffectStatus;
import io.kinetra.core.data.hosting.ExecutorStatus;
import io.kinetra.core.data.hosting.KindStatus;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Exports the data loop's histograms. Micrometer cannot, because it expects each single value. */
final class NodeHistograms implements MultiCollector {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final String SAVE_EFFECT_PATTERN = "kinetra\\.checkpoint\\..*save";
  private static final double[] BOUNDS =
      IntStream.range(0, DurationHistogram.BUCKET_COUNT)
          .mapToDouble(
              bucket ->
                  bucket == DurationHistogram.BUCKET_COUNT - 1
                      ? Double.POSITIVE_INFINITY
                      : DurationHistogram.getBoundNanos(bucket) / NANOS_PER_SECOND)
          .toArray();

  private final Map<String, HistogramSnapshot.Builder> buildersByName = new TreeMap<>();

  /** Replaces the values of the next {@link #collect}. */
  void update(ExecutorStatus status) {
    buildersByName.clear();
    add(
        "request_latency",
        "Time from a call of this node to its reply.",
        Labels.EMPTY,
        status.requestLatencies());
    add(
        "move_pause",
        "Time for which a move from this node held its actor's messages.",
        Labels.EMPTY,
        status.movePauses());
    for (KindStatus kind : status.kinds()) {
      Labels labels = Labels.of("kind", kind.name());
      add("handler_time", "Time in one message handler.", labels, kind.handlerTimes());
      add(
          "mailbox_delay",
          "Time that a message waited for its handler.",
          labels,
          kind.mailboxDelays());
      add(
          "tick_lateness",
          "Time from a periodic timer's due time to its callback.",
          labels,
          kind.tickLateness());
    }
    for (EffectStatus effect : status.effects()) {
      Labels labels = Labels.of("effect", effect.name());
      if (effect.name().matches(SAVE_EFFECT_PATTERN)) {
        add(
            "save_latency",
            "Time from a write's submission to the store's answer.",
            labels,
            effect.latencies());
      } else {
        add(
            "effect_latency",
            "Time from a call's submission to its end.",
            labels,
            effect.latencies());
      }
    }
  }

  @Override
  public MetricSnapshots collect() {
    return new MetricSnapshots(
        buildersByName.values().stream()
            .<MetricSnapshot>map(HistogramSnapshot.Builder::build)
            .toList());
  }

  private void add(String name, String help, Labels labels, DurationHistogram histogram) {
    buildersByName
        .computeIfAbsent(
            name,
            unused -> HistogramSnapshot.builder().name("kinetra_" + name + "_seconds").help(help))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .sum(histogram.getSumNanos() / NANOS_PER_SECOND)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS, histogram.getCounts()))
                .build());
  }
}
