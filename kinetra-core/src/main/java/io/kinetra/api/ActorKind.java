package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import java.util.function.Supplier;

/**
 * A family of actors with one message type. Names are unique within a kind.
 *
 * @param isActivatedOnDemand whether a message to a name without an owner starts an actor
 */
public record ActorKind<M, R>(
    String name,
    Codec<M> messageCodec,
    Codec<R> replyCodec,
    Supplier<? extends Actor<M, R>> factory,
    boolean isActivatedOnDemand) {

  /** Defines a kind whose actors start only through {@link ActorSystem#create}. */
  public static <M, R> ActorKind<M, R> of(
      String name,
      Codec<M> messageCodec,
      Codec<R> replyCodec,
      Supplier<? extends Actor<M, R>> factory) {
    return new ActorKind<>(name, messageCodec, replyCodec, factory, false);
  }

  /** Returns this kind with activation by the first message, also after the host has failed. */
  public ActorKind<M, R> withActivationOnDemand() {
    return new ActorKind<>(name, messageCodec, replyCodec, factory, true);
  }

  /**
   * Returns a reference to whichever activation owns {@code actorName}.
   *
   * @throws IllegalArgumentException unless the name is 1 to 255 bytes of well-formed UTF-8
   */
  public ActorRef<M, R> getRef(String actorName) {
    return new ActorRef<>(this, ActorKey.of(name, actorName), 0);
  }
}
