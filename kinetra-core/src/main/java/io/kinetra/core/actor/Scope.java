package io.kinetra.core.actor;

import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Tick;
import io.kinetra.api.Watcher;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.MessageType;
import io.kinetra.core.data.routing.Router;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The one implementation of {@link ActorSystem}, on behalf of either an activation or the node. */
interface Scope extends ActorSystem {
  ActorRuntime getRuntime();

  /** Returns whether this scope may produce output now. */
  boolean canSend();

  /** Runs application code now, later or never, as the scope's state requires. */
  void runCallback(Runnable callback);

  /** Returns a callback for one outcome that obeys the scope's state. */
  <T> Consumer<Outcome<T>> bindCallback(Consumer<Outcome<T>> callback);

  /** Returns whether no callback of this scope will run again. */
  boolean isEnded();

  /** Notes that this scope sends a message or request to {@code target}. */
  void noteOutput(ActorKey target);

  @Override
  default long getNanoTime() {
    return getRuntime().plane.getNowNanos();
  }

  @Override
  default RandomGenerator getRandom() {
    return getRuntime().random;
  }

  @Override
  default String getNodeAddress() {
    return getRuntime().nodeAddress;
  }

  @Override
  default long getClusterId() {
    return getRuntime().plane.getState().clusterId();
  }

  @Override
  default void raiseFencingTokenFloor(long token) {
    getRuntime().tokenFloor.raise(token);
  }

  @Override
  default boolean isReady() {
    DataPlane plane = getRuntime().plane;
    return plane.isLeased() && !plane.isDraining();
  }

  @Override
  default <M> boolean tell(ActorRef<M, ?> target, M message) {
    noteOutput(target.key());
    return canSend() && getRuntime().router.sendOneWay(target, message);
  }

  @Override
  default <M, R> void ask(ActorRef<M, R> target, M message, Consumer<Outcome<R>> callback) {
    askWithin(target, message, getRuntime().requestTimeoutNanos, callback);
  }

  @Override
  default <M, R> void ask(
      ActorRef<M, R> target, M message, Duration timeout, Consumer<Outcome<R>> callback) {
    askWithin(
        target, message, ActorRuntime.checkDuration("timeout", timeout.toNanos(), 1), callback);
  }

  @Override
  default void create(
      ActorRef<?, ?> target, Placement placement, Consumer<Outcome<Owner>> callback) {
    if (placement == Placement.LOCAL
        && isReady()
        && canSend()
        && getRuntime().canHost(target.key())) {
      LocalCreation.start(getRuntime(), target, bindCallback(callback));
    } else {
      requestOwner(MessageType.CREATE, target, callback);
    }
  }

  @Override
  default void lookup(ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    requestOwner(MessageType.LOOKUP, target, callback);
  }

  @Override
  default <R> Cancellable watch(ActorRef<?, R> target, Watcher<R> watcher) {
    return getRuntime().watches.start(this, target, watcher);
  }

  @Override
  default Cancellable schedule(long delayNanos, Runnable task) {
    return ScheduledTask.startOnce(
        this, ActorRuntime.checkDuration("delayNanos", delayNanos, 0), task);
  }

  @Override
  default Cancellable scheduleAtFixedRate(long periodNanos, Tick tick) {
    return ScheduledTask.startPeriodic(
        this, ActorRuntime.checkDuration("periodNanos", periodNanos, 1), tick);
  }

  @Override
  default <I, O> void runEffect(Effect<I, O> effect, I input, Consumer<Outcome<O>> callback) {
    if (checkCanSend(callback)) {
      getRuntime().effects.start(effect, input, bindCallback(callback));
    }
  }

  private <M, R> void askWithin(
      ActorRef<M, R> target, M message, long timeoutNanos, Consumer<Outcome<R>> callback) {
    if (checkCanSend(callback)) {
      ActorRuntime runtime = getRuntime();
      noteOutput(target.key());
      runtime.router.sendRequest(
          new ReplyRequest<>(runtime.plane, target, timeoutNanos, bindCallback(callback)),
          target.kind().messageCodec(),
          message);
    }
  }

  private void requestOwner(
      MessageType type, ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback) {
    if (checkCanSend(callback)) {
      ActorRuntime runtime = getRuntime();
      noteOutput(target.key());
      runtime.router.sendRequest(
          new OwnerRequest(runtime, type, target, bindCallback(callback)), Router.NO_PAYLOAD, true);
    }
  }

  /** Returns {@link #canSend}, after refusing the request if it is false. */
  private <T> boolean checkCanSend(Consumer<Outcome<T>> callback) {
    boolean canSend = canSend();
    if (!canSend) {
      getRuntime().deferOutcome(bindCallback(callback), new Outcome.Refused<>(Refusal.UNAVAILABLE));
    }
    return canSend;
  }
}
