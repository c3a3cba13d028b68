package io.kinetra.store;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ReplicaEffects;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the {@link ActorKind} of a {@link DurableActor}. Its nodes need a {@link CheckpointStore}.
 */
public final class DurableKind<S, M, R> {
  private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Stands for a moved {@link StoredState}, so that it conflicts with a plain kind's moved state.
   */
  record MovedState(byte[] stateOfDurableActor) {}

  /** What every actor of the kind shares. {@code idleTimeout} is null for no passivation. */
  record Definition<S, M, R>(
      String name,
      Codec<S> stateCodec,
      Supplier<S> initialState,
      Codec<M> messageCodec,
      Codec<R> replyCodec,
      Supplier<? extends DurableActor<S, M, R>> factory,
      @Nullable Duration idleTimeout,
      boolean isRestarted,
      boolean isReplicated)
      implements Supplier<Actor<M, R>>, Application, ReplicaEffects.Factory {
    @Override
    public Actor<M, R> get() {
      return new DurableActivation<>(this);
    }

    @Override
    public byte[] markSendersInDoubt(byte[] state, long nowSeconds, long acceptedNumber) {
      return ReplicaRows.markSendersInDoubt(state, nowSeconds, acceptedNumber);
    }

    @Override
    public void configure(ApplicationBuilder builder) {
      builder.addSharedType(ApplicationCatalog.describeDurableState(name), stateCodec);
      builder.addSharedType(
          "the moved state of kind '" + name + "'", Codecs.forType(MovedState.class));
      WakeUpPoller poller = new WakeUpPoller(toKind(), isRestarted);
      builder.addStartTask(poller::poll);
      if (isRestarted) {
        builder.addStopHandler(toKind(), poller::handleStop);
      }
    }

    ActorKind<M, R> toKind() {
      return ActorKind.of(name, messageCodec, replyCodec, this).withActivationOnDemand();
    }

    DurableKind<S, M, R> withLifetime(@Nullable Duration timeout, boolean restarts) {
      return withOptions(timeout, restarts, isReplicated);
    }

    DurableKind<S, M, R> withOptions(
        @Nullable Duration timeout, boolean restarts, boolean replicates) {
      return new DurableKind<>(
          new Definition<>(
              name,
              stateCodec,
              initialState,
              messageCodec,
              replyCodec,
              factory,
              timeout,
              restarts,
              replicates));
    }
  }

  private final Definition<S, M, R> definition;

  private DurableKind(Definition<S, M, R> definition) {
    this.definition = definition;
  }

  /**
   * Begins a kind whose actors stop after two idle minutes.
   *
   * @param initialState gives the state of a name that has no checkpoint
   */
  public static <S, M, R> DurableKind<S, M, R> of(
      String name,
      Codec<S> stateCodec,
      Supplier<S> initialState,
      Codec<M> messageCodec,
      Codec<R> replyCodec,
      Supplier<? extends DurableActor<S, M, R>> factory) {
    return new DurableKind<>(
        new Definition<>(
            name,
            stateCodec,
            initialState,
            messageCodec,
            replyCodec,
            factory,
            DEFAULT_IDLE_TIMEOUT,
            /* isRestarted= */ false,
            /* isReplicated= */ false));
  }

  /**
   * Stops an actor that has had no message and no reminder for {@code timeout}, and awaits no
   * outcome. Its timers and watches end; its next message or reminder starts it again.
   */
  public DurableKind<S, M, R> withIdleTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout=" + timeout + " must be positive");
    }
    return definition.withLifetime(timeout, definition.isRestarted());
  }

  public DurableKind<S, M, R> withoutIdleTimeout() {
    return definition.withLifetime(null, definition.isRestarted());
  }

  /**
   * Keeps an actor running until it calls {@code stop}: it has no idle timeout unless one is set
   * later, and starts again without a message after an exception or the loss of its host or
   * cluster.
   */
  public DurableKind<S, M, R> withRestartAfterHostLoss() {
    return definition.withLifetime(null, true);
  }

  /**
   * Keeps copies of each running actor's state in the memory of two other machines, which {@link
   * DurableContext#replicate} waits for. If its host fails, the actor continues on one of them
   * without a message. It uses the store to start, to stop and to {@code persist}.
   */
  public DurableKind<S, M, R> withReplication() {
    return definition.withOptions(definition.idleTimeout(), definition.isRestarted(), true);
  }

  /** Returns the kind, which is activated on demand. */
  public ActorKind<M, R> toKind() {
    return definition.toKind();
  }
}
