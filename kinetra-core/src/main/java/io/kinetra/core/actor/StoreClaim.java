package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.codec.UnknownComponents;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.StoreTimeouts;
import io.kinetra.core.config.Timeouts;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The claims in a store that an actor's state in memory continues. They move with that state. */
public final class StoreClaim implements ActorLocal {
  /** The callback of a timer that a write needs, and that a drain therefore never defers. */
  public interface Task extends Runnable {}

  /** The callback of a timer that may passivate the actor. It waits while saves are in doubt. */
  public interface IdleTask extends Runnable {}

  /** The detail of a refusal after an {@code onStart} on demand has stopped the actor. */
  public static final String STOPPED_AT_START = "the actor has stopped in onStart";

  /** Whether such an {@code onStart} has also changed the state, so that a successor may run. */
  public boolean hasStoppedInStart;

  /** Whether one of the activation's migration holds waits for a write. */
  public boolean isHoldingMigration;

  /** See {@link Input.Start#isForClose}. */
  public boolean isStartedForClose;

  /**
   * The store's epoch at the start or at the latest acceptance since, or 0 if it is unknown. What
   * the activation saves from now on is in no database that an earlier acceptance has taken.
   */
  public long epochNumber;

  /** Whether the actor's stop for a shutdown writes its unsaved changes. */
  public boolean isWrittenAtShutdown;

  /** In the store's own encoding; null until the store has confirmed a claim. */
  public byte @Nullable [] encoded;

  /** Handles the {@link Input.ClaimCheck} of a merge. */
  public Runnable checker = () -> {};

  public Runnable periodicChecker = () -> {};

  /**
   * Runs after an operator has accepted a database that may lack this activation's saves. Its
   * argument is false if the node only guesses that.
   */
  public BooleanConsumer acceptanceListener = isCertain -> {};

  /** Runs before a request to move while the store is down or refused. */
  public Runnable doubtListener = () -> {};

  /** Runs at intervals while the node refuses its database. */
  public Runnable refusalListener = () -> {};

  /** Whether a move takes the state along even if it is saved. The next save resets it. */
  public boolean isSaveInDoubt;

  /**
   * The calls of periodic checks and of the outbox that have no outcome yet. No move waits for
   * them.
   */
  public int backgroundCallCount;

  /** The loads before a durable actor's start. An urgent move need not wait for them. */
  public int startLoadCount;

  /** The state that moves, if the stop callback has changed it since it was saved. */
  public byte @Nullable [] finalState;

  /** Null until the activation ends. */
  public @Nullable StopReason stopReason;

  /** Why a stop for a drain has lost changes, if it has. */
  public @Nullable String loss;

  /**
   * Receives the schema of a typed state that is about to move, or no bytes for another state. It
   * returns what a restore has left out of that state, if the move can put it back.
   */
  public Function<byte[], @Nullable UnknownComponents> moveListener = schema -> null;

  /** Whether the start is complete only at {@link #confirmStart}, and not after its callback. */
  boolean isStartDeferred;

  private long creationDeadlineNanos;
  private boolean isFenced;

  /** The first exception of {@link #reportDeferredFailure}. */
  @Nullable Throwable deferredFailure;

  /** Set by {@link #postponeStop} until the stop callback has returned. */
  @Nullable Consumer<Runnable> stopWaiter;

  /** A postponed stop whose wait is over. */
  @Nullable Runnable dueStop;

  /**
   * In a stop callback, keeps the activation running. {@code waiter} runs after that callback, and
   * receives the task that makes it stop, with a second stop callback, after the running input.
   */
  public void postponeStop(Consumer<Runnable> waiter) {
    stopWaiter = waiter;
  }

  /** A postponed move takes its state from {@link #finalState}; {@code state} is only recorded. */
  void startStopWaiter(
      Activation<?, ?> activation,
      StopReason reason,
      byte @Nullable [] state,
      @Nullable String cause) {
    Consumer<Runnable> waiter = Objects.requireNonNull(stopWaiter);
    stopWaiter = null;
    waiter.accept(
        () -> dueStop = () -> ActivationLifecycle.end(activation, reason, null, null, cause));
    activation.emit(new Output.Stopping(reason, state));
  }

  /** Stops the activation as lost after the running input, since another one holds the claim. */
  public void stopAsFenced(ActorContext<?, ?> context) {
    isFenced = true;
    context.stop();
  }

  static void handleStop(Activation<?, ?> activation, Input.Stop stop) {
    if (stop.doubtedEpochNumber != 0 && activation.hasStoreClaim()) {
      StoreClaim claim = activation.getLocal(StoreClaim.class, StoreClaim::new);
      claim.isSaveInDoubt = true;
      claim.epochNumber = Math.max(claim.epochNumber, stop.doubtedEpochNumber);
    }
  }

  /** Returns the reason of a stop that an activation with {@code claim} has requested. */
  static StopReason getStopReason(@Nullable StoreClaim claim) {
    return claim != null && claim.isFenced ? StopReason.LOST : StopReason.FINISHED;
  }

  /** Reports a callback's exception that fails the actor only after a write, if at all. */
  public void reportDeferredFailure(ActorContext<?, ?> context, Throwable failure) {
    if (context instanceof Activation<?, ?> activation) {
      activation.reportFailure(activation.toString(), failure);
      deferredFailure = deferredFailure == null ? failure : deferredFailure;
    }
  }

  /** Logs and counts {@code failure} as one of the application, without failing the actor. */
  public static void reportFailure(Activation<?, ?> activation, Throwable failure) {
    activation.reportFailure(activation.toString(), failure);
  }

  /** Makes the creator wait for {@link #confirmStart}. A move waits for it as for any caller. */
  public void deferStart(ActorContext<?, ?> context) {
    if (context instanceof Activation<?, ?> activation) {
      isStartDeferred = true;
      creationDeadlineNanos =
          activation.getNanoTime() + activation.executor.environment.requestTimeoutNanos();
      activation.addOpenReply(creationDeadlineNanos);
    }
  }

  /** Answers the creation and the lookups that wait for a deferred start. */
  public void confirmStart(ActorContext<?, ?> context) {
    if (isStartDeferred && context instanceof Activation<?, ?> activation) {
      isStartDeferred = false;
      activation.removeOpenReply(creationDeadlineNanos);
      activation.emit(new Output.Started());
    }
  }

  /** See {@link ActivationRecord#getDiscardDecision}. */
  public static DiscardDecision getDiscardDecision(ActorContext<?, ?> context) {
    return context instanceof Activation<?, ?> activation
        ? activation.getRecord().getDiscardDecision()
        : DiscardDecision.NONE;
  }

  /** Returns whether a call that {@code context} made now would be restartable. */
  public static boolean isInRestartableChain(ActorContext<?, ?> context) {
    return context instanceof Scope scope && scope.equals(scope.executor.restartableScope);
  }

  /** Records that the store has answered the restore of {@code context}. */
  public static void recordRestore(ActorContext<?, ?> context) {
    if (context instanceof Activation<?, ?> activation) {
      activation.executor.lastRestoreNanos = activation.getNanoTime();
    }
  }

  /** Returns whether the executor of {@code context} has seen a restore in {@code periodNanos}. */
  public static boolean hasRecentRestore(ActorContext<?, ?> context, long periodNanos) {
    return context instanceof Activation<?, ?> activation
        && activation.executor.lastRestoreNanos > activation.getNanoTime() - periodNanos;
  }

  /** Returns the timeouts of the node that runs {@code context}, or else the defaults. */
  public static StoreTimeouts getTimeouts(ActorContext<?, ?> context) {
    return new StoreTimeouts(
        context instanceof Activation<?, ?> activation
            ? activation.executor.environment.requestTimeoutNanos()
            : Config.DEFAULT.get(Timeouts.REQUEST_TIMEOUT));
  }

  /** Throws unless the calling thread may use {@code context}. */
  public static void checkAccess(ActorContext<?, ?> context) {
    if (context instanceof Scope scope) {
      scope.checkAccess();
    }
  }

  /** Returns false if the node's checkpoint store cannot start an actor without a message. */
  public static boolean hasWakeUps(ActorContext<?, ?> context) {
    return !(context instanceof Scope scope) || scope.executor.environment.hasWakeUps();
  }

  /** Returns the limit on the encoded input of a write by {@code context}. */
  public static long getMaxWriteBytes(ActorContext<?, ?> context) {
    return context instanceof Scope scope
        ? scope.executor.environment.maxMessageBytes()
        : Integer.MAX_VALUE;
  }

  @Override
  public byte[] saveSnapshot() {
    return encoded == null ? new byte[0] : encoded;
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    encoded = snapshot.length == 0 ? null : snapshot;
  }
}
