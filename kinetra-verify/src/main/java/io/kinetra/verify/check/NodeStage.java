package io.kinetra.verify.check;

import io.kinetra.api.Refusal;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.DrainStep;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.EventType;
import io.kinetra.trace.LoadSample;
import io.kinetra.trace.LocalViolation;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.OneWayStep;
import io.kinetra.trace.PairRecord;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RegistrationStep;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.RequestResult;
import io.kinetra.trace.StateChange;
import io.kinetra.trace.StoredHeader;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceWriter;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.model.Limits;
import io.kinetra.verify.report.Violation;
import io.kinetra.verify.report.Violations;
import org.jspecify.annotations.Nullable;

/**
 * The first stage, for one partition's nodes: decodes their events, runs the checks that need only
 * one node, and passes on what the later stages need.
 */
final class NodeStage {

  private final CheckContext context;
  private final Outbox outbox;
  private final Violations violations = new Violations();
  private final TrafficStatistics statistics;
  private final TraceEvent event = new TraceEvent();
  private final StoredHeader header = new StoredHeader();
  private final @Nullable NodeState[] states;
  private final long[] highestFloors;

  /** The checkers of one node; {@code host} is replaced at each start. */
  private final class NodeState {
    final FinalityChecker finality;
    ProcessLife process;
    HostChecker host;
    RestartRefusals restartRefusals = new RestartRefusals(context.getMeasurement(), statistics);
    long congestionSecond = -1;

    NodeState(int node) {
      process = context.getProcess(node);
      finality = new FinalityChecker(process, highestFloors, context, violations);
      host = new HostChecker(process, context, violations);
    }
  }

  NodeStage(CheckContext context) {
    this.context = context;
    outbox = new Outbox(context.getShardCount(), context.getManifest().nodeCount());
    statistics = new TrafficStatistics(context);
    states = new NodeState[context.getManifest().nodeCount()];
    highestFloors = new long[states.length];
  }

  void process(TraceWriter.Chunk chunk) {
    outbox.clear();
    event.wrap(chunk);
    while (event.advance()) {
      statistics.countEvent();
      if (event.getType() == EventType.FAILURE) {
        violations.addFailure(event);
      } else if (event.getNode() != NodeAddresses.NO_NODE) {
        dispatch(event.getTimeNanos(), event.getNode(), getState(event.getNode()));
      }
    }
  }

  void finish() {
    for (NodeState state : states) {
      if (state != null) {
        state.host.settleLease(Limits.NEVER);
        state.finality.confirmDeliveries();
      }
    }
  }

  Outbox getOutbox() {
    return outbox;
  }

  Violations getViolations() {
    return violations;
  }

  TrafficStatistics getStatistics() {
    return statistics;
  }

  private NodeState getState(int node) {
    NodeState state = states[node];
    if (state == null) {
      state = new NodeState(node);
      states[node] = state;
    }
    return state;
  }

  private void dispatch(long nowNanos, int node, NodeState state) {
    switch (event.getType()) {
      case DATAGRAM -> onDatagram(nowNanos, node, state);
      case HANDLED -> onHandled(nowNanos, node, state);
      case REQUEST -> onRequest(nowNanos, node, state);
      case LOOKUP -> onLookup(nowNanos, node, state);
      case ACTOR -> onActor(nowNanos, node, state);
      case MEMBER -> onMember(nowNanos, node, state);
      case VIEW ->
          outbox.add(new ClusterEvent.View(nowNanos, node, Records.ViewChange.read(event)));
      case LEASE -> onLease(nowNanos, node, state);
      case PROCESS -> onProcess(nowNanos, node, state);
      case PROBE -> outbox.addProbe(nowNanos, Records.Probe.read(event).roundTripNanos());
      case GAP -> {
        state.process.beginGap(nowNanos);
        outbox.add(new ClusterEvent.Gap(nowNanos, node));
        statistics.countGap(node);
      }
      case REPLICA -> onReplica(nowNanos, node, state);
      case STATE -> onState(nowNanos, node, state);
      case LOAD -> onLoad(nowNanos, node);
      case ONE_WAY -> onOneWay(nowNanos, node);
      case LEDGER -> onLedger(nowNanos, node);
      case NOTE -> onNote(nowNanos, node, state);
      case VIOLATION -> onViolation(nowNanos, node);
      case ROUTE -> onRoute(nowNanos, node);
      case GENERATION ->
          state.process.getGenerations().onDataGeneration(nowNanos, Records.readGeneration(event));
      case REGISTRATION -> onRegistration(nowNanos, node);
      case DRAIN -> outbox.add(new ClusterEvent.Drain(nowNanos, node, DrainStep.read(event)));
      case PAIRS -> outbox.add(new ClusterEvent.Pairs(nowNanos, node, PairRecord.readAll(event)));
      case FAULT, PHASE, CONDITION, FAILURE, TELL, CALLER, MOVE, STEP, EXCEPTION -> {}
    }
  }

  private void onProcess(long nowNanos, int node, NodeState state) {
    ProcessEvent transition = Records.readProcessEvent(event);
    switch (transition) {
      case START -> {
        state.process.end(nowNanos);
        state.host.settleLease(Limits.NEVER);
        state.process = context.startProcess(node);
        state.finality.onStart(state.process);
        state.restartRefusals = new RestartRefusals(context.getMeasurement(), statistics);
        state.host = new HostChecker(state.process, context, violations);
      }
      case CRASH -> {
        state.process.end(nowNanos);
        state.finality.onCrash();
      }
      case STOP -> {
        state.process.end(nowNanos);
        state.restartRefusals.onStop();
      }
      case PAUSE -> state.process.setResumeNanos(Limits.NEVER);
      case RESUME -> state.process.setResumeNanos(nowNanos);
    }
    outbox.add(new ClusterEvent.Lifecycle(nowNanos, node, transition));
  }

  private void onMember(long nowNanos, int node, NodeState state) {
    Records.MemberChange change = Records.MemberChange.read(event);
    if (change.member() == NodeAddresses.NO_NODE || change.generation() == 0) {
      return;
    }
    if (change.member() == node && change.isLive()) {
      state
          .process
          .getGenerations()
          .onAdmission(change.generation(), state.process.getLeaseExpiryNanos());
    }
    boolean wasLive = state.finality.isLive(change.member(), change.generation());
    state.finality.onMember(nowNanos, change, outbox);
    if (!wasLive || !change.isLive()) {
      outbox.add(new ClusterEvent.Member(nowNanos, node, change));
    }
  }

  private void onLease(long nowNanos, int node, NodeState state) {
    long expiryNanos = Records.Lease.read(event).expiryNanos();
    state.host.settleLease(nowNanos);
    state.process.extendLease(nowNanos, expiryNanos);
    outbox.add(new ClusterEvent.Lease(nowNanos, node, expiryNanos));
  }

  private void onActor(long nowNanos, int node, NodeState state) {
    Records.ActorChange change = Records.ActorChange.read(event);
    boolean hadSuspended = state.host.hasSuspended();
    Activation activation = state.host.onActor(nowNanos, change);
    if (activation != null) {
      outbox.add(
          activation.nameId,
          new NameEvent.Transition(
              nowNanos,
              node,
              activation,
              change.event(),
              change.generation(),
              change.stopReason()));
    }
    boolean isStart = change.event() == ActorEvent.STARTED;
    if (isStart) {
      addHosting(nowNanos, node, change);
    }
    if (activation != null
        && (isStart || state.host.findActivation(change.fencingToken()) == null)
        && change.kindName().startsWith(WorkloadNames.SLOW_KIND_PREFIX)) {
      boolean isSerial = change.kindName().equals(WorkloadNames.SLOW_SERIAL_KIND_NAME);
      outbox.add(new ClusterEvent.SlowActor(nowNanos, node, isStart, isSerial));
    }
    if (hadSuspended != state.host.hasSuspended()) {
      outbox.add(new ClusterEvent.Suspension(nowNanos, node, !hadSuspended));
    }
  }

  private void addHosting(long nowNanos, int node, Records.ActorChange start) {
    String text = start.name().text();
    long nameId = text == null ? start.name().id() : WorkloadNames.parseInputActor(text);
    if (text == null
        ? context.getManifest().checks().isReplicated()
        : nameId != WorkloadNames.NO_ID) {
      outbox.add(
          nameId,
          new NameEvent.Hosting(nowNanos, node, nameId, start.generation(), start.fencingToken()));
    }
  }

  private void onState(long nowNanos, int node, NodeState state) {
    StateChange change = StateChange.read(event);
    Activation activation = state.host.findActivation(change.fencingToken());
    if (activation != null && change.step() == StateChange.Step.INHERITED) {
      activation.inheritedCount = change.version();
    } else if (activation != null) {
      outbox.add(activation.nameId, new NameEvent.Checkpoint(nowNanos, node, activation, change));
    }
  }

  private void onReplica(long nowNanos, int node, NodeState state) {
    ReplicaStep step = ReplicaStep.read(event);
    DormantRestores restores = state.process.getDormantRestores();
    NameEvent.Replica nameEvent = new NameEvent.Replica(nowNanos, node, step);
    switch (step.kind()) {
      case STOPPING -> {
        Activation activation = state.host.findActivation(step.fencingToken());
        if (activation != null) {
          activation.finalVersion = step.version();
        }
      }
      case RESTORED -> restores.addRestore(nowNanos, step.version());
      case DOUBTED -> restores.removeLatestRestore(step.version());
      case STARTED, REFUSED -> {
        restores.removeLatestRestore(step.version());
        outbox.add(step.nameId(), nameEvent);
      }
      case ACCEPTED, RECEIVED, UNCOPIED -> outbox.add(step.nameId(), nameEvent);
    }
  }

  private void onLoad(long nowNanos, int node) {
    LoadSample sample = LoadSample.read(event);
    long failedCount = statistics.addSample(node, sample);
    if (sample.getCount(LoadSample.getCounterName(Refusal.STATE_LOST)) > 0) {
      outbox.add(node, new NameEvent.UntracedLosses(nowNanos, node));
    }
    if (failedCount > 0) {
      long startNanos = context.getMeasurement().getSecondNanos(sample.second());
      outbox.add(
          node,
          new NameEvent.UntracedFailures(
              nowNanos, node, startNanos, failedCount, sample.getCount(LoadSample.UNKNOWN)));
    }
  }

  private void onOneWay(long nowNanos, int node) {
    OneWayStep step = OneWayStep.read(event);
    OneWayStep.Dropped dropped = step.detail() instanceof OneWayStep.Dropped drop ? drop : null;
    if (dropped == null || !dropped.isCounted()) {
      if (context.getAssumedNodes().isEmpty()) {
        outbox.add(step.target().id(), new NameEvent.OneWay(nowNanos, node, step));
        return;
      }
      statistics.getLedger().addStep(nowNanos, node, step);
    }
    if (dropped != null) {
      outbox.add(step.target().id(), new NameEvent.CountedDrop(nowNanos, node, step));
    }
  }

  private void onRegistration(long nowNanos, int node) {
    if (context.getLimits().clockErrorNanos() > 0) {
      RegistrationStep step = RegistrationStep.read(event);
      outbox.add(step.name().id(), new NameEvent.Registration(nowNanos, node, step));
    }
  }

  private void onRoute(long nowNanos, int node) {
    Records.Route route = Records.Route.read(event);
    outbox.add(
        route.name().id(), new NameEvent.Route(nowNanos, node, route.name().id(), route.host()));
  }

  private void onLedger(long nowNanos, int node) {
    LoadSample sample = LoadSample.read(event);
    statistics.getLedger().addSample(nowNanos, node, sample.second(), sample.counters());
  }

  private void onNote(long nowNanos, int node, NodeState state) {
    String note = Records.readNote(event);
    if (note.equals(Records.SOCKETS_OPEN_NOTE)) {
      outbox.add(new ClusterEvent.SocketsOpen(nowNanos, node));
    } else if (note.equals(Records.FINAL_STATES_NOTE)) {
      outbox.add(new ClusterEvent.FinalStates(nowNanos, node));
    } else if (note.equals(Records.BACKUPS_FULL_NOTE)) {
      outbox.add(new ClusterEvent.BackupsFull(nowNanos, node));
    } else if (note.equals(Records.FIRST_GAP_NOTE)) {
      outbox.add(new ClusterEvent.FirstGap(nowNanos, node));
    } else if (note.equals(Records.UNFLUSHED_NOTE)) {
      state.process.beginUnflushed(nowNanos);
    } else if (note.equals(Records.UNRECORDED_ACTIVATIONS_NOTE)) {
      violations.addUndecidedCheck(
          "the recorded activations of node=" + node + " do not cover the period");
    }
  }

  private void onViolation(long nowNanos, int node) {
    LocalViolation found = LocalViolation.read(event);
    violations.add(
        new Violation(
            found.invariant(),
            nowNanos,
            found.message(),
            node,
            found.nameId() == WorkloadNames.NO_ID ? null : WorkloadNames.format(found.nameId())));
  }

  private void onHandled(long nowNanos, int node, NodeState state) {
    Records.Handled handled = Records.Handled.read(event);
    Activation activation = state.host.onHandled(nowNanos, handled);
    statistics.countHandled(nowNanos);
    outbox
        .getDeliveries(handled.sender())
        .addHandled(
            nowNanos,
            node,
            handled,
            activation == null ? DeliveryLog.UNKNOWN_NAME : activation.nameId);
  }

  private void onRequest(long nowNanos, int node, NodeState state) {
    Records.Request request = Records.Request.read(event);
    statistics.countRequest(nowNanos, request);
    state.restartRefusals.onRequest(request);
    outbox.getDeliveries(node).addEnd(nowNanos, node, request);
    if (request.result() == RequestResult.OK) {
      outbox.addReply(nowNanos, node, request.nameId(), request.host());
    }
    long elapsedNanos = nowNanos - request.startNanos();
    if (request.isOneWay()
        || (request.result() == RequestResult.OK
            && elapsedNanos < Records.Request.SLOW_REPLY_NANOS)) {
      return;
    }
    outbox.add(
        request.nameId(),
        new NameEvent.Call(
            nowNanos,
            node,
            request.nameId(),
            request.startNanos(),
            request.result(),
            request.refusal(),
            /* isLookup= */ false,
            state.process.isLeasedAtBoth(request.startNanos(), nowNanos),
            request.primary(),
            request.backups()));
    long slackNanos = context.getLimits().timerSlackNanos();
    if (state.process.hasRunFor(
        slackNanos, request.startNanos() + Limits.REQUEST_TIMEOUT_NANOS, nowNanos)) {
      outbox.add(new ClusterEvent.LateRequest(nowNanos, node, request));
    }
  }

  private void onLookup(long nowNanos, int node, NodeState state) {
    Records.Lookup lookup = Records.Lookup.read(event);
    statistics.countLookup(lookup);
    if (lookup.result() == RequestResult.OK || lookup.refusal() == Refusal.NOT_FOUND) {
      LookupChecker.checkCallerKnowledge(nowNanos, node, lookup, state.finality, violations);
      outbox.add(lookup.nameId(), new NameEvent.Answer(nowNanos, node, lookup));
    } else {
      outbox.add(
          lookup.nameId(),
          new NameEvent.Call(
              nowNanos,
              node,
              lookup.nameId(),
              lookup.startNanos(),
              lookup.result(),
              lookup.refusal(),
              /* isLookup= */ true,
              state.process.isLeasedAtBoth(lookup.startNanos(), nowNanos),
              lookup.primary(),
              lookup.backups()));
    }
  }

  private void onDatagram(long nowNanos, int node, NodeState state) {
    Records.Datagram datagram = Records.Datagram.read(event);
    switch (datagram.event()) {
      case SENT -> statistics.countSent(nowNanos, node, datagram.channel(), datagram.size());
      case DELIVERED -> {
        state.finality.confirmDelivery(datagram.channel());
        if (datagram.tryReadHeader(header)) {
          state.finality.onDelivered(nowNanos, datagram, header);
        }
      }
      case DROPPED -> onDropped(nowNanos, node, state, datagram);
      case REJECTED -> state.finality.onRejected(datagram);
    }
  }

  private void onDropped(long nowNanos, int node, NodeState state, Records.Datagram datagram) {
    Enum<?> reason = datagram.getReason();
    if (datagram.channel() == Channel.DATA
        && (reason == DropReason.QUEUE_FULL || reason == DropReason.RECEIVE_BUFFER_FULL)) {
      statistics.countDropped(nowNanos, datagram);
    }
    if (reason == DropReason.QUEUE_FULL && nowNanos / Limits.SECOND != state.congestionSecond) {
      state.congestionSecond = nowNanos / Limits.SECOND;
      outbox.add(new ClusterEvent.Congestion(nowNanos, node));
    }
  }
}
