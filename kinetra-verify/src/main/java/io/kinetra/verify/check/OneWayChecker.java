package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Records;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.OneWayMessages;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * S10, for the traced one-way messages to one shard of names: each accepted message ends once, is
 * dropped only for overload or in a disturbed cluster, and lacks an end only if a node on its path
 * has failed. The two ends of a message may arrive in either order, since clocks differ.
 */
final class OneWayChecker {
  private record MessageKey(int sender, long id) {}

  /** The messages of one process to one name, which are delivered in order. */
  private record StreamKey(int sender, int startIndex, long nameId) {
    static StreamKey of(OneWayStep step) {
      return new StreamKey(step.sender(), LedgerIds.getStartIndex(step.id()), step.target().id());
    }
  }

  /** The open messages of one stream that none has overtaken, oldest first. */
  private static final class Backlog {
    final ArrayDeque<OpenMessage> messages = new ArrayDeque<>(1);

    /** When the message before them was handled. Until then they waited for their turn. */
    long progressNanos = Limits.LONG_AGO;
  }

  /** An accepted message without an end. */
  private static final class OpenMessage {
    final NameEvent.OneWay acceptance;

    /** The first invocation for a later message of its stream. */
    NameEvent.@Nullable OneWay overtaker;

    OpenMessage(NameEvent.OneWay acceptance) {
      this.acceptance = acceptance;
    }
  }

  /** The handling of a message that had waited, as in the mailbox of a slow actor. */
  private record LateHandling(long sentNanos, long handledNanos) {}

  private record Drop(long sentNanos, NameEvent.OneWay event, OneWayStep.Dropped detail) {}

  /** When a node first was a name's host or primary, and a bound on its generations as such. */
  private record Role(long startNanos, int maxGeneration) {
    Role merge(Role other) {
      return new Role(
          Math.min(startNanos, other.startNanos), Math.max(maxGeneration, other.maxGeneration));
    }
  }

  private final CheckContext context;
  private final ClusterStage cluster;
  private final NameTable names;
  private final Violations violations;
  private final Map<MessageKey, OpenMessage> openMessages = new LinkedHashMap<>();
  private final Map<StreamKey, Backlog> backlogs = new HashMap<>();
  private final Map<MessageKey, NameEvent.OneWay> unmatchedEnds = new LinkedHashMap<>();
  private final Map<Long, LateHandling> lateHandlingsByName = new HashMap<>();
  private final List<Drop> drops = new ArrayList<>();

  /** By the hash of a name and a host or primary, to which a cached route may still lead. */
  private final Long2ObjectOpenHashMap<Role> roles = new Long2ObjectOpenHashMap<>();

  private final SortedMap<String, Long> droppedCounts = new TreeMap<>();
  private long acceptedCount;
  private long handledCount;
  private long unknownCount;
  private long pendingCount;
  private long lostCount;

  OneWayChecker(
      CheckContext context, ClusterStage cluster, NameTable names, Violations violations) {
    this.context = context;
    this.cluster = cluster;
    this.names = names;
    this.violations = violations;
  }

  /** Runs when the name table has applied a transition of {@code activation}. */
  void onTransition(Activation activation) {
    Activation former = activation.hasEnded() ? activation : activation.previous;
    if (former != null) {
      roles.merge(
          hashHost(former.nameId, former.getHost()),
          new Role(former.startNanos, former.generation),
          Role::merge);
    }
  }

  void onStep(NameEvent.OneWay event) {
    OneWayStep step = event.step();
    MessageKey key = new MessageKey(step.sender(), step.id());
    if (step.detail() instanceof OneWayStep.Accepted route) {
      acceptedCount++;
      roles.merge(
          hashPrimary(event, route.primary()),
          new Role(event.timeNanos(), route.viewNumber()),
          Role::merge);
      OpenMessage message = new OpenMessage(event);
      openMessages.put(key, message);
      backlogs.computeIfAbsent(StreamKey.of(step), unused -> new Backlog()).messages.add(message);
      NameEvent.OneWay earlyEnd = unmatchedEnds.remove(key);
      if (earlyEnd != null) {
        endMessage(key, earlyEnd);
      }
      return;
    }
    if (step.detail() instanceof OneWayStep.Dropped dropped) {
      droppedCounts.merge(Records.formatConstant(dropped.reason()), 1L, Long::sum);
    } else {
      handledCount++;
    }
    endMessage(key, event);
  }

  /** Judges the drops and the messages without an end, now that all faults are known. */
  void finish(long endNanos) {
    TransitBounds bounds = new TransitBounds(context, cluster, endNanos);
    openMessages.values().forEach(message -> judgeOpenMessage(message, bounds));
    for (Drop drop : drops) {
      if (bounds.isUndisturbed(drop.sentNanos(), drop.event().timeNanos())) {
        report(
            "S10",
            drop.event(),
            "was dropped by node="
                + drop.event().node()
                + " with reason="
                + Records.formatConstant(drop.detail().reason())
                + " ("
                + drop.detail().text()
                + "), which no fault explains");
      }
    }
    for (NameEvent.OneWay end : unmatchedEnds.values()) {
      if (!context.hasGap(end.step().sender())) {
        report("S10", end, "ended twice, or was never accepted");
      }
    }
  }

  OneWayMessages getCounts() {
    return new OneWayMessages(
        acceptedCount, handledCount, droppedCounts, unknownCount, pendingCount, lostCount);
  }

  private void endMessage(MessageKey key, NameEvent.OneWay end) {
    OpenMessage message = openMessages.remove(key);
    if (message == null) {
      if (unmatchedEnds.put(key, end) != null) {
        report("S10", end, "ended twice");
      }
      return;
    }
    OneWayStep.Detail detail = end.step().detail();
    if (detail instanceof OneWayStep.Dropped dropped && dropped.reason() != Refusal.OVERLOADED) {
      drops.add(new Drop(message.acceptance.timeNanos(), end, dropped));
    }
    NameEvent.OneWay overtaker = message.overtaker;
    if (overtaker == null) {
      removeFromStream(message, end);
    } else if (overtaker.node() == end.node() && overtaker.step().detail().equals(detail)) {
      report("S3", end, "was handled after the later message_id=" + overtaker.step().formatId());
    }
  }

  private void removeFromStream(OpenMessage message, NameEvent.OneWay end) {
    StreamKey key = StreamKey.of(message.acceptance.step());
    Backlog backlog = Objects.requireNonNull(backlogs.get(key));
    if (end.step().detail() instanceof OneWayStep.Handled) {
      backlog.progressNanos = end.timeNanos();
      long sentNanos = message.acceptance.timeNanos();
      if (end.timeNanos() - sentNanos > TransitBounds.TRANSIT_NANOS / 2) {
        lateHandlingsByName.put(key.nameId(), new LateHandling(sentNanos, end.timeNanos()));
      }
      while (backlog.messages.getFirst() != message) {
        backlog.messages.removeFirst().overtaker = end;
      }
    }
    backlog.messages.remove(message);
    if (backlog.messages.isEmpty()) {
      backlogs.remove(key);
    }
  }

  /**
   * A message that a later one has overtaken was lost before that, so no later failure counts,
   * unless it may have waited for a node that the later one was routed around.
   */
  private void judgeOpenMessage(OpenMessage message, TransitBounds bounds) {
    long sentNanos = message.acceptance.timeNanos();
    NameEvent.OneWay overtaker = message.overtaker;
    if (overtaker != null && !bounds.isConnected(sentNanos, overtaker.timeNanos())) {
      overtaker = null;
    }
    long lastNanos =
        overtaker == null ? bounds.findDeadline(findWaitEnd(message)) : overtaker.timeNanos();
    if (bounds
        .listFailures(sentNanos, lastNanos)
        .anyMatch(failure -> mayBeOnPath(failure, message.acceptance, lastNanos))) {
      unknownCount++;
    } else if (!bounds.isObserved(
        overtaker == null ? lastNanos : lastNanos + TransitBounds.TRANSIT_NANOS)) {
      pendingCount++;
    } else {
      lostCount++;
      report(
          "S10",
          message.acceptance,
          "was neither handled nor dropped, and no node on its path had failed by time_ns="
              + lastNanos
              + (overtaker == null
                  ? ""
                  : ", when the later message_id=" + overtaker.step().formatId() + " was handled"));
    }
  }

  /** Returns the time from which no earlier message has held {@code message} back. */
  private long findWaitEnd(OpenMessage message) {
    Backlog backlog =
        message.overtaker == null ? backlogs.get(StreamKey.of(message.acceptance.step())) : null;
    long sentNanos = message.acceptance.timeNanos();
    if (backlog == null) {
      return sentNanos;
    }
    // Another sender's message may have arrived first although it was sent a little later.
    LateHandling latest = lateHandlingsByName.get(message.acceptance.step().target().id());

    long endNanos = Math.max(sentNanos, backlog.progressNanos);
    return latest != null && latest.sentNanos() < sentNanos + Limits.REQUEST_TIMEOUT_NANOS
        ? Math.max(endNanos, latest.handledNanos())
        : endNanos;
  }

  /**
   * The path holds the sender, the primary and backups of the name, and its present and former
   * hosts. Unless one activation ran throughout, it may also hold any node that was to start one.
   */
  private boolean mayBeOnPath(
      FailureHistory.Failure failure, NameEvent.OneWay acceptance, long lastNanos) {
    OneWayStep.Accepted route = (OneWayStep.Accepted) acceptance.step().detail();
    long nameId = acceptance.step().target().id();
    int node = failure.node;
    if (node == acceptance.node()
        || node == route.primary()
        || route.backups().contains(node)
        || hadRole(failure, hashPrimary(acceptance, node), lastNanos)
        || hadRole(failure, hashHost(nameId, node), lastNanos)) {
      return true;
    }
    Activation owner = names.findNewest(nameId);
    while (owner != null && owner.startNanos > lastNanos) {
      owner = owner.previous;
    }
    return owner == null
        || owner.getHost() == node
        || owner.startNanos > acceptance.timeNanos()
        || (owner.hasEnded() && owner.stateNanos <= lastNanos)
        || cluster
            .getFailures()
            .mayHaveOtherShards(failure, route.viewNumber(), acceptance.timeNanos(), lastNanos);
  }

  /** A route names a generation, so it leads to no later one of the same node. */
  private boolean hadRole(FailureHistory.Failure failure, long roleHash, long lastNanos) {
    Role role = roles.get(roleHash);
    return role != null
        && role.startNanos() - context.getLimits().clockErrorNanos() <= lastNanos
        && failure.generation <= role.maxGeneration();
  }

  private static long hashHost(long nameId, int host) {
    return HashCommon.murmurHash3(nameId) + host;
  }

  /** Only a sender that has used a primary can have a cached route to it. */
  private static long hashPrimary(NameEvent.OneWay acceptance, int primary) {
    return hashHost(hashHost(acceptance.step().target().id(), acceptance.node()), primary);
  }

  private void report(String invariant, NameEvent.OneWay event, String problem) {
    String name = event.step().target().format();
    violations.addForName(
        invariant,
        event.timeNanos(),
        event.node(),
        name,
        "the one-way message_id=%s to name=%s %s",
        event.step().formatId(),
        name,
        problem);
  }
}
