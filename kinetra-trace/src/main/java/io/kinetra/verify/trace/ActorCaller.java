package io.kinetra.verify.trace;

import io.kinetra.core.codec.WireReader;

/**
 * The first answer or update that {@code player} got from one activation, at the gateway's node.
 */
public record ActorCaller(ActorName actor, int host, long fencingToken, String player) {
  public static ActorCaller read(TraceEvent event) {
    WireReader body = event.openBody();
    return new ActorCaller(
        ActorName.read(body), body.readVarInt() - 1, body.readLong(), body.readString());
  }

  public void write(TraceWriter writer, long timeNanos, int node) {
    actor
        .write(writer.begin(EventType.CALLER, timeNanos, node))
        .writeVarLong(host + 1L)
        .writeLong(fencingToken)
        .writeString(player);
    writer.commit();
  }
}
