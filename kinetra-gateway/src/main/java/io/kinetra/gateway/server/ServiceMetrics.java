package io.kinetra.gateway.server;

import io.kinetra.api.Service;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Exposes the metrics of a node's services as meters. Values with one name are added up. */
final class ServiceMetrics implements Service.MetricSink {
  private final MeterRegistry registry;
  private final Map<String, Double> values = new HashMap<>();

  ServiceMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Runs before each scrape, on the scraping thread. */
  void update(List<Service> services) {
    values.replaceAll((name, value) -> 0.0);
    services.forEach(service -> service.collectMetrics(this));
  }

  @Override
  public void addCounter(String name, String help, double value) {
    if (addValue(name, value)) {
      FunctionCounter.builder(name, values, latest -> latest.getOrDefault(name, 0.0))
          .description(help)
          .register(registry);
    }
  }

  @Override
  public void addGauge(String name, String help, double value) {
    if (addValue(name, value)) {
      Gauge.builder(name, () -> values.getOrDefault(name, 0.0))
          .description(help)
          .register(registry);
    }
  }

  /** Returns whether {@code name} is new. */
  private boolean addValue(String name, double value) {
    boolean isNew = !values.containsKey(name);
    values.merge(name, value, Double::sum);
    return isNew;
  }
}
