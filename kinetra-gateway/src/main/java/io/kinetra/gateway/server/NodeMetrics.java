package io.kinetra.gateway.server;

import io.kinetra.core.DataStatus;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.node.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exposes the latest {@link NodeStatus} as meters. No label holds an actor's or a player's name.
 */
final class NodeMetrics implements MeterBinder {
  private NodeStatus status;

  /** Outlives a scrape during which the data loop is blocked, so that no counter falls to 0. */
  private @Nullable DataStatus data;

  NodeMetrics(NodeStatus status) {
    this.status = status;
  }

  void update(NodeStatus latest) {
    status = latest;
    data = latest.data() == null ? data : latest.data();
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    bindClusterMeters(registry);
    bindDataMeters(registry);
  }

  private void bindClusterMeters(MeterRegistry registry) {
    addGauge(
        registry,
        "node.labels",
        () -> 1,
        "address",
        status.address(),
        "machine",
        status.machine(),
        "zone",
        status.zone());
    addGauge(registry, "ready", () -> status.isReady() ? 1 : 0);
    addGauge(registry, "leased", () -> status.isLeased() ? 1 : 0);
    addGauge(registry, "view.number", () -> status.viewNumber());
    addGauge(registry, "generation", () -> status.generation());
    addGauge(registry, "refutation", () -> status.refutation());
    for (MemberStatus memberStatus : MemberStatus.values()) {
      addGauge(
          registry,
          "members",
          () ->
              (double)
                  status.members().stream()
                      .filter(member -> member.status() == memberStatus)
                      .count(),
          "status",
          memberStatus.name().toLowerCase(Locale.ROOT));
    }
    for (RejectReason reason : RejectReason.values()) {
      addCounter(
          registry,
          "rejected.datagrams",
          () -> status.rejectedDatagrams().getOrDefault(reason, 0L).doubleValue(),
          "reason",
          reason.name().toLowerCase(Locale.ROOT));
    }
    addCounter(registry, "send.failures", () -> (double) status.sendFailureCount());
    addCounter(registry, "blocked.loop.iterations", () -> (double) status.blockedLoopCount());
  }

  private void bindDataMeters(MeterRegistry registry) {
    addGauge(registry, "actors", readData(DataStatus::actorCount));
    addGauge(registry, "directory.entries", readData(DataStatus::directoryEntryCount));
    addGauge(registry, "pending.effects", readData(DataStatus::pendingEffectCount));
    addGauge(registry, "stalled.links", readData(value -> value.links().stalledLinkCount()));
    addGauge(
        registry, "link.queued.bytes", readData(value -> (double) value.links().queuedBytes()));
    addCounter(registry, "handled.messages", readData(value -> (double) value.handledCount()));
    addCounter(
        registry, "sent.datagrams", readData(value -> (double) value.links().sentDatagramCount()));
    addCounter(
        registry,
        "received.datagrams",
        readData(value -> (double) value.links().receivedDatagramCount()));
    addCounter(
        registry,
        "retransmitted.datagrams",
        readData(value -> (double) value.links().retransmittedDatagramCount()));
  }

  private DoubleSupplier readData(ToDoubleFunction<DataStatus> reader) {
    return () -> data == null ? Double.NaN : reader.applyAsDouble(data);
  }

  private void addGauge(MeterRegistry registry, String name, DoubleSupplier value, String... tags) {
    Gauge.builder("kinetra." + name, value::getAsDouble).tags(tags).register(registry);
  }

  private void addCounter(
      MeterRegistry registry, String name, DoubleSupplier value, String... tags) {
    FunctionCounter.builder("kinetra." + name, this, unused -> value.getAsDouble())
        .tags(tags)
        .register(registry);
  }
}
