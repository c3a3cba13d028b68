package io.kinetra.workload;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Owner;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.trace.DeliveryParts;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.Sequences;
import io.kinetra.trace.StateChange;
import io.kinetra.trace.WorkloadNames;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Verifies and counts its messages, and releases its name when the name's lifetime has ended. */
final class SessionActor implements Actor<WorkloadMessage, SessionReply> {
  private final Sessions sessions;
  private long nameId = WorkloadNames.NO_ID;
  private long fencingToken;
  private long counter;
  private @Nullable CheckpointWriter checkpoints;
  private @Nullable MatchRole role;

  /** The messages that earlier activations handled before they migrated. */
  private long inheritedCount;

  /** The id of the state that this actor has restored, or of the last one that it has saved. */
  private long stateId;

  private @Nullable ActorContext<WorkloadMessage, SessionReply> ownContext;

  SessionActor(Sessions sessions) {
    this.sessions = sessions;
  }

  @Override
  public void onStart(ActorContext<WorkloadMessage, SessionReply> context, StartReason reason) {
    ownContext = context;
    long restoredNameId = nameId;
    nameId = WorkloadNames.parse(context.getSelf().getName());
    role = role == null ? createRole() : role;
    fencingToken = context.getFencingToken();
    NodeTrace trace = sessions.getInstruments().trace();
    if (reason == StartReason.MIGRATED) {
      long nowNanos = context.getNanoTime();
      trace.recordState(
          nowNanos, StateChange.Step.INHERITED, fencingToken, inheritedCount, nowNanos);
      sessions.getLedger().countInherited(stateId, computeStateDigest());
      if (restoredNameId != nameId) {
        report(nowNanos, "S6", "migrated with the state of nameId=" + restoredNameId);
      }
    }
    if (reason != StartReason.MIGRATED) {
      sessions.getMeter().countNewActor(context.getNanoTime());
    }
    if (role != null) {
      role.start(context);
    }
    if (sessions.isDurable(nameId)) {
      checkpoints = new CheckpointWriter(context, trace);
      checkpoints.restore();
    }
    sessions.scheduleRelease(context, nameId);
  }

  /** Starts as part of a {@link ReplicatedSession}, which keeps the state. */
  void startRestored(ActorContext<WorkloadMessage, SessionReply> context, long tickCount) {
    nameId = WorkloadNames.parse(context.getSelf().getName());
    role = createRole();
    if (role != null) {
      role.skipTicks(tickCount);
    }
    onStart(context, StartReason.ON_DEMAND);
  }

  @Override
  public void onMessage(
      ActorContext<WorkloadMessage, SessionReply> context,
      WorkloadMessage message,
      Reply<SessionReply> reply) {
    long nowNanos = context.getNanoTime();
    verify(nowNanos, message, context.getFencingToken());
    sessions.getMeter().countMessage(nowNanos, message.sender());
    sessions.getLedger().countHandled(context, nowNanos, message);
    if (message instanceof TickMessage tick) {
      sessions.countHandled(nowNanos);
      Objects.requireNonNull(role).handle(context, tick);
    } else {
      handleRequest(context, (SessionMessage) message, reply);
    }
  }

  private void handleRequest(
      ActorContext<WorkloadMessage, SessionReply> context,
      SessionMessage message,
      Reply<SessionReply> reply) {
    long nowNanos = context.getNanoTime();
    verifyOrder(nowNanos, message);
    counter++;
    if (message.isTraced()) {
      sessions
          .getInstruments()
          .trace()
          .recordHandled(nowNanos, message.sender(), message.sequence(), fencingToken, counter);
    } else {
      sessions.countHandled(nowNanos);
    }
    if (checkpoints != null) {
      checkpoints.save();
    }
    for (int i = 0; i < message.fanOut(); i++) {
      sessions.sendOneWay(context);
    }
    reply.send(
        new SessionReply(
            counter, SessionReply.computeDigest(message.sequence(), nameId, fencingToken)));
  }

  @Override
  public void onStop(
      ActorContext<WorkloadMessage, SessionReply> context,
      StopReason reason,
      @Nullable Owner winner) {
    if (reason == StopReason.MIGRATED) {
      sessions.getLedger().countHandedOver(stateId, computeStateDigest());
    }
  }

  @Override
  public byte[] saveState() {
    if (ownContext != null) {
      stateId = sessions.getLedger().createStateId(ownContext.getNanoTime());
    }
    WireWriter writer =
        new WireWriter(4 * Long.BYTES)
            .writeLong(nameId)
            .writeLong(inheritedCount + counter)
            .writeLong(stateId);
    if (role != null) {
      role.save(writer);
    }
    return writer.toByteArray();
  }

  @Override
  public void restoreState(byte[] state) {
    WireReader reader = new WireReader().wrap(state);
    nameId = reader.readLong();
    inheritedCount = reader.readLong();
    stateId = reader.readLong();
    role = createRole();
    if (role != null) {
      role.restore(reader);
    }
  }

  private long computeStateDigest() {
    return SeededRandom.mix(nameId) + inheritedCount + counter;
  }

  private @Nullable MatchRole createRole() {
    Matches matches = sessions.getMatches();
    return matches == null ? null : matches.createRole(nameId);
  }

  private void verify(long nowNanos, WorkloadMessage message, long presentToken) {
    if (message.nameId() != nameId) {
      report(nowNanos, DeliveryParts.CONTENT, "received a message for nameId=" + message.nameId());
    }
    if (!sessions.isIntact(message)) {
      report(
          nowNanos,
          DeliveryParts.CONTENT,
          "received a damaged message from node=" + message.sender());
    }
    if (presentToken != fencingToken || presentToken <= 0) {
      report(
          nowNanos,
          "S1",
          "started with fencing_token=" + fencingToken + " and has " + presentToken);
    }
  }

  private void verifyOrder(long nowNanos, SessionMessage message) {
    Instruments instruments = sessions.getInstruments();
    if (!message.isTraced() || !instruments.isTraceCheckedWhole()) {
      // The processes of one node are separate senders.
      long sender =
          Sequences.getFirst(Sequences.getStartIndex(message.sequence())) + message.sender();
      instruments.checks().checkOrder(nowNanos, nameId, fencingToken, sender, message.sequence());
    }
  }

  private void report(long nowNanos, String invariant, String problem) {
    sessions.getInstruments().checks().report(nowNanos, invariant, nameId, problem);
  }
}
