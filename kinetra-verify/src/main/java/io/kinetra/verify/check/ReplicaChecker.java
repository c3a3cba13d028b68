package io.kinetra.verify.check;

import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.ReplicaStep.Version;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violations;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * S11, for one shard of names, in both directions.
 *
 * <p>An output that anyone has received was confirmed. So each activation with a higher token must
 * start with that state or a later writer's, unless one between them was told of a loss. And each
 * loss needs failures that {@link FailureBursts} does not count as a single one, among them those
 * of the name's own host and holder. If a single one has destroyed a quorum with its disks, the
 * refusal must offer every confirmed change.
 */
final class ReplicaChecker {
  /** A fenced activation's late output is compared with this many successors. */
  private static final int MAX_START_COUNT = 8;

  /**
   * A loss, and the latest earlier time at which the name was known to have its state.
   *
   * @param lacksChanges whether the newest state that was left is behind a received output
   * @param hostKeys the name's {@link StateHosts} at that time
   */
  private record Loss(
      long nameId,
      long intactNanos,
      long timeNanos,
      int node,
      boolean lacksChanges,
      List<Long> hostKeys) {}

  private static final class History {
    final NavigableMap<Long, ReplicaStep> startsByToken = new TreeMap<>();

    /** The highest received version of each writer. */
    final NavigableMap<Long, Version> receiptsByToken = new TreeMap<>();

    long intactNanos = Limits.LONG_AGO;
    long startNanos = Limits.LONG_AGO;
    boolean isLost;
    boolean lacksChanges;
    long lastLossEndNanos = Limits.LONG_AGO;
    boolean isReported;
  }

  private final CheckContext context;
  private final ClusterStage cluster;
  private final StateHosts hosts;
  private final Violations violations;
  private final Long2ObjectOpenHashMap<History> historiesByName = new Long2ObjectOpenHashMap<>();
  private final List<Loss> losses = new ArrayList<>();
  private long restoreCount;

  ReplicaChecker(
      CheckContext context, ClusterStage cluster, StateHosts hosts, Violations violations) {
    this.hosts = hosts;
    this.context = context;
    this.cluster = cluster;
    this.violations = violations;
  }

  void onStep(NameEvent.Replica event) {
    ReplicaStep step = event.step();
    History history = getHistory(step.nameId());
    switch (step.kind()) {
      case RECEIVED -> addReceipt(history, event);
      case REFUSED -> addOffer(history, event);
      case UNCOPIED, STOPPING, RESTORED, DOUBTED -> {}
      case STARTED -> addStart(history, event);
      case ACCEPTED -> {
        addOffer(history, event);
        addStart(history, event);
      }
    }
  }

  /** Notes a refusal as {@code STATE_LOST}, unless the name has started since the call began. */
  void onRefusal(NameEvent.Call call) {
    if (call.startNanos() > getHistory(call.nameId()).startNanos) {
      onLoss(call.nameId(), call);
    }
  }

  /** Notes refusals as {@code STATE_LOST} whose names are not traced. */
  void onUntracedRefusals(NameEvent.UntracedLosses event) {
    addLoss(WorkloadNames.NO_ID, Limits.LONG_AGO, event, false);
  }

  /** Returns whether the name's state has been reported as lost at any time since the given one. */
  boolean hasBeenLostSince(long nameId, long timeNanos) {
    History history = historiesByName.get(nameId);
    return history != null && (history.isLost || history.lastLossEndNanos >= timeNanos);
  }

  /** Returns the first known start of the name with a token above {@code fencingToken}. */
  @Nullable ReplicaStep findNextStart(long nameId, long fencingToken) {
    Map.Entry<Long, ReplicaStep> start = getHistory(nameId).startsByToken.higherEntry(fencingToken);
    return start == null ? null : start.getValue();
  }

  /** Notes a loss whose step has the state that {@code onStateLoss} was given. */
  private void addOffer(History history, NameEvent.Replica event) {
    ReplicaStep step = event.step();
    onLoss(step.nameId(), event);
    Map.Entry<Long, Version> receipt = history.receiptsByToken.lastEntry();
    if (receipt != null && step.version().isBehind(receipt.getValue()) && !history.lacksChanges) {
      history.lacksChanges = true;
      addLoss(step.nameId(), history.intactNanos, event, true);
    }
  }

  private void onLoss(long nameId, NameEvent event) {
    History history = getHistory(nameId);
    if (!history.isLost) {
      history.isLost = true;
      addLoss(nameId, history.intactNanos, event, false);
    }
  }

  private void addLoss(long nameId, long intactNanos, NameEvent event, boolean lacksChanges) {
    losses.add(
        new Loss(
            nameId,
            intactNanos,
            event.timeNanos(),
            event.node(),
            lacksChanges,
            hosts.listHostKeys(nameId)));
  }

  /** Returns the number of starts that had to have a received state, and were told of no loss. */
  long getRestoreCount() {
    return restoreCount;
  }

  /** Checks the losses, now that all failures are known. */
  void finish() {
    if (losses.isEmpty()) {
      return;
    }
    if (!context.getAssumedNodes().isEmpty()) {
      violations.addUndecidedCheck(
          "S11: states were lost, and this check does not know the other machines' failures");
      return;
    }
    FailureBursts bursts = new FailureBursts(context, cluster);
    for (Loss loss : losses) {
      // Without such a recovery, the name's first loss is the violation.
      boolean isAfterRecovery =
          bursts.hasRecoveryWithoutDisks(loss.intactNanos(), loss.timeNanos());
      boolean isGreater = bursts.hasGreaterFailure(loss.intactNanos(), loss.timeNanos());
      boolean isExplained =
          loss.nameId() == WorkloadNames.NO_ID
              ? isGreater
              : bursts.hasGreaterFailureOf(loss.hostKeys(), loss.intactNanos(), loss.timeNanos());
      if (isAfterRecovery == loss.lacksChanges() && !isExplained) {
        String name =
            loss.nameId() == WorkloadNames.NO_ID
                ? "(untraced)"
                : WorkloadNames.formatReplicated(loss.nameId());
        violations.addForName(
            "S11",
            loss.timeNanos(),
            loss.node(),
            name,
            "name=%s has lost %s, although %s since its start at time_ns=%d",
            name,
            loss.lacksChanges() ? "confirmed changes" : "its state",
            isGreater
                ? "its host has not failed together with a holder"
                : "at most one process, machine or zone at a time has failed",
            loss.intactNanos());
      }
    }
  }

  private History getHistory(long nameId) {
    return historiesByName.computeIfAbsent(nameId, unused -> new History());
  }

  private void addStart(History history, NameEvent.Replica event) {
    ReplicaStep start = event.step();
    history.lastLossEndNanos = history.isLost ? event.timeNanos() : history.lastLossEndNanos;
    history.isLost = false;
    history.lacksChanges = false;
    history.startNanos = event.timeNanos();
    // An accepted state counts only once it is confirmed.
    history.intactNanos =
        start.kind() == ReplicaStep.Kind.STARTED ? event.timeNanos() : history.intactNanos;
    history.startsByToken.put(start.fencingToken(), start);
    if (start.kind() == ReplicaStep.Kind.ACCEPTED) {
      history.receiptsByToken.headMap(start.fencingToken(), false).clear();
    }
    Map.Entry<Long, Version> receipt = history.receiptsByToken.lowerEntry(start.fencingToken());
    if (receipt != null) {
      restoreCount++;
      compareStarts(history, receipt.getValue(), event);
    }
    if (history.startsByToken.size() > MAX_START_COUNT) {
      history.startsByToken.pollFirstEntry();
    }
    if (history.receiptsByToken.size() > MAX_START_COUNT) {
      history.receiptsByToken.pollFirstEntry();
    }
  }

  private void addReceipt(History history, NameEvent.Replica event) {
    Version version = event.step().version();
    if (history.startsByToken.size() == MAX_START_COUNT
        && version.writerToken() < history.startsByToken.firstKey()
        && !history.receiptsByToken.containsKey(version.writerToken())) {
      return; // The next start, which may have been told of a loss, is no longer known.
    }
    if (!history.receiptsByToken.containsKey(version.writerToken())
        && isAccepted(history.startsByToken.get(version.writerToken()))) {
      history.intactNanos = Math.max(history.intactNanos, history.startNanos);
    }
    // A greater failure that the name has long survived explains no later loss.
    history.intactNanos =
        Math.max(history.intactNanos, event.timeNanos() - FailureBursts.REPAIR_NANOS);
    history.receiptsByToken.merge(
        version.writerToken(),
        version,
        (left, right) ->
            new Version(
                left.writerToken(),
                Math.max(left.tickCount(), right.tickCount()),
                Math.max(left.replyCount(), right.replyCount())));
    compareStarts(history, version, event);
  }

  private void compareStarts(History history, Version received, NameEvent.Replica event) {
    for (ReplicaStep start :
        history.startsByToken.tailMap(received.writerToken(), false).values()) {
      if (start.kind() == ReplicaStep.Kind.ACCEPTED) {
        history.receiptsByToken.remove(received.writerToken());
        return;
      }
      if (start.version().isBehind(received) && !history.isReported) {
        history.isReported = true;
        String name = WorkloadNames.format(start.nameId());
        violations.addForName(
            "S11",
            event.timeNanos(),
            event.node(),
            name,
            "an output of name=%s with %s was received, but fencing_token=%d started with %s and was told of no loss",
            name,
            describe(received),
            start.fencingToken(),
            describe(start.version()));
      }
    }
  }

  private static boolean isAccepted(@Nullable ReplicaStep start) {
    return start != null && start.kind() == ReplicaStep.Kind.ACCEPTED;
  }

  private static String describe(Version version) {
    return ("writer_token=" + version.writerToken())
        + (" tick_count=" + version.tickCount())
        + (" reply_count=" + version.replyCount());
  }
}
