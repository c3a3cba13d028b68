package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;

/**
 * The first answer or update that {@code player} got from one activation, at the gateway's node.
 *
 * @param isEarlier whether it came before the replayed period, at whose start the event stands
 */
public record ActorCaller(ActorName actor, long fencingToken, String player, boolean isEarlier) {
  public static ActorCaller read(TraceEvent event) {
    WireReader body = event.openBody();
    return new ActorCaller(
        ActorName.read(body), body.readLong(), body.readString(), body.readBoolean());
  }

  public void write(TraceWriter writer, long timeNanos, int node) {
    actor
        .write(writer.begin(EventType.CALLER, timeNanos, node))
        .writeLong(fencingToken)
        .writeString(player)
        .writeBoolean(isEarlier);
    writer.commit();
  }
}
