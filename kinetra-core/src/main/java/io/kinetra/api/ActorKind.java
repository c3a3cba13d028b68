package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import java.util.function.Supplier;

/**
 * A family of actors with one message type. Names are unique within a kind.
 *
 * @param isActivatedOnDemand whether a message to a name without an owner starts an actor
 * @param isParallel whether its actors may run at the same time as other application code
 */
public record ActorKind<M, R>(
    String name,
    Codec<M> messageCodec,
    Codec<R> replyCodec,
    Supplier<? extends Actor<M, R>> factory,
    boolean isActivatedOnDemand,
    boolean isParallel) {

  /** Defines a kind without parallel execution. */
  public ActorKind(
      String name,
      Codec<M> messageCodec,
      Codec<R> replyCodec,
      Supplier<? extends Actor<M, R>> factory,
      boolean isActivatedOnDemand) {
    this(name, messageCodec, replyCodec, factory, isActivatedOnDemand, false);
  }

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
    return new ActorKind<>(name, messageCodec, replyCodec, factory, true, isParallel);
  }

  /**
   * Returns this kind with the promise that its actors, factory and codecs share no mutable state
   * with any other code. Each actor still runs on one thread at a time, but a slow or busy one then
   * runs on a thread of its own, and a stuck one does not end its node, unless 8 others are stuck
   * there.
   */
  public ActorKind<M, R> withParallelExecution() {
    return new ActorKind<>(name, messageCodec, replyCodec, factory, isActivatedOnDemand, true);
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
