package io.kinetra.trace;

import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.ShardTable;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.CompositeEventSink;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.event.ViewRules;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes the events of one loop of one process to a stream. All times that it takes are on the
 * node's clock. The workload reports requests here too, on the data loop's instance.
 */
public final class NodeTrace implements EventSink {
  private static final int MAX_NOTE_LENGTH = 1_000;

  private final TraceWriter writer;
  private final int node;
  private final Channel channel;
  private final NodeAddresses addresses;
  private final LongUnaryOperator toRunTime;
  private NameSample sample = NameSample.ALL;
  private EventSink listener = EventSink.NONE;
  private final RecentViews recentViews = new RecentViews();
  private ShardTable shards = ShardTable.EMPTY;

  /**
   * Creates the adapter.
   *
   * @param toRunTime converts a reading of this process's clock to run time
   */
  public NodeTrace(
      TraceWriter writer,
      int node,
      Channel channel,
      NodeAddresses addresses,
      LongUnaryOperator toRunTime) {
    this.writer = writer;
    this.node = node;
    this.channel = channel;
    this.addresses = addresses;
    this.toRunTime = toRunTime;
  }

  /**
   * Passes the actor events, the moves, the load and the dead letters of this loop to {@code added}
   * too.
   */
  public void addListener(EventSink added) {
    listener = CompositeEventSink.of(List.of(listener, added));
  }

  /** Leaves out the route changes of the names outside {@code newSample}. */
  public void setSample(NameSample newSample) {
    sample = newSample;
  }

  /** Returns the sink for the node's views, which give the paths of one-way messages. */
  public RecentViews getRecentViews() {
    return recentViews;
  }

  public int getNode() {
    return node;
  }

  /**
   * Records a handler invocation.
   *
   * @param sequence the sender's number for the message; see {@link Sequences}
   * @param counter the number of messages that the activation has handled, this one included
   */
  public void recordHandled(
      long nowNanos, int sender, long sequence, long fencingToken, long counter) {
    WireWriter body = begin(EventType.HANDLED, nowNanos);
    body.writeVarLong(sender).writeVarLong(sequence).writeLong(fencingToken).writeVarLong(counter);
    writer.commit();
  }

  /**
   * Records the end of a request.
   *
   * @param scheduledNanos when the open-loop schedule had it due
   * @param startNanos when it was passed to {@code ask}
   * @param counter the counter in the reply; ignored unless {@code outcome} is {@code Ok}
   */
  public void recordRequest(
      long nowNanos,
      long sequence,
      long nameId,
      long scheduledNanos,
      long startNanos,
      Outcome<?> outcome,
      long counter) {
    WireWriter body = beginRequest(nowNanos, sequence, nameId, scheduledNanos, startNanos);
    if (outcome instanceof Outcome.Ok<?> ok) {
      body.writeByte(RequestResult.OK.ordinal()).writeVarLong(addresses.findIndex(ok.host()) + 1L);
      body.writeLong(ok.fencingToken()).writeVarLong(counter);
      if (writer.getLastNanos() - toRunTime.applyAsLong(startNanos)
          >= Records.Request.SLOW_REPLY_NANOS) {
        writeReplicas(body, nameId);
      }
    } else {
      writeFailure(body, nameId, outcome);
    }
    writer.commit();
  }

  /** Records a one-way message with the result of {@code tell}. It consumes a sequence too. */
  public void recordTell(long nowNanos, long sequence, long nameId, boolean isAccepted) {
    WireWriter body = beginRequest(nowNanos, sequence, nameId, nowNanos, nowNanos);
    body.writeByte(RequestResult.SENT.ordinal()).writeBoolean(isAccepted);
    writer.commit();
  }

  /** Records the end of a lookup, which consumes no sequence. */
  public void recordLookup(long nowNanos, long nameId, long startNanos, Outcome<Owner> outcome) {
    WireWriter body = begin(EventType.LOOKUP, nowNanos);
    body.writeVarLong(nameId + 1);
    body.writeSignedVarLong(writer.getLastNanos() - toRunTime.applyAsLong(startNanos));
    if (outcome instanceof Outcome.Ok<Owner> ok) {
      Owner owner = ok.value();
      body.writeByte(RequestResult.OK.ordinal());
      body.writeVarLong(addresses.findIndex(owner.host()) + 1L).writeLong(owner.fencingToken());
      body.writeVarLong(owner.generation()).writeVarLong(owner.refutation());
    } else {
      writeFailure(body, nameId, outcome);
    }
    writer.commit();
  }

  /** Records the end of a step that began at {@code startNanos}. */
  public void recordState(
      long nowNanos, StateChange.Step step, long fencingToken, long version, long startNanos) {
    WireWriter body = begin(EventType.STATE, nowNanos).writeByte(step.ordinal());
    body.writeLong(fencingToken).writeVarLong(version);
    body.writeSignedVarLong(writer.getLastNanos() - toRunTime.applyAsLong(startNanos));
    writer.commit();
  }

  public void recordFirstGap(long nowNanos) {
    begin(EventType.NOTE, nowNanos).writeString(Records.FIRST_GAP_NOTE);
    writer.commit();
  }

  @Override
  public void onBackupsFull(long nowNanos) {
    begin(EventType.NOTE, nowNanos).writeString(Records.BACKUPS_FULL_NOTE);
    writer.commit();
  }

  @Override
  public void onCopyRefusal(long nowNanos, ActorKey key) {
    long nameId = WorkloadNames.parse(key.getName());
    nameId = nameId == WorkloadNames.NO_ID ? WorkloadNames.parseInputActor(key.getName()) : nameId;
    if (nameId != WorkloadNames.NO_ID) {
      recordReplicaStep(
          nowNanos,
          new ReplicaStep(ReplicaStep.Kind.UNCOPIED, nameId, 0, ReplicaStep.Version.INITIAL));
    }
  }

  /** Records {@code step} at the time of the previous event. */
  public void recordReplicaStep(ReplicaStep step) {
    step.write(writer.begin(EventType.REPLICA, writer.getLastNanos(), node));
    writer.commit();
  }

  public void recordReplicaStep(long nowNanos, ReplicaStep step) {
    step.write(begin(EventType.REPLICA, nowNanos));
    writer.commit();
  }

  /** Records that this node has accepted a one-way message; see {@link OneWayStep}. */
  public void recordOneWayAccepted(long nowNanos, ActorKey target, long id) {
    writeShard(
        beginOneWay(nowNanos, target, node, id).writeByte(OneWayStep.ACCEPTED_CODE),
        nowNanos,
        target);
    writer.commit();
  }

  /** Writes an {@link OneWayStep.Accepted}. */
  private void writeShard(WireWriter body, long nowNanos, ActorKey target) {
    View view = recentViews.getLatest();
    body.writeVarLong(view.getNumber());
    if (view.getMemberCount() == 0) {
      writeAddress(body, NodeAddress.NONE);
    } else {
      shards = shards.advanceTo(view);
      int shard = ShardTable.getShard(target);
      IntList slots = IntArrayList.of(shards.getPrimary(shard));
      for (int rank = 0; rank < ShardTable.BACKUP_COUNT; rank++) {
        slots.add(shards.findBackup(shard, rank));
      }
      recentViews.addFormerPrimaries(nowNanos, shards, shard, slots);
      for (int index = 0; index < slots.size(); index++) {
        int slot = slots.getInt(index);
        if (slot >= 0 && slots.indexOf(slot) == index) {
          writeAddress(body, view.getAddress(slot));
        }
      }
    }
  }

  public void recordOneWayHandled(
      long nowNanos, ActorKey target, int sender, long id, long fencingToken) {
    beginOneWay(nowNanos, target, sender, id)
        .writeByte(OneWayStep.HANDLED_CODE)
        .writeLong(fencingToken);
    writer.commit();
  }

  /** Records a dead letter; {@code isCounted} says that its message is untraced. */
  public void recordOneWayDropped(
      long nowNanos, int sender, long id, DeadLetter letter, boolean isCounted) {
    WireWriter body = beginOneWay(nowNanos, letter.key(), sender, id);
    body.writeByte(isCounted ? OneWayStep.COUNTED_DROP_CODE : OneWayStep.DROPPED_CODE);
    body.writeByte(letter.reason().ordinal()).writeString(letter.detail());
    writeShard(body, nowNanos, letter.key());
    writer.commit();
  }

  /** Records a sample; {@code type} is {@code LOAD} or {@code LEDGER}. */
  public void recordSample(EventType type, long nowNanos, LoadSample sample) {
    sample.write(begin(type, nowNanos));
    writer.commit();
  }

  public void recordViolation(long nowNanos, LocalViolation violation) {
    violation.write(begin(EventType.VIOLATION, nowNanos));
    writer.commit();
  }

  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    WireWriter body = begin(EventType.MEMBER, nowNanos);
    writeAddress(body, member).writeVarLong(generation).writeVarLong(refutation);
    writeAddress(body.writeByte(status.ordinal()).writeByte(cause.ordinal()), reporter);
    writer.commit();
  }

  @Override
  public void onView(long nowNanos, View previous, View view) {
    onView(nowNanos, previous, view, ViewOrigin.UNKNOWN);
  }

  @Override
  public void onView(long nowNanos, View previous, View view, ViewOrigin origin) {
    IntArrayList addedSlots = listDifferentSlots(previous, view);
    recordView(
        nowNanos,
        new Records.ViewChange(
            view.getId(),
            view.getNumber(),
            view.getMemberCount(),
            previous.getMemberCount() == 0,
            previous.getId(),
            listMembers(view, addedSlots),
            listMembers(previous, listDifferentSlots(view, previous)),
            addedSlots,
            origin,
            /* wasInstalled= */ false,
            ViewRules.of(view)));
    recordPairs(nowNanos, PairRecord.listChanges(previous, view, addresses));
  }

  /** Records the changed pairs of an installed view, if there are any. */
  public void recordPairs(long nowNanos, List<PairRecord> pairs) {
    if (!pairs.isEmpty()) {
      WireWriter body = begin(EventType.PAIRS, nowNanos);
      pairs.forEach(pair -> pair.write(body));
      writer.commit();
    }
  }

  /** Records an installed view. */
  public void recordView(long nowNanos, Records.ViewChange view) {
    WireWriter body = begin(EventType.VIEW, nowNanos);
    body.writeLong(view.id()).writeVarLong(view.number()).writeVarLong(view.memberCount());
    body.writeBoolean(view.isFirst()).writeLong(view.previousId());
    for (IntArrayList members : List.of(view.added(), view.removed())) {
      for (int i = 0; i < members.size(); i += 2) {
        body.writeVarLong(members.getInt(i + 1)).writeVarLong(members.getInt(i) + 1L);
      }
      body.writeByte(0);
    }
    for (int i = 0; i < view.addedSlots().size(); i++) {
      body.writeVarLong(view.addedSlots().getInt(i));
    }
    view.rules().write(view.origin().write(body).writeBoolean(view.wasInstalled()));
    writer.commit();
  }

  @Override
  public void onGeneration(long nowNanos, int generation) {
    begin(EventType.GENERATION, nowNanos).writeVarLong(generation);
    writer.commit();
  }

  @Override
  public void onDrainStart(long nowNanos, boolean isForced) {
    recordDrain(
        nowNanos,
        new DrainStep(isForced ? DrainStep.Kind.FORCED : DrainStep.Kind.COMMANDED, 0, ""));
  }

  @Override
  public void onDrainFailure(long nowNanos, int movableCount, String description) {
    recordDrain(nowNanos, new DrainStep(DrainStep.Kind.FAILED, movableCount, description));
  }

  private void recordDrain(long nowNanos, DrainStep step) {
    step.write(begin(EventType.DRAIN, nowNanos));
    writer.commit();
  }

  @Override
  public void onRegistration(
      long nowNanos, ActorKey key, long fencingToken, RegistrationEvent event) {
    writeName(begin(EventType.REGISTRATION, nowNanos), key)
        .writeLong(fencingToken)
        .writeByte(event.ordinal());
    writer.commit();
  }

  @Override
  public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
    WireWriter body = begin(EventType.LEASE, nowNanos).writeVarLong(viewNumber);
    body.writeSignedVarLong(toRunTime.applyAsLong(expiryNanos) - writer.getLastNanos());
    writer.commit();
  }

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    WireWriter body = begin(EventType.ACTOR, nowNanos);
    writeName(body, key).writeLong(fencingToken).writeVarLong(generation);
    body.writeByte(event.ordinal()).writeByte(stopReason == null ? 0 : stopReason.ordinal() + 1);
    if (!kindName.equals(WorkloadNames.KIND_NAME)) {
      body.writeString(kindName);
    }
    writer.commit();
    listener.onActor(nowNanos, kindName, key, fencingToken, generation, event, stopReason);
  }

  /** Records that the events of an activation begin here, although it started earlier. */
  public void recordRunningActor(
      long nowNanos, String kindName, ActorKey key, long fencingToken, int generation) {
    WireWriter body =
        writeName(begin(EventType.ACTOR, nowNanos), key)
            .writeLong(fencingToken)
            .writeVarLong(generation);
    body.writeByte(ActorEvent.STARTED.ordinal())
        .writeByte(0)
        .writeString(kindName)
        .writeBoolean(true);
    writer.commit();
  }

  @Override
  public void onMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      Member target,
      MoveCause cause,
      long pauseNanos) {
    listener.onMove(nowNanos, kindName, key, fencingToken, target, cause, pauseNanos);
    recordMove(
        nowNanos,
        new ActorName(kindName, key.getName()),
        fencingToken,
        target.address(),
        cause,
        pauseNanos);
  }

  /** Records a completed move. */
  public void recordMove(
      long nowNanos,
      ActorName actor,
      long fencingToken,
      NodeAddress target,
      MoveCause cause,
      long pauseNanos) {
    writeMove(
        nowNanos,
        new ActorMove(actor, fencingToken, addresses.findIndex(target), cause, pauseNanos, ""));
  }

  @Override
  public void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long fencingToken, String reason) {
    writeMove(
        nowNanos,
        new ActorMove(
            new ActorName(kindName, key.getName()),
            fencingToken,
            NodeAddresses.NO_NODE,
            null,
            0,
            reason));
  }

  @Override
  public void onLoad(long nowNanos, long handlerNanos, long handledCount) {
    listener.onLoad(nowNanos, handlerNanos, handledCount);
  }

  @Override
  public void onDeadLetter(long nowNanos, DeadLetter letter) {
    listener.onDeadLetter(nowNanos, letter);
  }

  @Override
  public void onRoute(long nowNanos, ActorKey key, NodeAddress host) {
    if (sample.contains(key)) {
      writeAddress(writeName(begin(EventType.ROUTE, nowNanos), key), host);
      writer.commit();
    }
  }

  @Override
  public void onProbe(long nowNanos, NodeAddress member, long roundTripNanos) {
    writeAddress(begin(EventType.PROBE, nowNanos), member).writeVarLong(roundTripNanos);
    writer.commit();
  }

  @Override
  public void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
    // An exception's message can differ between JDKs, so only its class enters the trace.
    String text = subject + " threw " + failure.getClass().getName();
    writer.recordNote(
        toRunTime.applyAsLong(nowNanos),
        node,
        text.substring(0, Math.min(text.length(), MAX_NOTE_LENGTH)));
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    boolean hasReachedLoop =
        reason != RejectReason.UNAUTHENTICATED && reason != RejectReason.REPLAYED;
    if (!hasReachedLoop || !writer.tryRejectDelivery(node, reason)) {
      int from = addresses.findIndex(source);
      writer.recordRejected(
          toRunTime.applyAsLong(nowNanos), reason, channel, from, node, new byte[0], 0, 0);
    }
  }

  private void writeMove(long nowNanos, ActorMove move) {
    move.write(begin(EventType.MOVE, nowNanos));
    writer.commit();
  }

  private WireWriter begin(EventType type, long nowNanos) {
    return writer.begin(type, toRunTime.applyAsLong(nowNanos), node);
  }

  private WireWriter beginOneWay(long nowNanos, ActorKey target, int sender, long id) {
    return writeName(begin(EventType.ONE_WAY, nowNanos), target).writeVarLong(sender).writeLong(id);
  }

  private WireWriter beginRequest(
      long nowNanos, long sequence, long nameId, long scheduledNanos, long startNanos) {
    WireWriter body = begin(EventType.REQUEST, nowNanos).writeVarLong(sequence);
    body.writeVarLong(nameId + 1);
    body.writeSignedVarLong(writer.getLastNanos() - toRunTime.applyAsLong(startNanos));
    return body.writeSignedVarLong(startNanos - scheduledNanos);
  }

  private void writeFailure(WireWriter body, long nameId, Outcome<?> outcome) {
    if (outcome instanceof Outcome.Refused<?> refused) {
      body.writeByte(RequestResult.REFUSED.ordinal()).writeByte(refused.reason().ordinal());
    } else {
      body.writeByte(RequestResult.UNKNOWN.ordinal());
    }
    writeReplicas(body, nameId);
  }

  /** Writes the name's primary and backups in this node's view. */
  private void writeReplicas(WireWriter body, long nameId) {
    View view = recentViews.getLatest();
    if (view.getMemberCount() > 0) {
      ActorKey key = ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(nameId));
      shards = shards.advanceTo(view);
      int shard = ShardTable.getShard(key);
      int slot = shards.getPrimary(shard);
      writeAddress(body, slot < 0 ? NodeAddress.NONE : view.getAddress(slot));
      for (int rank = 0; slot >= 0 && rank < ShardTable.BACKUP_COUNT; rank++) {
        int backupSlot = shards.findBackup(shard, rank);
        if (backupSlot >= 0) {
          writeAddress(body, view.getAddress(backupSlot));
        }
      }
    }
  }

  private WireWriter writeAddress(WireWriter body, NodeAddress address) {
    return body.writeVarLong(addresses.findIndex(address) + 1L);
  }

  /** Writes a workload name as its id plus 1, and any other as 0, the key's hash and the text. */
  private static WireWriter writeName(WireWriter body, ActorKey key) {
    String name = key.getName();
    long nameId =
        key.getKindId() == ActorKey.computeKindId(WorkloadNames.KIND_NAME)
            ? WorkloadNames.parse(name)
            : WorkloadNames.NO_ID;
    body.writeVarLong(nameId + 1);
    return nameId == WorkloadNames.NO_ID ? body.writeLong(key.getHash()).writeString(name) : body;
  }

  /** Returns the slot of each member that only {@code included} has. */
  private static IntArrayList listDifferentSlots(View excluded, View included) {
    IntArrayList slots = new IntArrayList();
    for (int slot = 0; slot < included.getSlotCount(); slot++) {
      int generation = included.getGeneration(slot);
      if (generation != 0
          && (generation != excluded.getGeneration(slot)
              || !included.getAddress(slot).equals(excluded.getAddress(slot)))) {
        slots.add(slot);
      }
    }
    return slots;
  }

  /** Returns the node and the generation in each of {@code slots}, in turn. */
  private IntArrayList listMembers(View view, IntArrayList slots) {
    IntArrayList members = new IntArrayList(2 * slots.size());
    for (int i = 0; i < slots.size(); i++) {
      members.add(addresses.findIndex(view.getAddress(slots.getInt(i))));
      members.add(view.getGeneration(slots.getInt(i)));
    }
    return members;
  }
}
