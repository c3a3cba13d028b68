package io.kinetra.store;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A durable message that is not sent again.
 *
 * @param payload the encoded message, which must not be changed
 * @param outcome {@link Outcome.Refused} after the receiver's {@code reply.refuse}. {@link
 *     Outcome.Unknown} after its {@code reply.fail}, or if it has evicted the sender's session
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record DeliveryFailure(String kindName, String name, byte[] payload, Outcome<?> outcome) {
  /** Returns the message, or null if its receiver is not of {@code kind}. */
  public <M> @Nullable M decodeMessage(ActorKind<M, ?> kind) {
    return kindName.equals(kind.name()) ? Codecs.fromBytes(kind.messageCodec(), payload) : null;
  }

  @Override
  public String toString() {
    return kindName + "/" + name + ": " + outcome;
  }
}
