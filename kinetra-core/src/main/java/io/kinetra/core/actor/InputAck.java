package io.kinetra.core.actor;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * An actor's answer to one transmission that has an {@link InputHeader}.
 *
 * @param hostNanos a reading of the actor's clock from before the answer left
 * @param sessionId set for {@code OPENED}
 * @param outcome set for {@code DECIDED} and {@code FAILED}
 * @param blockerMask if the handler of a durable message has failed on a full outbox, a Bloom
 *     filter of the actors for which that waits, directly or not; or else 0. Release 0.4.0 ignores
 *     it
 */
public record InputAck(
    Type type, long hostNanos, long sessionId, InputOutcome outcome, long blockerMask) {
  /** Recordings store the index. */
  public enum Type {
    OPENED,
    /** The outcome is final, and durable if the actor is. */
    DECIDED,
    /**
     * It had no effect, because an earlier input is missing or its refusal unconfirmed, its expiry
     * is on another clock, or its handler has yet to reply.
     */
    REPEAT,
    /** The handler threw, and the actor fails without what that has changed. */
    FAILED,
    /** It had no effect, because the session no longer exists. */
    ENDED
  }

  private static final List<Type> TYPES = List.of(Type.values());

  public static InputAck decode(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    Type type = reader.readChoice(TYPES);
    return new InputAck(
        type,
        reader.readSignedVarLong(),
        type == Type.OPENED ? reader.readLong() : 0,
        InputOutcome.read(reader),
        reader.getRemaining() > 0 ? reader.readLong() : 0);
  }

  /** Converts an unknown outcome, or a refusal by the actor. */
  public static <T> Outcome<T> toFailure(InputOutcome outcome) {
    return outcome.type() == InputOutcome.Type.REFUSED
        ? new Outcome.Refused<>(Refusal.valueOf(outcome.reason()), outcome.getMessage())
        : new Outcome.Unknown<>(outcome.getMessage(), true);
  }

  byte[] encode() {
    WireWriter writer =
        new WireWriter(32 + outcome.body().length)
            .writeByte(type.ordinal())
            .writeSignedVarLong(hostNanos);
    outcome.write(type == Type.OPENED ? writer.writeLong(sessionId) : writer);
    return (blockerMask == 0 ? writer : writer.writeLong(blockerMask)).toByteArray();
  }
}
