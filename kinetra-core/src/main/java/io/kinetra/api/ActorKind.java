package io.kinetra.api;

import io.kinetra.core.codec.ActorKey;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A family of actors with one message type. Names are unique within a kind.
 *
 * @param isActivatedOnDemand whether a message to a name without an owner starts an actor
 * @param isParallel whether its actors may run at the same time as other application code
 * @param stateCodec the codec of {@link #withState}, or null
 * @param anchorFunction the function of {@link #withAnchor}, or null
 */
public record ActorKind<M, R>(
    String name,
    Codec<M> messageCodec,
    Codec<R> replyCodec,
    Supplier<? extends Actor<M, R>> factory,
    boolean isActivatedOnDemand,
    boolean isParallel,
    @Nullable Codec<?> stateCodec,
    @Nullable Function<String, ? extends @Nullable ActorRef<?, ?>> anchorFunction) {

  /** Defines a kind whose actors have no anchor. */
  public ActorKind(
      String name,
      Codec<M> messageCodec,
      Codec<R> replyCodec,
      Supplier<? extends Actor<M, R>> factory,
      boolean isActivatedOnDemand,
      boolean isParallel,
      @Nullable Codec<?> stateCodec) {
    this(
        name, messageCodec, replyCodec, factory, isActivatedOnDemand, isParallel, stateCodec, null);
  }

  /** Defines a kind that declares no type for its moved state. */
  public ActorKind(
      String name,
      Codec<M> messageCodec,
      Codec<R> replyCodec,
      Supplier<? extends Actor<M, R>> factory,
      boolean isActivatedOnDemand,
      boolean isParallel) {
    this(name, messageCodec, replyCodec, factory, isActivatedOnDemand, isParallel, null);
  }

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
    return new ActorKind<>(
        name, messageCodec, replyCodec, factory, true, isParallel, stateCodec, anchorFunction);
  }

  /**
   * Returns this kind with the promise that its actors, factory and codecs share no mutable state
   * with any other code. Each actor still runs on one thread at a time, but a slow or busy one then
   * runs on a thread of its own, and a stuck one does not end its node, unless 8 others are stuck
   * there.
   */
  public ActorKind<M, R> withParallelExecution() {
    return new ActorKind<>(
        name,
        messageCodec,
        replyCodec,
        factory,
        isActivatedOnDemand,
        true,
        stateCodec,
        anchorFunction);
  }

  /**
   * Returns this kind with the promise that {@link Actor#saveState} returns exactly one value of
   * {@code codec}, as {@link Codecs#toBytes} encodes it. A node whose type would misread that of
   * the members then cannot join, and the actor may encode and decode its state at any time.
   */
  public ActorKind<M, R> withState(Codec<?> codec) {
    return new ActorKind<>(
        name,
        messageCodec,
        replyCodec,
        factory,
        isActivatedOnDemand,
        isParallel,
        Objects.requireNonNull(codec, "codec"),
        anchorFunction);
  }

  /**
   * Returns this kind with an anchor for each actor, which {@code function} derives from the
   * actor's name. The actor starts on the node on which its anchor runs or would start, also after
   * a failure, and then follows it as after {@link ActorContext#placeNear}. The anchor is not
   * started. An anchor may have its own, in a chain of up to eight.
   *
   * @param function returns the anchor, or null for none. Nodes call it on their data loops, so it
   *     must be fast and depend only on the name. If it throws, the actor has no anchor, and the
   *     exception counts as a failure of the application, which can stop a deploy
   */
  public ActorKind<M, R> withAnchor(Function<String, ? extends @Nullable ActorRef<?, ?>> function) {
    return new ActorKind<>(
        name,
        messageCodec,
        replyCodec,
        factory,
        isActivatedOnDemand,
        isParallel,
        stateCodec,
        Objects.requireNonNull(function, "function"));
  }

  /**
   * Returns a reference to whichever activation owns {@code actorName}.
   *
   * @throws IllegalArgumentException unless the name is 1 to 255 characters of well-formed text
   */
  public ActorRef<M, R> getRef(String actorName) {
    return new ActorRef<>(this, ActorKey.of(name, actorName), 0);
  }
}
