package io.kinetra.gateway.metrics;

import io.kinetra.api.Service;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Receives the values of one scrape, and registers a meter for each new series. Values of one
 * series are added up. A series without a value keeps its last one, so no counter falls to 0.
 */
final class MetricSamples implements Service.MetricSink {
  private record Series(String name, List<String> tags) {}

  private final MeterRegistry registry;
  private final Map<Series, Double> values = new HashMap<>();
  private final Set<Series> updatedSeries = new HashSet<>();

  MetricSamples(MeterRegistry registry) {
    this.registry = registry;
  }

  void beginScrape() {
    updatedSeries.clear();
  }

  @Override
  public void addCounter(String name, String help, double value) {
    addCounter(name, help, value, new String[0]);
  }

  /** Adds a value; {@code tags} alternate the names and values of labels. */
  void addCounter(String name, String help, double value, String... tags) {
    Series series = new Series(name, List.of(tags));
    if (putValue(series, value)) {
      FunctionCounter.builder(name, values, latest -> latest.getOrDefault(series, 0.0))
          .description(help)
          .tags(tags)
          .register(registry);
    }
  }

  @Override
  public void addGauge(String name, String help, double value) {
    addGauge(name, help, value, new String[0]);
  }

  void addGauge(String name, String help, double value, String... tags) {
    Series series = new Series(name, List.of(tags));
    if (putValue(series, value)) {
      Gauge.builder(name, () -> values.getOrDefault(series, 0.0))
          .description(help)
          .tags(tags)
          .register(registry);
    }
  }

  /** Returns whether {@code series} is new. */
  private boolean putValue(Series series, double value) {
    double base = updatedSeries.add(series) ? 0 : values.getOrDefault(series, 0.0);
    return values.put(series, base + value) == null;
  }
}
