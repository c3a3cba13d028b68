package io.kinetra.gateway.server;

import io.kinetra.api.Service;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts the gateway's work and exports it, with the node's counters, for Prometheus. */
final class GatewayMetrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  final AtomicLong connectionCount = new AtomicLong();
  final AtomicLong topicCount = new AtomicLong();

  private final LongAdder okCount = new LongAdder();
  private final LongAdder unknownCount = new LongAdder();
  private final LongAdder updateCount = new LongAdder();
  private final LongAdder skippedUpdateCount = new LongAdder();
  private final Map<Reason, LongAdder> refusalCounts = new EnumMap<>(Reason.class);

  /** Micrometer is loaded by the first scrape, so that an unmonitored node does not pay for it. */
  private @Nullable Exporter exporter;

  GatewayMetrics() {
    for (Reason reason : Reason.values()) {
      refusalCounts.put(reason, new LongAdder());
    }
  }

  void countResult(Result result) {
    LongAdder counter = result instanceof Result.Ok ? okCount : unknownCount;
    if (result instanceof Result.Refused refused) {
      counter = refusalCounts.getOrDefault(refused.reason(), counter);
    }
    counter.increment();
  }

  void countUpdate(boolean hasReplacedOne) {
    (hasReplacedOne ? skippedUpdateCount : updateCount).increment();
  }

  /** Returns the text that Prometheus reads; any thread may call it. */
  synchronized String scrape(NodeStatus status, List<Service> services) {
    if (exporter == null) {
      exporter = new Exporter(status);
    }
    exporter.nodeMetrics.update(status);
    exporter.serviceMetrics.update(services);
    return exporter.registry.scrape();
  }

  private final class Exporter {
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final ServiceMetrics serviceMetrics = new ServiceMetrics(registry);
    final NodeMetrics nodeMetrics;

    Exporter(NodeStatus status) {
      nodeMetrics = new NodeMetrics(status);
      nodeMetrics.bindTo(registry);
      new JvmMemoryMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      new FileDescriptorMetrics().bindTo(registry);
      Gauge.builder("kinetra.gateway.connections", connectionCount::get).register(registry);
      Gauge.builder("kinetra.gateway.watched.actors", topicCount::get).register(registry);
      registerCounter("kinetra.gateway.updates", updateCount);
      registerCounter("kinetra.gateway.skipped.updates", skippedUpdateCount);
      registerCounter("kinetra.gateway.requests", okCount, "outcome", "ok", "reason", "");
      registerCounter("kinetra.gateway.requests", unknownCount, "outcome", "unknown", "reason", "");
      refusalCounts.forEach(
          (reason, count) ->
              registerCounter(
                  "kinetra.gateway.requests",
                  count,
                  "outcome",
                  "refused",
                  "reason",
                  reason.getWireName()));
    }

    private void registerCounter(String name, LongAdder count, String... tags) {
      FunctionCounter.builder(name, count, LongAdder::doubleValue).tags(tags).register(registry);
    }
  }
}
