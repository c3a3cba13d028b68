package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.registry.Registration;
import io.kinetra.core.routing.Envelope;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One life of an actor on this node. Application code runs only through this class.
 *
 * <p>Transitions: NEW to RUNNING when registered and leased; RUNNING to SUSPENDED when the lease
 * lapses; SUSPENDED to RUNNING when registered and leased; any of these to STOPPED; STOPPED to
 * MIGRATING when the saved state has been sent.
 */
final class Activation<M, R> extends Registration implements ActorContext<M, R>, Scope {
  private enum Phase {
    NEW,
    RUNNING,
    SUSPENDED,
    STOPPED,
    MIGRATING
  }

  private final ActorRuntime runtime;
  private final ActorKind<M, R> kind;
  private @Nullable Actor<M, R> actor;
  private @Nullable LocalCreation creation;

  /** Callbacks that became due during a suspension. */
  private @Nullable ArrayDeque<Runnable> backlog;

  /** For each calling node, the first id of its last message in the migrated mailbox. */
  private @Nullable Long2LongOpenHashMap mailboxIds;

  private Phase phase = Phase.NEW;
  private boolean canSend;
  private boolean isStopRequested;
  private int pendingOutcomeCount;

  Activation(
      ActorRuntime runtime, ActorKind<M, R> kind, ActorKey key, @Nullable LocalCreation creation) {
    super(key);
    this.runtime = runtime;
    this.kind = kind;
    this.creation = creation;
  }

  ActorKind<M, R> getKind() {
    return kind;
  }

  boolean isRunning() {
    return phase == Phase.RUNNING;
  }

  boolean isMigrating() {
    return phase == Phase.MIGRATING;
  }

  /** Returns whether a request or effect of this actor has no outcome yet. */
  boolean isAwaitingOutcome() {
    return pendingOutcomeCount > 0;
  }

  /** Notes that {@code envelope} from {@code slot} came with the migrated state. */
  void noteMailboxMessage(int slot, Envelope envelope) {
    mailboxIds = mailboxIds == null ? new Long2LongOpenHashMap(2) : mailboxIds;
    mailboxIds.put(getCallerKey(slot), envelope.firstId());
  }

  /**
   * Returns whether a later message of this caller came with the migrated state. That happens if
   * the caller gave up on this node, and sent later messages to the previous host.
   */
  boolean isOvertaken(int slot, Envelope envelope) {
    return mailboxIds != null && envelope.firstId() < mailboxIds.get(getCallerKey(slot));
  }

  /** Creates the actor; the activation is no longer running afterwards if that failed. */
  void start(StartReason reason, byte @Nullable [] state) {
    setPhase(Phase.RUNNING, ActorEvent.STARTED);
    invoke(
        () -> {
          Actor<M, R> created =
              Objects.requireNonNull(kind.factory().get(), "the factory returned null");
          actor = created;
          if (state != null) {
            created.restoreState(state);
          }
          created.onStart(this, reason);
        });
  }

  /** Runs the message handler; a request gets an answer at once if the handler throws. */
  void deliver(M message, ReplyChannel<R> reply) {
    runtime.setRunningActivation(this);
    try {
      getActor().onMessage(this, message, reply);
    } catch (Throwable failure) {
      reply.fail();
      fail(failure);
    }
    finishCallback();
  }

  void suspend() {
    if (phase == Phase.RUNNING) {
      setPhase(Phase.SUSPENDED, ActorEvent.SUSPENDED);
      invoke(() -> getActor().onSuspend(this));
    }
  }

  /** Starts or resumes the actor if it is registered and the node is leased. */
  void tryRun() {
    runtime.plane.refreshTime();
    if (!isRegistered() || !runtime.plane.isLeased()) {
      return;
    }
    if (phase == Phase.NEW) {
      start(StartReason.CREATED, null);
      completeCreation(isRunning() ? null : Refusal.START_FAILED);
    } else if (phase == Phase.SUSPENDED) {
      setPhase(Phase.RUNNING, ActorEvent.RESUMED);
      invoke(() -> getActor().onResume(this));
      ArrayDeque<Runnable> due = backlog;
      backlog = null;
      if (due != null) {
        due.forEach(this::runCallback);
      }
    }
  }

  /** Drops the record unless it holds a suspended actor, which the next generation reclaims. */
  void handleGenerationEnd() {
    if (phase != Phase.SUSPENDED) {
      completeCreation(Refusal.UNAVAILABLE);
      runtime.registrar.release(this);
    }
  }

  /**
   * Stops the actor for a drain; returns its state if it moves, in which case it stays registered.
   */
  byte @Nullable [] stopForDrain(boolean canMigrate) {
    byte[] state = null;
    try {
      state = canMigrate ? getActor().saveState() : null;
      if (state != null && runtime.plane.isOversized(state.length)) {
        throw new IllegalStateException(
            "state length=" + state.length + " exceeds actor.max_message_size");
      }
    } catch (Throwable failure) {
      fail(failure);
      return null;
    }
    end(state == null ? StopReason.SHUTDOWN : StopReason.MIGRATED, null);
    return state;
  }

  void setMigrating(boolean isMigrating) {
    phase = isMigrating ? Phase.MIGRATING : Phase.STOPPED;
  }

  @Override
  protected @Nullable Object getHostedObject() {
    return actor;
  }

  @Override
  protected void onGranted() {
    if (isEnded()) {
      runtime.registrar.release(this); // It stopped while its reclaim was outstanding.
    } else {
      tryRun();
    }
  }

  @Override
  protected void onDenied(@Nullable Owner winner) {
    if (phase == Phase.NEW) {
      completeCreation(Refusal.ALREADY_EXISTS);
    } else {
      end(StopReason.LOST, winner);
    }
  }

  @Override
  public ActorRuntime getRuntime() {
    return runtime;
  }

  @Override
  public boolean canSend() {
    runtime.plane.refreshTime();
    return canSend && runtime.plane.isLeased();
  }

  @Override
  public boolean isEnded() {
    return phase == Phase.STOPPED || phase == Phase.MIGRATING;
  }

  @Override
  public void runCallback(Runnable callback) {
    runtime.refreshLease();
    if (phase == Phase.RUNNING) {
      invoke(callback);
    } else if (phase == Phase.SUSPENDED) {
      backlog = backlog == null ? new ArrayDeque<>(2) : backlog;
      backlog.add(callback);
    }
  }

  @Override
  public <T> Consumer<Outcome<T>> bindCallback(Consumer<Outcome<T>> callback) {
    pendingOutcomeCount++;
    return outcome -> {
      pendingOutcomeCount--;
      runCallback(() -> callback.accept(outcome));
    };
  }

  @Override
  public ActorRef<M, R> getSelf() {
    return new ActorRef<>(kind, getKey(), 0);
  }

  @Override
  public void publish(R update) {
    if (canSend()) {
      runtime.subscriptions.publish(getKey(), getFencingToken(), kind.replyCodec(), update);
    }
  }

  @Override
  public void stop() {
    isStopRequested = true;
    if (!equals(runtime.getRunningActivation())) {
      runtime.plane.getTimers().defer(() -> runCallback(() -> {}));
    }
  }

  @Override
  public String toString() {
    return getSelf().toString();
  }

  private long getCallerKey(int slot) {
    return (long) runtime.plane.getView().getGeneration(slot) << Integer.SIZE | slot;
  }

  private Actor<M, R> getActor() {
    return Objects.requireNonNull(actor);
  }

  private void invoke(Runnable callback) {
    runtime.setRunningActivation(this);
    try {
      callback.run();
    } catch (Throwable failure) {
      fail(failure);
    }
    finishCallback();
  }

  private void finishCallback() {
    if (isStopRequested) {
      end(StopReason.FINISHED, null);
    }
    runtime.setRunningActivation(null);
  }

  private void fail(Throwable failure) {
    runtime.plane.reportFailure(toString(), failure);
    end(StopReason.FAILED, null);
  }

  private void end(StopReason reason, @Nullable Owner winner) {
    if (isEnded()) {
      return;
    }
    phase = Phase.STOPPED;
    canSend &= reason != StopReason.LOST;
    backlog = null;
    runtime.setRunningActivation(this);
    try {
      if (actor != null) {
        actor.onStop(this, reason, winner);
      }
    } catch (Throwable failure) {
      runtime.plane.reportFailure(toString(), failure);
    }
    runtime.setRunningActivation(null);
    canSend = false;
    actor = null;
    emitEvent(
        runtime.plane.getEvents(),
        reason == StopReason.LOST ? ActorEvent.LOST : ActorEvent.STOPPED,
        reason);
    runtime.subscriptions.terminate(getKey());
    if (reason != StopReason.MIGRATED && isRegistered()) {
      runtime.releases.add(this);
    }
  }

  private void completeCreation(@Nullable Refusal refusal) {
    if (creation != null && refusal != null) {
      creation.refuse(refusal);
    } else if (creation != null) {
      creation.reportSuccess(getFencingToken());
    }
    creation = null;
  }

  private void setPhase(Phase next, ActorEvent event) {
    phase = next;
    canSend = next == Phase.RUNNING;
    emitEvent(runtime.plane.getEvents(), event, null);
  }

  void emitEvent(EventSink sink, ActorEvent event, @Nullable StopReason reason) {
    sink.onActor(
        runtime.plane.getNowNanos(),
        kind.name(),
        getKey(),
        getFencingToken(),
        runtime.getLastGeneration(),
        event,
        reason);
  }
}
