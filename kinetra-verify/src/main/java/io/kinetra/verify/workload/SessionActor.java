package io.kinetra.verify.workload;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.verify.trace.WorkloadNames;

/** Counts its messages, and releases its name when the name's lifetime has ended. */
final class SessionActor implements Actor<SessionMessage, SessionReply> {
  private final Sessions sessions;
  private long nameId;
  private long counter;

  /** The messages that earlier activations handled before they migrated. */
  private long inheritedCount;

  SessionActor(Sessions sessions) {
    this.sessions = sessions;
  }

  @Override
  public void onStart(ActorContext<SessionMessage, SessionReply> context, StartReason reason) {
    nameId = WorkloadNames.parse(context.getSelf().getName());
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
    return new WireWriter(Long.BYTES).writeLong(inheritedCount + counter).toByteArray();
  }

  @Override
  public void restoreState(byte[] state) {
    inheritedCount = new WireReader().wrap(state).readLong();
  }
}
