package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import org.jspecify.annotations.Nullable;

/**
 * A one-way message that {@link ActorSystem#tell} accepted and that no actor will handle.
 *
 * @param kindName the target's kind, or {@code unknown} if no member runs it
 * @param payload the encoded message, which must not be changed
 * @param reason what a request would have been refused with
 * @param detail an explanation for logs, or empty
 */
public record DeadLetter(
    String kindName, ActorKey key, byte[] payload, Refusal reason, String detail) {
  /** Returns the target's name within its kind. */
  public String getName() {
    return key.getName();
  }

  /** Returns the message, or null if its target is not of {@code kind}. */
  public <M> @Nullable M decodeMessage(ActorKind<M, ?> kind) {
    return key.getKindId() == ActorKey.computeKindId(kind.name())
        ? Codecs.fromBytes(kind.messageCodec(), payload)
        : null;
  }

  @Override
  public String toString() {
    return kindName + "/" + getName() + ": " + reason + (detail.isEmpty() ? "" : ", " + detail);
  }
}
