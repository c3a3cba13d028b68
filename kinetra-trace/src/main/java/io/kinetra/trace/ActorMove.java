package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.MoveCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The end of a move, at its source.
 *
 * @param target the node that started the successor, or {@link NodeAddresses#NO_NODE}
 * @param cause null if the move failed
 * @param failure what the move lost, or an empty string
 */
public record ActorMove(
    ActorName actor,
    long fencingToken,
    int target,
    @Nullable MoveCause cause,
    long pauseNanos,
    String failure) {
  private static final List<MoveCause> CAUSES = List.of(MoveCause.values());

  public static ActorMove read(TraceEvent event) {
    WireReader body = event.openBody();
    return new ActorMove(
        ActorName.read(body),
        body.readLong(),
        body.readVarInt() - 1,
        body.readBoolean() ? body.readChoice(CAUSES) : null,
        body.readVarLong(),
        body.readString());
  }

  void write(WireWriter body) {
    actor.write(body).writeLong(fencingToken).writeVarLong(target + 1L).writeBoolean(cause != null);
    if (cause != null) {
      body.writeByte(CAUSES.indexOf(cause));
    }
    body.writeVarLong(pauseNanos).writeString(failure);
  }
}
