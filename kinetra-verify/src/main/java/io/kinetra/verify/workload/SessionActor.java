package io.kinetra.verify.workload;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.verify.trace.StateChange;
import io.kinetra.verify.trace.WorkloadNames;

/** Counts its messages, and releases its name when the name's lifetime has ended. */
final class SessionActor implements Actor<SessionMessage, SessionReply> {
  private final Sessions sessions;
  private long nameId = WorkloadNames.NO_ID;
  private long counter;

  /** The messages that earlier activations handled before they migrated. */
  private long inheritedCount;

  SessionActor(Sessions sessions) {
    this.sessions = sessions;
  }

  @Override
  public void onStart(ActorContext<SessionMessage, SessionReply> context, StartReason reason) {
    long restoredNameId = nameId;
    nameId = WorkloadNames.parse(context.getSelf().getName());
    if (reason == StartReason.MIGRATED && restoredNameId != nameId) {
      throw new IllegalStateException(
          "nameId=" + nameId + " migrated with the state of nameId=" + restoredNameId);
    }
    if (reason == StartReason.MIGRATED) {
      long nowNanos = context.getNanoTime();
      sessions
          .getTrace()
          .recordState(
              nowNanos,
              StateChange.Step.INHERITED,
              context.getFencingToken(),
              inheritedCount,
              nowNanos);
    }
    sessions.scheduleRelease(context, nameId);
  }

  @Override
  public void onMessage(
      ActorContext<SessionMessage, SessionReply> context,
      SessionMessage message,
      Reply<SessionReply> reply) {
    if (message.nameId() != nameId) {
      throw new IllegalStateException(
          "a message for nameId=" + message.nameId() + " reached nameId=" + nameId);
    }
    counter++;
    sessions
        .getTrace()
        .recordHandled(
            context.getNanoTime(),
            message.sender(),
            message.sequence(),
            context.getFencingToken(),
            counter);
    for (int i = 0; i < message.fanOut(); i++) {
      sessions.sendOneWay(context);
    }
    reply.send(new SessionReply(counter));
  }

  @Override
  public byte[] saveState() {
    return new WireWriter(2 * Long.BYTES)
        .writeLong(nameId)
        .writeLong(inheritedCount + counter)
        .toByteArray();
  }

  @Override
  public void restoreState(byte[] state) {
    WireReader reader = new WireReader().wrap(state);
    nameId = reader.readLong();
    inheritedCount = reader.readLong();
  }
}
