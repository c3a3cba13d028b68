package io.kinetra.gateway.metrics;

import io.kinetra.core.DataStatus;
import io.kinetra.core.data.hosting.EffectStatus;
import io.kinetra.core.data.hosting.KindStatus;
import io.kinetra.core.data.link.LinkCounters;
import io.kinetra.core.data.replica.CopyStatus;
import io.kinetra.core.data.routing.DeadLetterCount;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.model.AckLevel;
import io.kinetra.node.FailureDomains;
import io.kinetra.node.NodeStatus;
import java.util.Locale;

/** Converts a {@link NodeStatus} to metrics. No label holds an actor's or a player's name. */
final class NodeMetrics {
  private static final double NANOS_PER_SECOND = 1e9;

  private NodeMetrics() {}

  static void collect(NodeStatus status, MetricSamples samples) {
    collectLabels(status, samples);
    samples.addGauge(
        "kinetra_ready",
        "1 if the node is a leased member that is not draining, and its services work.",
        status.isReady() ? 1 : 0);
    samples.addGauge("kinetra_leased", "1 if the node holds a lease.", status.isLeased() ? 1 : 0);
    samples.addGauge("kinetra_cores", "The value of node.cores.", status.cores().size());
    samples.addGauge(
        "kinetra_leased_cores",
        "The cores that hold a lease.",
        (double) status.cores().stream().filter(NodeStatus.CoreInfo::isLeased).count());
    samples.addGauge(
        "kinetra_view_number", "The number of the installed view.", status.viewNumber());
    samples.addGauge(
        "kinetra_generation", "The view that admitted this node.", status.generation());
    samples.addGauge(
        "kinetra_refutation",
        "The suspicions that this generation has refuted.",
        status.refutation());
    samples.addCounter(
        "kinetra_send_failures",
        "Datagrams that the kernel refused.",
        (double) status.sendFailureCount());
    samples.addCounter(
        "kinetra_blocked_loop_iterations",
        "Data loop iterations longer than node.blocked_loop_threshold.",
        (double) status.blockedLoopCount());
    for (MemberStatus opinion : MemberStatus.values()) {
      long count = status.members().stream().filter(member -> member.status() == opinion).count();
      samples.addGauge(
          "kinetra_members",
          "The view's members by this node's opinion.",
          (double) count,
          "status",
          formatLabel(opinion));
    }
    collectDomains(status.largestDomains(), samples);
    status
        .rejectedDatagrams()
        .forEach(
            (reason, count) ->
                samples.addCounter(
                    "kinetra_rejected_datagrams",
                    "Discarded datagrams.",
                    count.doubleValue(),
                    "reason",
                    formatLabel(reason)));
    DataStatus data = status.data();
    if (data != null) {
      collectData(data, samples);
      collectFailedStarts(status, samples);
      data.deadLetters().forEach(count -> collectDeadLetters(count, samples));
      data.executors().kinds().forEach(kind -> collectKind(kind, samples));
      data.executors().effects().forEach(effect -> collectEffect(effect, samples));
    }
  }

  private static void collectDomains(FailureDomains largest, MetricSamples samples) {
    String name = "kinetra_largest_domain_members";
    String help = "The voters of the machine, or of the zone, that has the most.";
    samples.addGauge(name, help, largest.machineMemberCount(), "level", "machine");
    samples.addGauge(name, help, largest.zoneMemberCount(), "level", "zone");
    samples.addGauge("kinetra_voters", "The members that count in a quorum.", largest.voterCount());
  }

  private static void collectLabels(NodeStatus status, MetricSamples samples) {
    samples.addGauge(
        "kinetra_node_labels",
        "Always 1; the labels describe this node.",
        1,
        "address",
        status.address(),
        "machine",
        status.machine(),
        "zone",
        status.zone());
    samples.addGauge(
        "kinetra_application_version",
        "Always 1; the label is the version that the application states.",
        1,
        "version",
        status.profile().applicationVersion());
    samples.addGauge(
        "kinetra_release",
        "Always 1; the label is the release of Kinetra.",
        1,
        "version",
        status.release());
  }

  private static void collectRouting(LinkCounters links, MetricSamples samples) {
    samples.addCounter(
        "kinetra_routed_messages",
        "Sent messages that went through routers.",
        (double) links.routedMessageCount);
    samples.addCounter(
        "kinetra_routed_timeouts",
        "Overdue acknowledgements of routed messages.",
        (double) links.routedTimeoutCount);
    samples.addCounter(
        "kinetra_router_forwarded_frames",
        "Frames that this node passed on as a router.",
        (double) links.forwardedFrameCount);
    samples.addCounter(
        "kinetra_router_dropped_frames",
        "Frames that this node dropped as a router.",
        (double) links.droppedFrameCount);
  }

  private static void collectData(DataStatus data, MetricSamples samples) {
    LinkCounters links = data.links();
    collectRouting(links, samples);
    data.copies().forEach(copies -> collectCopies(copies, samples));
    samples.addGauge(
        "kinetra_admit_share",
        "The share of new requests that this node admits; below 1 it is overloaded.",
        links.admitShare);
    samples.addGauge("kinetra_actors", "Activations on this node.", data.actorCount());
    samples.addGauge(
        "kinetra_directory_entries",
        "Names in the shards of which this node is the primary.",
        data.directoryEntryCount());
    samples.addGauge(
        "kinetra_pending_effects", "Unfinished effect calls.", data.pendingEffectCount());
    samples.addGauge(
        "kinetra_mailbox_bytes",
        "The size of all waiting inputs.",
        (double) data.executors().mailboxBytes());
    samples.addGauge(
        "kinetra_quarantined_names",
        "Names that this node refuses to start.",
        data.executors().quarantinedCount());
    samples.addCounter(
        "kinetra_handled_messages",
        "Invocations of message handlers.",
        (double) data.handledCount());
    samples.addGauge(
        "kinetra_stalled_links", "Peers that do not acknowledge.", links.stalledLinkCount);
    samples.addGauge(
        "kinetra_link_queued_bytes",
        "Bytes that wait for other nodes.",
        (double) links.queuedBytes);
    samples.addCounter(
        "kinetra_sent_datagrams",
        "Datagrams sent by the data loop.",
        (double) links.sentDatagramCount);
    samples.addCounter(
        "kinetra_received_datagrams",
        "Datagrams received by the data loop.",
        (double) links.receivedDatagramCount);
    samples.addCounter(
        "kinetra_retransmitted_datagrams",
        "Datagrams that the data loop sent again.",
        (double) links.retransmittedDatagramCount);
  }

  private static void collectCopies(CopyStatus copies, MetricSamples samples) {
    // A series keeps its last value, so the other levels must be reset.
    for (AckLevel level : AckLevel.values()) {
      samples.addGauge(
          "kinetra_replicated_actors",
          "Replicated actors on this node.",
          level == copies.ackLevel() ? copies.recordCount() : 0,
          "ack_level",
          formatLabel(level));
    }
    samples.addGauge(
        "kinetra_uncopied_actors",
        "Replicated actors on this node that lack a copy.",
        copies.uncopiedCount());
    samples.addGauge(
        "kinetra_held_copy_bytes",
        "The copies of other nodes' actors.",
        (double) copies.heldBytes());
    samples.addCounter(
        "kinetra_sent_copy_bytes",
        "Copies and deltas sent to backups.",
        (double) copies.sentBytes());
  }

  private static void collectFailedStarts(NodeStatus status, MetricSamples samples) {
    for (String kind : status.profile().kinds()) {
      samples.addCounter(
          "kinetra_kind_failed_starts",
          "Activations that failed before they could serve.",
          status.failures().failedStarts().getOrDefault(kind, 0L).doubleValue(),
          "kind",
          kind);
    }
  }

  private static void collectKind(KindStatus kind, MetricSamples samples) {
    String[] tags = {"kind", kind.name()};
    samples.addGauge("kinetra_kind_actors", "Activations.", kind.actorCount(), tags);
    samples.addGauge(
        "kinetra_kind_queued_inputs", "Inputs that wait in mailboxes.", kind.queuedCount(), tags);
    samples.addCounter(
        "kinetra_kind_handled_messages",
        "Invocations of message handlers.",
        (double) kind.handledCount(),
        tags);
    samples.addCounter(
        "kinetra_kind_handler_seconds",
        "Time in callbacks.",
        kind.handlerNanos() / NANOS_PER_SECOND,
        tags);
    samples.addCounter(
        "kinetra_kind_mailbox_delay_seconds",
        "Time that the handled messages waited.",
        kind.mailboxDelayNanos() / NANOS_PER_SECOND,
        tags);
    samples.addCounter(
        "kinetra_kind_failures",
        "Activations that threw or were stuck.",
        (double) kind.failureCount(),
        tags);
    samples.addCounter(
        "kinetra_kind_overloaded_messages",
        "Messages refused or dropped for load.",
        (double) kind.overloadedCount(),
        tags);
  }

  private static void collectDeadLetters(DeadLetterCount count, MetricSamples samples) {
    samples.addCounter(
        "kinetra_dead_letters",
        "One-way messages that this node dropped.",
        (double) count.count(),
        "kind",
        count.kindName(),
        "reason",
        formatLabel(count.reason()));
  }

  private static void collectEffect(EffectStatus effect, MetricSamples samples) {
    String[] tags = {"effect", effect.name()};
    samples.addGauge(
        "kinetra_effect_pending_calls", "Unfinished calls.", effect.pendingCount(), tags);
    samples.addCounter(
        "kinetra_effect_calls", "Started calls.", (double) effect.startedCount(), tags);
    samples.addCounter(
        "kinetra_effect_failures",
        "Calls that threw, timed out or were refused.",
        (double) effect.failedCount(),
        tags);
    samples.addCounter(
        "kinetra_effect_seconds",
        "Time from the start of each call to its end.",
        effect.totalNanos() / NANOS_PER_SECOND,
        tags);
  }

  private static String formatLabel(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
