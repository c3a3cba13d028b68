package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;

/**
 * An exception from application code, as the node recorded it.
 *
 * @param actor without a kind, it names a callback or a codec
 */
public record ActorException(ActorName actor, String stackTrace) {
  public static ActorException read(TraceEvent event) {
    WireReader body = event.openBody();
    return new ActorException(ActorName.read(body), body.readString());
  }

  public void write(TraceWriter writer, long timeNanos, int node) {
    actor.write(writer.begin(EventType.EXCEPTION, timeNanos, node)).writeString(stackTrace);
    writer.commit();
  }
}
