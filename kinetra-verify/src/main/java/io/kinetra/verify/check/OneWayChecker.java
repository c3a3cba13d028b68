package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.trace.DeliveryParts;
import io.kinetra.trace.LedgerIds;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.Records;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.OneWayMessages;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * S10, for the traced one-way messages to one shard of names: each accepted message ends once, is
 * dropped only for overload or a fault on its path, and lacks an end only if a node on its path has
 * failed. The two ends of a message may arrive in either order, since clocks differ.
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
    final MessagePaths.Start start;

    /** The first invocation for a later message of its stream. */
    NameEvent.@Nullable OneWay overtaker;

    OpenMessage(MessagePaths.Start start) {
      this.start = start;
      acceptance = start.acceptance();
    }
  }

  /** The handling of a message that had waited, as in the mailbox of a slow actor. */
  private record LateHandling(long sentNanos, long handledNanos) {}

  private record Drop(
      MessagePaths.Start start, NameEvent.OneWay event, OneWayStep.Dropped detail, int host) {
    String describeProblem() {
      return ("was dropped by node=" + event.node())
          + (" with reason=" + Records.formatConstant(detail.reason()))
          + (" (" + detail.text() + "), which no fault explains");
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

  private final MessagePaths paths;

  /** The first drop as overloaded of each node (upper half) and second. */
  private final Map<Long, Drop> overloadDrops = new LinkedHashMap<>();

  private final Long2IntOpenHashMap openCountsByName = new Long2IntOpenHashMap();

  private final SortedMap<String, Long> droppedCounts = new TreeMap<>();
  private long acceptedCount;
  private long handledCount;
  private long unknownCount;
  private long pendingCount;
  private long lostCount;
  private boolean isFinished;

  OneWayChecker(
      CheckContext context,
      ClusterStage cluster,
      NameTable names,
      MessagePaths paths,
      Violations violations) {
    this.context = context;
    this.cluster = cluster;
    this.names = names;
    this.violations = violations;
    this.paths = paths;
  }

  /** Runs when the name table has applied a transition of {@code activation}. */
  void onTransition(Activation activation) {
    paths.onTransition(activation);
  }

  void onRoute(NameEvent.Route route) {
    paths.onRoute(route);
  }

  void onStep(NameEvent.OneWay event) {
    OneWayStep step = event.step();
    MessageKey key = new MessageKey(step.sender(), step.id());
    if (step.detail() instanceof OneWayStep.Accepted route) {
      acceptedCount++;
      openCountsByName.addTo(step.target().id(), 1);
      OpenMessage message = new OpenMessage(paths.onAcceptance(event, route));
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

  /** Checks the drops and the messages without an end, now that all faults are known. */
  void finish(long endNanos) {
    TransitBounds bounds = new TransitBounds(context, cluster, endNanos);
    openMessages.values().forEach(message -> checkOpenMessage(message, bounds));
    Predicate<Drop> isExplained =
        drop ->
            bounds.explainsDrop(
                drop.start().acceptance().timeNanos(),
                drop.event().timeNanos(),
                context.getManifest().checks().mayUseStore(drop.event().step().target().id()),
                node ->
                    node == drop.event().node()
                        || paths.mayBeOnPath(node, drop.start(), drop.event().timeNanos()));
    overloadDrops.values().removeIf(isExplained);
    drops.removeIf(isExplained);
    drops.forEach(drop -> report("S10", drop.event(), drop.describeProblem()));
    isFinished = true;
    for (NameEvent.OneWay end : unmatchedEnds.values()) {
      if (!context.hasGap(end.step().sender())) {
        report("S10", end, "ended twice, or was never accepted");
      }
    }
  }

  /** Reports the drops as overloaded for which {@code traffic} shows no load on their path. */
  void checkOverloadDrops(TrafficStatistics traffic, Violations target) {
    if (!isFinished) {
      return;
    }
    for (Drop drop : overloadDrops.values()) {
      MessagePaths.Start start = drop.start();
      int second = context.getMeasurement().findSecond(drop.event().timeNanos());
      if (IntStream.of(
              start.acceptance().node(), start.shard().primary(), drop.host(), drop.event().node())
          .noneMatch(
              node ->
                  traffic
                          .getOverloadSigns()
                          .hasNearbyCount(node, second, CallCounts.Column.OVERLOADED)
                      || (traffic.getLedger().mayHaveBacklog(node, second)
                          && traffic
                              .getLedger()
                              .mayHaveOpenMessages(second, drop.event().timeNanos())))) {
        target.add(
            createViolation(
                "S10", drop.event(), drop.describeProblem() + ", nor any load on its path"));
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
    long nameId = end.step().target().id();
    int openCount = openCountsByName.addTo(nameId, -1);
    openCountsByName.remove(nameId, 0);
    if (detail instanceof OneWayStep.Dropped dropped) {
      Activation owner = names.findNewest(nameId);
      Drop drop =
          new Drop(message.start, end, dropped, owner == null ? end.node() : owner.getHost());
      if (dropped.reason() != Refusal.OVERLOADED) {
        drops.add(drop);
      } else if (openCount < LedgerSums.MIN_BACKLOG_COUNT && !isBehindBacklog(message)) {
        overloadDrops.putIfAbsent(
            (long) end.node() << Integer.SIZE | (end.timeNanos() / Limits.SECOND), drop);
      }
    }
    NameEvent.OneWay overtaker = message.overtaker;
    if (overtaker == null) {
      removeFromStream(message, end);
    } else if (overtaker.node() == end.node() && overtaker.step().detail().equals(detail)) {
      report(
          DeliveryParts.ORDER,
          end,
          "was handled after the later message_id=" + overtaker.step().formatId());
    }
  }

  /** Returns whether the actor has worked on a standing backlog since {@code message} was sent. */
  private boolean isBehindBacklog(OpenMessage message) {
    LateHandling latest = lateHandlingsByName.get(message.acceptance.step().target().id());
    return latest != null && latest.handledNanos() >= message.acceptance.timeNanos();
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
  private void checkOpenMessage(OpenMessage message, TransitBounds bounds) {
    long sentNanos = message.acceptance.timeNanos();
    NameEvent.OneWay overtaker = message.overtaker;
    if (overtaker != null && !bounds.isConnected(sentNanos, overtaker.timeNanos())) {
      overtaker = null;
    }
    long lastNanos =
        overtaker == null ? bounds.findDeadline(findWaitEnd(message)) : overtaker.timeNanos();
    if (bounds
        .listFailures(sentNanos, lastNanos)
        .anyMatch(failure -> paths.mayBeOnPath(failure, message.start, lastNanos))) {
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

  private void report(String invariant, NameEvent.OneWay event, String problem) {
    violations.add(createViolation(invariant, event, problem));
  }

  private static Violation createViolation(
      String invariant, NameEvent.OneWay event, String problem) {
    String name = event.step().target().format();
    String message =
        "the one-way message_id=" + event.step().formatId() + " to name=" + name + " " + problem;
    return new Violation(invariant, event.timeNanos(), message, event.node(), name);
  }
}
