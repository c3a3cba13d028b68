package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.routing.Envelope;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.migration.HandOverRequest;
import io.kinetra.core.migration.MovableActor;
import io.kinetra.core.migration.MoveResult;
import io.kinetra.core.migration.PendingStart;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One life of an actor on this node. Application code runs only through this class.
 *
 * <p>Transitions: NEW to RUNNING when registered and leased; RUNNING to SUSPENDED when the lease
 * lapses; SUSPENDED to RUNNING when registered and leased; any of these to STOPPED.
 */
final class Activation<M, R> extends MovableActor implements ActorContext<M, R>, Scope {
  private enum Phase {
    NEW,
    RUNNING,
    SUSPENDED,
    STOPPED
  }

  private final ActorRuntime runtime;
  private final ActorKind<M, R> kind;
  private @Nullable Actor<M, R> actor;
  private @Nullable PendingStart pendingStart;
  private @Nullable HandOver handOver;

  /** Callbacks that became due during a suspension. */
  private @Nullable ArrayDeque<Runnable> backlog;

  private List<ActorLocal> locals = List.of();
  private Phase phase = Phase.NEW;
  private boolean canSend;
  private boolean isStopRequested;
  private int pendingOutcomeCount;

  /** The requests whose handler returned without a reply, and when the last of them expires. */
  private int openReplyCount;

  private long replyDeadlineNanos;

  Activation(
      ActorRuntime runtime,
      ActorKind<M, R> kind,
      ActorKey key,
      @Nullable PendingStart pendingStart) {
    super(key);
    this.runtime = runtime;
    this.kind = kind;
    this.pendingStart = pendingStart;
  }

  ActorKind<M, R> getKind() {
    return kind;
  }

  @Override
  public String getKindName() {
    return kind.name();
  }

  @Override
  public boolean isRunning() {
    return phase == Phase.RUNNING;
  }

  /** Returns whether a request or effect of this actor has no outcome yet. */
  boolean isAwaitingOutcome() {
    return pendingOutcomeCount > 0;
  }

  /** Returns whether a caller may still wait for a reply of this actor. */
  boolean isOwingReply() {
    return openReplyCount > 0 && runtime.plane.getNowNanos() < replyDeadlineNanos;
  }

  void addOpenReply(long timeoutNanos) {
    openReplyCount++;
    replyDeadlineNanos = Math.max(replyDeadlineNanos, runtime.plane.getNowNanos() + timeoutNanos);
  }

  void removeOpenReply() {
    openReplyCount--;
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
      reply.handleReturn();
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
      PendingStart cause = Objects.requireNonNull(pendingStart);
      start(cause.getReason(), cause.getState());
      completeStart(isRunning() ? null : Refusal.START_FAILED);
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
    cancelHandOver();
    if (phase != Phase.SUSPENDED) {
      completeStart(Refusal.UNAVAILABLE);
      runtime.registrar.release(this);
    }
  }

  @Override
  protected void requestHandOver(HandOverRequest request) {
    handOver = new HandOver(this, runtime.plane, request);
    runCallback(() -> {});
  }

  /** Stops the actor for a move; without a {@code state}, it is shut down. */
  void completeHandOver(byte @Nullable [] state, @Nullable String loss) {
    end(state == null ? StopReason.SHUTDOWN : StopReason.MIGRATED, null, state, loss);
  }

  void declineHandOver(MoveResult result) {
    cancelHandOver();
    reportDecline(result);
  }

  @Override
  protected void deliverBuffered(int slot, Envelope envelope, WireReader payload) {
    runtime.deliveries.dispatch(this, slot, envelope, payload);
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
      completeStart(Refusal.ALREADY_EXISTS);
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
    return phase == Phase.STOPPED;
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
  public <T extends ActorLocal> T getLocal(Class<T> type, Supplier<T> factory) {
    for (ActorLocal local : locals) {
      if (type.isInstance(local)) {
        return type.cast(local);
      }
    }
    T created = factory.get();
    locals = Stream.concat(locals.stream(), Stream.of(created)).toList();
    return created;
  }

  @Override
  public void publish(R update) {
    if (canSend()) {
      runtime.subscriptions.publish(this, kind.replyCodec(), update);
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

  private void cancelHandOver() {
    if (handOver != null) {
      handOver.cancel();
      handOver = null;
    }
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
    } else if (handOver != null && isRunning()) {
      handOver.poll(getActor());
    }
    runtime.setRunningActivation(null);
  }

  private void fail(Throwable failure) {
    runtime.plane.reportFailure(toString(), failure);
    end(StopReason.FAILED, null);
  }

  private void end(StopReason reason, @Nullable Owner winner) {
    end(reason, winner, null, null);
  }

  private void end(
      StopReason reason, @Nullable Owner winner, byte @Nullable [] state, @Nullable String loss) {
    if (isEnded()) {
      return;
    }
    cancelHandOver();
    phase = Phase.STOPPED;
    canSend &= reason != StopReason.LOST;
    backlog = null;
    runtime.setRunningActivation(this);
    try {
      if (actor != null) {
        actor.onStop(this, reason, winner);
      }
      locals.forEach(ActorLocal::onStop);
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
    runtime.subscriptions.terminate(this);
    if (!reportStop(state, loss) && isRegistered()) {
      runtime.releases.add(this);
    }
  }

  private void completeStart(@Nullable Refusal refusal) {
    PendingStart cause = pendingStart;
    pendingStart = null;
    if (cause != null && refusal != null) {
      cause.onRefused(refusal);
    } else if (cause != null) {
      cause.onStarted(getFencingToken());
    }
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
