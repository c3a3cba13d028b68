package io.kinetra.store;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.StoredValues;
import org.jspecify.annotations.Nullable;

/**
 * A durable message that is not sent again.
 *
 * @param payload the encoded message, which must not be changed
 * @param schema the layout of {@code payload}, which an earlier release may have encoded
 * @param outcome {@link Outcome.Refused} after the receiver's {@code reply.refuse}. {@link
 *     Outcome.Unknown} after its {@code reply.fail}, or if it has evicted the sender's session or
 *     closed it before {@code kinetra store accept}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record DeliveryFailure(
    String kindName, String name, byte[] payload, byte[] schema, Outcome<?> outcome) {
  /**
   * Returns the message, or null if its receiver is not of {@code kind}. It throws if this release
   * would misread the message, which is then kept for a later one.
   */
  public <M> @Nullable M decodeMessage(ActorKind<M, ?> kind) {
    if (!kindName.equals(kind.name())) {
      return null;
    }
    String conflict = StoredValues.findConflict(payload, schema, kind.messageCodec());
    if (conflict != null) {
      throw new IncompatibleSchemaException(
          "the message to " + kindName + "/" + name + " is refused: " + conflict);
    }
    return Codecs.fromBytes(kind.messageCodec(), payload);
  }

  @Override
  public String toString() {
    return kindName + "/" + name + ": " + outcome;
  }
}
