package io.kinetra.verify.check;

import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.trace.FaultRecorder;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.verify.model.DiskHistory;
import io.kinetra.verify.model.FailureHistory;
import io.kinetra.verify.model.GroundTruth;
import io.kinetra.verify.model.HostChanges;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.model.Measurement;
import io.kinetra.verify.model.NodeRoles;
import io.kinetra.verify.model.PairHistory;
import io.kinetra.verify.model.ProcessTable;
import io.kinetra.verify.model.Situation;
import io.kinetra.verify.model.ViewHistory;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The serial stage: keeps the ground truth, and runs the checkers that need every node's events.
 */
final class ClusterStage {
  private final Measurement measurement;

  private final int nodeCount;
  private final boolean isExclusive;
  private final Violations violations = new Violations();
  private final ProcessTable processes;
  private final ViewHistory views;
  private final DiskHistory disks = new DiskHistory();
  private final FailureHistory failures = new FailureHistory();
  private final PairHistory pairs = new PairHistory();
  private final GroundTruth truth;
  private final HostChanges changes;
  private final NodeRoles roles;
  private final OverloadChecker overload;
  private final MemberTables tables;
  private final DetectionChecker detection;
  private final FalseDeathChecker falseDeaths;
  private final ConvergenceChecker convergence;
  private final DrainChecker drains;
  private long nextSampleNanos = Limits.NEVER;
  private long lastViewNanos = Limits.LONG_AGO;
  private boolean isShuttingDown;
  private final BitSet unseenReplayedNodes = new BitSet();

  /**
   * Any installation can give a side its quorum, but deriving that for each would cost O(nodes²).
   */
  private boolean hasNewInstallation;

  ClusterStage(CheckContext context) {
    RunManifest manifest = context.getManifest();
    measurement = context.getMeasurement();
    nodeCount = manifest.nodeCount();
    isExclusive = manifest.isExclusive();
    unseenReplayedNodes.set(0, nodeCount, manifest.transport().equals(RunManifest.REPLAY));
    processes =
        new ProcessTable(nodeCount, context.getLimits().pauseNanos(), context.getAssumedNodes());
    views =
        new ViewHistory(
            manifest,
            violations,
            node -> processes.isRunning(node) && disks.hasStoredView(node),
            disks::isEmpty);
    truth = new GroundTruth(manifest, processes, views, disks);
    changes = new HostChanges(measurement, truth, context.getLimits().pauseNanos(), nodeCount);
    roles = new NodeRoles(measurement, truth, changes, processes, failures, nodeCount);
    overload = new OverloadChecker(context, truth, roles, failures, violations);
    drains = new DrainChecker(context, truth, processes, failures, views, pairs, violations);
    tables = new MemberTables(nodeCount);
    detection = new DetectionChecker(nodeCount, truth, tables, violations);
    falseDeaths =
        new FalseDeathChecker(manifest.isExclusive(), truth, processes, views, violations);
    convergence = new ConvergenceChecker(manifest, truth, processes, views, tables, violations);
  }

  /** Processes the events of one batch, which ends before {@code endNanos}. */
  void process(List<ClusterEvent> events, long endNanos) {
    events.sort(ClusterEvent.ORDER);
    for (ClusterEvent event : events) {
      if (nextSampleNanos == Limits.NEVER) {
        long period = ConvergenceChecker.SAMPLE_PERIOD_NANOS;
        nextSampleNanos = (Math.floorDiv(event.timeNanos(), period) + 1) * period;
      }
      advance(event.timeNanos());
      apply(event);
    }
    advance(endNanos);
    falseDeaths.closeRemovals(endNanos);
  }

  void finish(long endNanos) {
    views.finish();
    drains.finish();
    falseDeaths.closeRemovals(Limits.NEVER);
    for (int node = 0; node < nodeCount; node++) {
      detection.onObserverEnd(endNanos, node);
    }
  }

  GroundTruth getTruth() {
    return truth;
  }

  FailureHistory getFailures() {
    return failures;
  }

  PairHistory getPairs() {
    return pairs;
  }

  DrainChecker getDrains() {
    return drains;
  }

  HostChanges getChanges() {
    return changes;
  }

  NodeRoles getRoles() {
    return roles;
  }

  DiskHistory getDisks() {
    return disks;
  }

  ViewHistory getViews() {
    return views;
  }

  Violations getViolations() {
    return violations;
  }

  DetectionChecker getDetection() {
    return detection;
  }

  FalseDeathChecker getFalseDeaths() {
    return falseDeaths;
  }

  ConvergenceChecker getConvergence() {
    return convergence;
  }

  private void advance(long timeNanos) {
    for (;
        nextSampleNanos < timeNanos && !isShuttingDown;
        nextSampleNanos += ConvergenceChecker.SAMPLE_PERIOD_NANOS) {
      if (hasNewInstallation) {
        hasNewInstallation = false;
        truth.invalidate();
      }
      truth.advance(nextSampleNanos + 1);
      convergence.sample(nextSampleNanos, measurement.hasStarted(nextSampleNanos));
      checkRecoveryOfUnknownDisks(nextSampleNanos);
    }
    truth.advance(timeNanos);
    roles.advance(timeNanos);
  }

  private void apply(ClusterEvent event) {
    long nowNanos = event.timeNanos();
    int node = event.node();
    if (event instanceof ClusterEvent.Member member) {
      applyMember(nowNanos, node, member.change());
    } else if (event instanceof ClusterEvent.Lease lease) {
      convergence.onLease(node, lease.expiryNanos());
    } else if (event instanceof ClusterEvent.View view) {
      convergence.onView(node, view.change().id());
      truth.noteMaxPause(node, view.change().rules().maxPauseNanos());
      hasNewInstallation = true;
      if (!measurement.hasEnded(nowNanos)) {
        noteRecovery(nowNanos, node, view.change());
        failures.onView(nowNanos, node, view.change(), isExclusive);
      }
      if (views.install(
          nowNanos,
          node,
          view.change(),
          2 * view.change().memberCount() >= processes.countRunning())) {
        processes.assumeGenerations(views.getLatestGenerations(), disks::onAdmission);
        changes.onLatestView(nowNanos, views.getLatestGenerations());
        truth.invalidate();
      }
      views.drainRemovals(this::applyRemoval);
    } else if (event instanceof ClusterEvent.Pairs changed) {
      changed.pairs().forEach(pairs::addPair);
    } else if (event instanceof ClusterEvent.Suspension suspension) {
      convergence.onSuspension(node, suspension.hasSuspended());
    } else if (event instanceof ClusterEvent.ReusedGeneration reuse) {
      // Under the available policy, only its own disk tells another side of a node's generations.
      FinalityChecker.checkRestart(
          reuse, isExclusive || !views.hasForked() || disks.hasGenerationFallen(node), violations);
    } else if (event instanceof ClusterEvent.Drain drain) {
      drains.onStep(nowNanos, node, drain.step());
    } else if (event instanceof ClusterEvent.LateRequest late) {
      DeliveryChecker.checkDeadline(late, truth, violations);
    } else if (event instanceof ClusterEvent.FirstGap) {
      checkFirstGap(nowNanos, node);
    } else {
      applyFault(event);
    }
  }

  /** Without a move, only a fault can delay the start of a subscription. */
  private void checkFirstGap(long nowNanos, int node) {
    long startNanos = measurement.getLookBackNanos(nowNanos);
    if (truth.findLastDisturbance(nowNanos) < startNanos
        && truth.isConnected(startNanos, nowNanos)
        && truth.getSituation(nowNanos).isFaultFree()
        && failures.getStalls().stream().allMatch(stall -> stall.endNanos() < startNanos)) {
      String message =
          "a subscription on node=" + node + " began with a gap, without a fault or a move";
      violations.add(new Violation("S12", nowNanos, message, node, null));
    }
  }

  /** A recovery admits all members of its view, and ends every earlier generation. */
  private void noteRecovery(long nowNanos, int installer, Records.ViewChange view) {
    if (views.findGenerations(view.id()) != null) {
      return;
    }
    boolean isRecovery =
        views.getViewCount() > 0
            && view.added().size() == 2 * view.memberCount()
            && IntStream.range(0, view.memberCount())
                .allMatch(index -> view.added().getInt(2 * index + 1) == view.number());
    if (isRecovery) {
      failures.onRecovery(
          nowNanos,
          view.number(),
          findHiddenNodes(nowNanos, installer),
          views.getLatestGenerations());
    }
    lastViewNanos = nowNanos;
  }

  /**
   * Returns the nodes that a quorum would have evicted, as frozen or cut off, had there been one.
   */
  private BitSet findHiddenNodes(long nowNanos, int coordinator) {
    BitSet nodes = truth.findLongCutNodes(coordinator, lastViewNanos, nowNanos);
    nodes.or(truth.getSituation(nowNanos).frozen());
    truth.forEachSituation(
        lastViewNanos,
        nowNanos,
        situation -> {
          if (situation.quorum().isEmpty()) {
            nodes.or(situation.frozen());
          }
        });
    return nodes;
  }

  private void applyRemoval(ViewHistory.Removal removal) {
    falseDeaths.onRemoval(removal);
    if (processes.isStaying(removal.node())
        && processes.getGeneration(removal.node()) == removal.generation()) {
      changes.onRemoval(removal);
      overload.checkRemoval(removal);
    }
  }

  private void applyFault(ClusterEvent event) {
    if (event instanceof ClusterEvent.Lifecycle process) {

      applyProcess(event.timeNanos(), event.node(), process.event());
    } else if (event instanceof ClusterEvent.Condition condition) {
      applyCondition(event.timeNanos(), condition.condition());
    } else if (event instanceof ClusterEvent.SlowActor actor) {
      truth.noteSlowActor(event.node(), actor.isStart(), actor.isSerial());
    } else if (event instanceof ClusterEvent.Congestion) {
      truth.noteCongestion();
    } else if (event instanceof ClusterEvent.SocketsOpen) {
      changes.onSocketsOpen(event.timeNanos(), event.node());
      truth.disturb();
    } else if (event instanceof ClusterEvent.FinalStates) {
      failures.onFinalStates(
          event.timeNanos(), event.node(), processes.getGeneration(event.node()));
    } else if (event instanceof ClusterEvent.BackupsFull) {
      pairs.onBackupsFull(
          event.timeNanos(),
          ViewHistory.toKey(event.node(), processes.getGeneration(event.node())));
    } else if (event instanceof ClusterEvent.Gap) {
      endObserver(event.timeNanos(), event.node());
      processes.beginGap(event.node());
      failures.onGap(event.timeNanos(), event.node());
      truth.invalidate();
      truth.noteProcessEvent(ProcessEvent.CRASH);
    } else {
      Records.FaultMarker fault = ((ClusterEvent.Marker) event).fault();
      if (fault.faultType().equals(FaultEffect.Recover.TYPE)) {
        if (fault.isStart()
            && disks.hasLostDisks()
            && truth.getSituation(event.timeNanos()).quorum().isEmpty()) {
          failures.onRecoveryWithoutDisks(event.timeNanos());
        }
        disks.onOperator();
        truth.invalidate();
      } else if (fault.faultType().equals(FaultEffect.StoreStall.TYPE)
          || fault.faultType().equals(FaultEffect.StoreRollback.TYPE)
          || fault.faultType().equals(FaultEffect.StoreFailure.TYPE)) {
        failures.onStoreStall(event.timeNanos(), fault.isStart());
        if (fault.isStart() && !fault.faultType().equals(FaultEffect.StoreFailure.TYPE)) {
          failures.onStoreFailure(event.timeNanos(), 0, nodeCount);
        }
      }
      truth.disturb();
    }
  }

  private void applyCondition(long nowNanos, Records.Condition condition) {
    if (condition.id() != FaultRecorder.INSTANT_CONDITION_ID) {
      truth.setCondition(condition);
      return;
    }
    for (Impairment step : condition.impairments()) {
      int node = step.sources().nextSetBit(0);
      if (step.kind() == Impairment.Kind.LEAVE) {
        processes.setLeaving(node, true);
        truth.invalidate();
      } else if (step.kind() == Impairment.Kind.STORE_FAILURE) {
        failures.onStoreFailure(nowNanos, node, node + 1);
      } else {
        failures.onLostDisk(node);
        disks.onStart(
            nowNanos, node, step.kind() == Impairment.Kind.EMPTY_DISK, views.listLatestVoters());
        truth.invalidate();
      }
    }
  }

  private void applyMember(long nowNanos, int observer, Records.MemberChange change) {
    if (!processes.isRunning(observer) || !processes.isObserved(observer)) {
      return;
    }
    if (change.member() == observer
        && change.isLive()
        && change.generation() != processes.getGeneration(observer)) {
      processes.setGeneration(observer, change.generation());
      boolean isReadOnly = truth.getSituation(nowNanos).network().hasReadOnlyDisk(observer);
      disks.onGeneration(nowNanos, observer, change.generation(), isReadOnly);
      disks.onAdmission(observer);

      truth.invalidate();
    }
    tables.apply(observer, change);
    detection.onTableChange(nowNanos, observer, change.member());
    if (change.member() == observer && (change.isLive() || change.cause() == MemberCause.VIEW)) {
      processes.setDeparted(observer, !change.isLive());
      detection.onMembershipChange(nowNanos, observer, change.isLive());
    }
    falseDeaths.onMember(nowNanos, observer, change);
    if (change.status() == MemberStatus.LEFT) {
      failures.onLeft(nowNanos, change.member(), change.generation());
    }
  }

  private void applyProcess(long nowNanos, int node, ProcessEvent event) {
    if (!processes.isApplicable(node, event)) {
      return;
    }
    if (event != ProcessEvent.PAUSE && event != ProcessEvent.RESUME) {
      endObserver(nowNanos, node);
      convergence.onStart(node);
      views.onStart(node);
      truth.clearSlowActors(node);
      isShuttingDown |= event != ProcessEvent.START && measurement.hasEnded(nowNanos);
    }
    int generation =
        processes.isObserved(node)
            ? processes.getGeneration(node)
            : views.getLatestGenerations()[node];
    if (event == ProcessEvent.CRASH && generation != 0 && !isShuttingDown) {
      detection.onCrash(nowNanos, node, generation);
      changes.onCrash(nowNanos, node, generation);
    }
    if (event == ProcessEvent.START) {
      changes.onStart(nowNanos, node);
      noteReplayedStart(node);
      processes.setEarlierGeneration(node, views.getLatestGenerations()[node]);
      failures.onStart(nowNanos, node, measurement.hasStarted(nowNanos - 1));
    } else if (event != ProcessEvent.PAUSE && event != ProcessEvent.RESUME && !isShuttingDown) {
      failures.onExit(nowNanos, node, generation, event == ProcessEvent.CRASH);
      if (isDiskUnwritten(nowNanos, node)) {
        disks.onUnwrittenExit(node);
      } else if (generation != 0) {
        disks.onMemberExit(node);
      }
    }
    failures.setPaused(nowNanos, node, event == ProcessEvent.PAUSE);
    if (processes.apply(nowNanos, node, event)) {
      truth.invalidate();
    }
    truth.noteProcessEvent(event);
  }

  private void noteReplayedStart(int node) {
    if (unseenReplayedNodes.get(node)) {
      unseenReplayedNodes.clear(node);
      disks.onUnknownDisk(node);
    }
  }

  private boolean isDiskUnwritten(long nowNanos, int node) {
    long admissionNanos = disks.getUnwrittenAdmissionNanos(node);
    return admissionNanos != Limits.NEVER
        && truth.holdsThroughout(
            admissionNanos, nowNanos, situation -> situation.network().hasReadOnlyDisk(node));
  }

  /** P5 would require this cluster to have recovered by itself if its disks were intact. */
  private void checkRecoveryOfUnknownDisks(long nowNanos) {
    if (disks.hasOnlyUnknownDisks() && disks.needsOperator() && truth.isSettled(nowNanos)) {
      Situation situation = truth.getSituation(nowNanos);
      if (situation.core().isEmpty() && situation.responsive().cardinality() == nodeCount) {
        violations.addUndecidedCheck(
            "the cluster did not recover within 30 s, and the recordings do not show whether its disks were intact");
      }
    }
  }

  private void endObserver(long nowNanos, int node) {
    truth.noteMaxPause(node, 0);
    detection.onObserverEnd(nowNanos, node);
    tables.clear(node);
  }
}
