package io.kinetra.api;

import io.kinetra.core.callback.CallbackBinder;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The operations available to actors and to the tasks of a node. No callback runs inside the call
 * that registered it. Callbacks registered through an {@link ActorContext} run only while that
 * activation runs: they wait during a suspension and are discarded after a stop.
 */
public interface ActorSystem {
  /**
   * Returns the node's monotonic time, which is virtual in the simulator. For an actor it is the
   * start of the running callback.
   */
  long getNanoTime();

  /** Returns the same moment on the node's wall clock, which can step; a replay reproduces it. */
  Instant getWallTime();

  /** Returns a generator that is seeded in the simulator and reproduced by a replay. */
  RandomGenerator getRandom();

  /** Returns this node's address as {@code host:port}. */
  String getNodeAddress();

  /** Returns the cluster's random id, which survives recoveries; 0 before this node has joined. */
  long getClusterId();

  /**
   * States that an external store has seen {@code token}, which may be from an earlier cluster or
   * another side. Within about a second, every activation that starts gets a higher one. Running
   * activations keep their tokens. A call with a token of an earlier view costs nothing.
   *
   * @throws IllegalArgumentException if {@code token} is negative or too close to the maximum
   */
  void raiseFencingTokenFloor(long token);

  /** Returns whether this node is a leased member that is not draining. */
  boolean isReady();

  /**
   * Sends a one-way message, which is handled at most once and in order with the other messages
   * from this sender to the same activation. Each actor of a parallel kind is a sender, and so is
   * all other code of a node together.
   *
   * @return false if this node refused the message, which is then certainly not handled. An actor
   *     of a parallel kind sends when its callback ends, so it does not learn of a full queue or a
   *     dead host
   */
  <M> boolean tell(ActorRef<M, ?> target, M message);

  /** Sends a request with the configured {@code actor.request_timeout}. */
  <M, R> void ask(ActorRef<M, R> target, M message, Consumer<Outcome<R>> callback);

  /**
   * Sends a request, and runs {@code callback} exactly once, at the latest after {@code timeout}. A
   * suspended actor gets the outcome when it resumes.
   */
  <M, R> void ask(
      ActorRef<M, R> target, M message, Duration timeout, Consumer<Outcome<R>> callback);

  /**
   * Like {@link #ask(ActorRef, Object, Consumer)}, with the reply type that {@code request}
   * declares.
   */
  default <M, R, T extends R> void request(
      ActorRef<M, R> target, Request<M, T> request, Consumer<Outcome<T>> callback) {
    ask(target, request.toMessage(), outcome -> callback.accept(request.narrowOutcome(outcome)));
  }

  /**
   * Sends a request that takes effect once, however often it is sent with {@code idempotencyKey}. A
   * repeat gets the first outcome, so repeat the call after {@link Outcome.Unknown}. The actor
   * keeps a key with its state for 24 hours, and a durable actor also beyond {@code deleteState}. A
   * message with the key and other bytes is not handled, and ends as a failure of type {@code
   * Unknown}. A refusal that is not the handler's says nothing about earlier attempts.
   *
   * @throws IllegalArgumentException unless the key is 1 to 255 characters of well-formed text
   */
  <M, R> void askOnce(
      ActorRef<M, R> target, String idempotencyKey, M message, Consumer<Outcome<R>> callback);

  /**
   * Registers the name and starts an actor. Of several concurrent calls exactly one succeeds; the
   * others are refused with {@link Refusal#ALREADY_EXISTS}.
   */
  void create(ActorRef<?, ?> target, Placement placement, Consumer<Outcome<Owner>> callback);

  /** Asks the name's host for its current owner. A lookup never starts an actor. */
  void lookup(ActorRef<?, ?> target, Consumer<Outcome<Owner>> callback);

  /**
   * Observes the current activation of {@code target} until it ends or the watch is cancelled.
   * {@link Watcher} describes the effect of a move.
   */
  <R> Cancellable watch(ActorRef<?, R> target, Watcher<R> watcher);

  /** Runs {@code task} once after {@code delayNanos}. */
  Cancellable schedule(long delayNanos, Runnable task);

  /** Runs {@code task} once after {@code delay}. */
  default Cancellable schedule(Duration delay, Runnable task) {
    return schedule(delay.toNanos(), task);
  }

  /**
   * Runs {@code tick} every {@code periodNanos} without drift. Periods that pass during a
   * suspension, pause or overload are reported to the next tick, never run in a burst.
   */
  Cancellable scheduleAtFixedRate(long periodNanos, Tick tick);

  /** Like {@link #scheduleAtFixedRate(long, Tick)}. */
  default Cancellable scheduleAtFixedRate(Duration period, Tick tick) {
    return scheduleAtFixedRate(period.toNanos(), tick);
  }

  /** Runs the effect's handler off the data loop and passes its result to {@code callback}. */
  <I, O> void runEffect(Effect<I, O> effect, I input, Consumer<Outcome<O>> callback);

  /** Like {@link #ask(ActorRef, Object, Consumer)}, with a composable result. */
  default <M, R> AsyncResult<R> ask(ActorRef<M, R> target, M message) {
    AsyncResult<R> result = new AsyncResult<>(CallbackBinder.of(this));
    ask(target, message, result::complete);
    return result;
  }

  /** Like {@link #ask(ActorRef, Object, Duration, Consumer)}, with a composable result. */
  default <M, R> AsyncResult<R> ask(ActorRef<M, R> target, M message, Duration timeout) {
    AsyncResult<R> result = new AsyncResult<>(CallbackBinder.of(this));
    ask(target, message, timeout, result::complete);
    return result;
  }

  /** Like {@link #askOnce(ActorRef, String, Object, Consumer)}, with a composable result. */
  default <M, R> AsyncResult<R> askOnce(ActorRef<M, R> target, String idempotencyKey, M message) {
    AsyncResult<R> result = new AsyncResult<>(CallbackBinder.of(this));
    askOnce(target, idempotencyKey, message, result::complete);
    return result;
  }

  /** Like {@link #request(ActorRef, Request, Consumer)}, with a composable result. */
  default <M, R, T extends R> AsyncResult<T> request(ActorRef<M, R> target, Request<M, T> request) {
    AsyncResult<T> result = new AsyncResult<>(CallbackBinder.of(this));
    request(target, request, result::complete);
    return result;
  }

  /** Like {@link #create(ActorRef, Placement, Consumer)}, with a composable result. */
  default AsyncResult<Owner> create(ActorRef<?, ?> target, Placement placement) {
    AsyncResult<Owner> result = new AsyncResult<>(CallbackBinder.of(this));
    create(target, placement, result::complete);
    return result;
  }

  /** Like {@link #lookup(ActorRef, Consumer)}, with a composable result. */
  default AsyncResult<Owner> lookup(ActorRef<?, ?> target) {
    AsyncResult<Owner> result = new AsyncResult<>(CallbackBinder.of(this));
    lookup(target, result::complete);
    return result;
  }

  /** Like {@link #runEffect(Effect, Object, Consumer)}, with a composable result. */
  default <I, O> AsyncResult<O> runEffect(Effect<I, O> effect, I input) {
    AsyncResult<O> result = new AsyncResult<>(CallbackBinder.of(this));
    runEffect(effect, input, result::complete);
    return result;
  }

  /**
   * Starts {@code call}, and again as {@code policy} says. The result is refused only if every
   * attempt was. Each attempt continues the trace. An actor's move or passivation waits for the
   * result as for that of one call, and a drain that cannot wait completes it with the last
   * outcome.
   */
  default <T> AsyncResult<T> retry(RetryPolicy policy, Supplier<AsyncResult<T>> call) {
    return new RetriedCall<>(this, policy, call).startAttempt();
  }
}
