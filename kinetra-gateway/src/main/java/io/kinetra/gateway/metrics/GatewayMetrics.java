package io.kinetra.gateway.metrics;

import io.kinetra.api.Service;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;
import io.kinetra.node.NodeStatus;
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
public final class GatewayMetrics {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  public final AtomicLong connectionCount = new AtomicLong();
  public final AtomicLong topicCount = new AtomicLong();

  public final AtomicLong subscriptionCount = new AtomicLong();
  public final LongAdder eventCount = new LongAdder();
  public final LongAdder gapCount = new LongAdder();
  private final LongAdder okCount = new LongAdder();
  private final LongAdder unknownCount = new LongAdder();
  private final LongAdder updateCount = new LongAdder();
  private final LongAdder skippedUpdateCount = new LongAdder();
  private final Map<Reason, LongAdder> refusalCounts = new EnumMap<>(Reason.class);

  /** Micrometer is loaded by the first scrape, so that an unmonitored node does not pay for it. */
  private @Nullable Exporter exporter;

  public GatewayMetrics() {
    for (Reason reason : Reason.values()) {
      refusalCounts.put(reason, new LongAdder());
    }
  }

  public void countResult(Result result) {
    LongAdder counter = result instanceof Result.Ok ? okCount : unknownCount;
    if (result instanceof Result.Refused refused) {
      counter = refusalCounts.getOrDefault(refused.reason(), counter);
    }
    counter.increment();
  }

  public void countUpdate(boolean hasReplacedOne) {
    (hasReplacedOne ? skippedUpdateCount : updateCount).increment();
  }

  /** Returns the text that Prometheus reads; any thread may call it. */
  public synchronized String scrape(NodeStatus status, List<Service> services) {
    if (exporter == null) {
      exporter = new Exporter();
    }
    MetricSamples samples = exporter.samples;
    samples.beginScrape();
    NodeMetrics.collect(status, samples);
    if (status.data() != null) {
      exporter.histograms.update(status.data().executors());
    }
    services.forEach(service -> service.collectMetrics(samples));
    samples.addGauge(
        "kinetra_gateway_connections", "Open client connections.", connectionCount.doubleValue());
    samples.addGauge(
        "kinetra_gateway_watched_actors", "Actors that clients watch.", topicCount.doubleValue());
    samples.addCounter(
        "kinetra_gateway_updates", "Updates queued for clients.", updateCount.doubleValue());
    samples.addCounter(
        "kinetra_gateway_skipped_updates",
        "Updates replaced because a client was slow.",
        skippedUpdateCount.doubleValue());
    samples.addGauge(
        "kinetra_gateway_subscriptions",
        "Clients' subscriptions to topics.",
        subscriptionCount.doubleValue());
    samples.addCounter(
        "kinetra_gateway_events", "Events sent to clients.", eventCount.doubleValue());
    samples.addCounter(
        "kinetra_gateway_event_gaps", "Gaps reported to subscribers.", gapCount.doubleValue());
    addRequests(samples, "ok", "", okCount);
    addRequests(samples, "unknown", "", unknownCount);
    refusalCounts.forEach(
        (reason, count) -> addRequests(samples, "refused", reason.getWireName(), count));
    return exporter.registry.scrape();
  }

  private static void addRequests(
      MetricSamples samples, String outcome, String reason, LongAdder count) {
    samples.addCounter(
        "kinetra_gateway_requests",
        "Results sent to clients.",
        count.doubleValue(),
        "outcome",
        outcome,
        "reason",
        reason);
  }

  private static final class Exporter {
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final MetricSamples samples = new MetricSamples(registry);

    final NodeHistograms histograms = new NodeHistograms();

    Exporter() {
      registry.getPrometheusRegistry().register(histograms);
      new JvmMemoryMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      new FileDescriptorMetrics().bindTo(registry);
    }
  }
}
