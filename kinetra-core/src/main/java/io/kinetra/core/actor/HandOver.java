package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.HandOverRequest.Urgency;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Waits until an activation is idle, and then saves its state and stops it for a move. The answer
 * is one {@link Output.Stopped} or {@link Output.Declined}.
 */
public final class HandOver extends Input {
  /** Both data loops copy a state in one step, which must stay far below a request's timeout. */
  private static final int MAX_DRAINED_STATE_LENGTH = 256 << 20;

  /** The actor, its saved state and the copy with a header must fit the heap together. */
  private static final int STATE_HEAP_DIVISOR = 4;

  private static final int MAX_DEFERRED_BYTES = 4 << 20;
  private static final String DOUBTFUL_SAVE = "the checkpoint store may lack its saved state";
  private static final String AWAITING_OUTCOMES = "it awaited the outcomes of calls";

  private final HandOverRequest request;

  /** Whether the store may lack what the actor has saved. */
  private final boolean areSavesInDoubt;

  /** The restartable calls that this request has refused, and whose callbacks have yet to run. */
  private final List<Input> refusedCalls = new ArrayList<>(0);

  /** The calls that were refused during the running input, which the data loop has not seen. */
  private final List<Call<?>> unreleasedCalls = new ArrayList<>(0);

  private long deferredBytes;
  private volatile boolean isFinished;

  /**
   * Whether it was declined, but holds back calls until the next request, so that no loop restarts.
   */
  private boolean isBetweenAttempts;

  /** A release passes held messages, because their hold may end by a timer that it frees. */
  boolean isRelease;

  boolean isOverdue;

  public HandOver(HandOverRequest request) {
    this(request, /* areSavesInDoubt= */ false);
  }

  public HandOver(HandOverRequest request, boolean areSavesInDoubt) {
    this.request = request;
    this.areSavesInDoubt = areSavesInDoubt;
  }

  /** Returns an input that ends what earlier requests hold back, and asks for nothing. */
  public static HandOver createRelease() {
    HandOver release =
        new HandOver(new HandOverRequest(HandOverRequest.Mode.MOVE, Urgency.NORMAL, 0, false));
    release.isRelease = true;
    return release;
  }

  /** Returns the limit in a drain, which ignores {@code actor.max_message_size}. */
  public static long computeMaxStateLength(long heapBytes) {
    return Math.min(MAX_DRAINED_STATE_LENGTH, heapBytes / STATE_HEAP_DIVISOR);
  }

  /** Withdraws the request, unless the actor is answering it; any thread may call it. */
  public void cancel() {
    isFinished = true;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Takes over the refused calls of the {@code previous} request, and returns this one. */
  HandOver replace(@Nullable HandOver previous) {
    if (previous != null && previous.isBetweenAttempts) {
      refusedCalls.addAll(previous.refusedCalls);

      deferredBytes = previous.deferredBytes;
    }
    return this;
  }

  /** A reply that the actor owes may need a timer or a further call, so both then go on. */
  private boolean isQuiescing(Activation<?, ?> activation) {
    return (!isFinished || isBetweenAttempts) && isUrgentRequest() && !activation.mayNeedTimers();
  }

  private boolean isUrgentRequest() {
    return request.urgency() != Urgency.NORMAL && request.urgency() != Urgency.OPTIONAL;
  }

  private boolean isQuiesceRequest() {
    return request.urgency() == Urgency.QUIESCE || request.urgency() == Urgency.FINAL;
  }

  boolean isDeferringInputs(Activation<?, ?> activation) {
    return isQuiescing(activation) && deferredBytes < MAX_DEFERRED_BYTES;
  }

  boolean tryDeferInput(Activation<?, ?> activation, Input input) {
    boolean isDeferred =
        ((input instanceof Input.Expiry expiry && !expiry.timer.isForRetry && !input.isForStore())
                || input instanceof Input.Update
                || input instanceof Input.WatchChange
                || refusedCalls.contains(input))
            && isDeferringInputs(activation);
    deferredBytes += isDeferred ? input.size : 0;
    return isDeferred;
  }

  /** Cuts a restartable chain: the call does not start, and its callback waits for the move. */
  boolean tryRefuseCall(Activation<?, ?> activation, Call<?> call) {
    if (!call.isRestartable
        || !isQuiesceRequest()
        || !isQuiescing(activation)
        || activation.isEnded()) {
      return false;
    }
    refusedCalls.add(call);
    if (activation.isInTurn) {
      unreleasedCalls.add(call);
    }
    return true;
  }

  /** Lets the calls of the running input start after all, because the actor ends in it. */
  void withdrawRefusals() {
    unreleasedCalls.forEach(call -> call.outcome = null);
  }

  /**
   * Stops the actor or declines after {@code input}, if the time has come; returns whether the
   * request has no further effect.
   */
  boolean poll(Activation<?, ?> activation, Input input) {
    isFinished |= isRelease;
    unreleasedCalls.clear();

    refusedCalls.remove(input);
    abortRetriesIfLast(activation);

    boolean mustStay =
        (request.urgency() == Urgency.OPTIONAL || request.urgency() == Urgency.URGENT_OPTIONAL)
            && activation.hasUnmovableSubscription();
    StoreClaim claim = activation.getExtras().claim;
    int startLoadCount = claim != null && isUrgentRequest() ? claim.startLoadCount : 0;
    boolean isAwaitingOutcome =
        activation.getPendingCallCount() > refusedCalls.size() + startLoadCount
            && !(isUrgentRequest()
                && request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER);
    boolean isIdle = !mustStay && !activation.isOwingReply() && !isAwaitingOutcome;
    if (isFinished || !(isIdle || isOverdue || mustStay)) {
      return isFinished && !isBetweenAttempts;
    }
    isFinished = true;
    if (isIdle) {
      stop(activation, null);
    } else if (request.urgency() == Urgency.FINAL
        && (request.isForced() || !activation.isOwingReply())) {
      stop(activation, describeActivity(activation));
    } else {
      activation.emit(new Output.Declined(true, describeActivity(activation)));
      isBetweenAttempts = request.urgency() == Urgency.QUIESCE;
    }
    return !isBetweenAttempts;
  }

  /** No later attempt follows a final one, and the callees stop with the cluster. */
  private void abortRetriesIfLast(Activation<?, ?> activation) {
    RetryTimers timers = activation.getExtras().retryTimers;
    if (timers != null
        && !isFinished
        && (request.urgency() == Urgency.FINAL
            || request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER)) {
      timers.abortAll();
    }
  }

  private static String describeActivity(Activation<?, ?> activation) {
    if (activation.hasWaitingCaller()) {
      return "callers waited for its replies";
    } else if (!activation.isOwingReply()) {
      return AWAITING_OUTCOMES;
    } else if (activation.isAwaitingRetry()) {
      return "it awaited the next attempt of a retry";
    }
    return activation.mayNeedTimers()
        ? "it held back its move"
        : "a persisted change waited for the checkpoint store";
  }

  /** Stops the actor if that loses nothing or is forced; {@code activity} is null if it is idle. */
  private void stop(Activation<?, ?> activation, @Nullable String activity) {
    String loss = activity == null ? null : "it was stopped while " + activity;
    if (request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER) {
      refuseState(activation, loss);
      return;
    }
    Actor<?, ?> actor = Objects.requireNonNull(activation.getActor());
    StateExport saved;
    boolean isDurable;
    try {
      saved = StateExport.saveState(activation, actor);
      isDurable = actor.isStateDurable();
    } catch (Throwable failure) {
      activation.reportFailure(activation.toString(), failure);
      refuseState(activation, "saveState threw " + failure.getClass().getName());
      return;
    }
    byte[] state = saved.getSentState();
    // A commanded drain waits for the write, and a forced one may not.
    StoreClaim claim = activation.getExtras().claim;
    isDurable |= !request.isForced() && claim != null && claim.isWrittenAtShutdown;
    if (state == null) {
      refuseState(
          activation, AWAITING_OUTCOMES.equals(activity) ? null : loss); // No state lacks them.
    } else if (activity != null && !request.isForced()) {
      activation.emit(new Output.Declined(true, activity));
    } else if (request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITHOUT_HOST) {
      refuseState(activation, isDurable ? loss : "no other member runs its kind or accepts it");
    } else if (state.length > getMaxStateLength(activation)) {
      refuseState(
          activation,
          isDurable
              ? loss
              : "state length=" + state.length + " exceeds " + getMaxStateLength(activation));
    } else {
      activation.getExtras().stateExport = saved;
      ActivationLifecycle.end(
          activation,
          StopReason.MIGRATED,
          null,
          saved.getOwnState(),
          describeMoveLoss(activation, loss));
    }
  }

  private @Nullable String describeMoveLoss(Activation<?, ?> activation, @Nullable String loss) {
    return request.urgency() == Urgency.URGENT_UNASKED && activation.hasUnmovableSubscription()
        ? "its timers or watches ended, because it had to leave a host with delayed links"
        : loss;
  }

  /** Returns the details of the state in an activation's {@link Output.Stopped}, once. */
  public static @Nullable StateExport takeStateExport(Activation<?, ?> activation) {
    StateExport saved = activation.getExtras().stateExport;
    activation.getExtras().stateExport = null;
    return saved;
  }

  private long getMaxStateLength(Activation<?, ?> activation) {
    return request.mode() == HandOverRequest.Mode.MOVE
        ? activation.executor.environment.maxMessageBytes()
        : activation.executor.environment.maxDrainedStateBytes();
  }

  /** Handles an actor whose state does not move; {@code loss} is what stopping it loses. */
  private void refuseState(Activation<?, ?> activation, @Nullable String loss) {
    if (request.mode() == HandOverRequest.Mode.MOVE
        || request.mode() == HandOverRequest.Mode.MOVE_WITH_BACKLOG
        || (loss != null && !request.isForced())) {
      activation.emit(
          new Output.Declined(
              false,
              loss == null ? "it has unhandled messages, and no state to move them with" : loss));
    } else if (!request.isForced() && holdsDoubtfulSave(activation)) {
      activation.emit(new Output.Declined(true, DOUBTFUL_SAVE));
    } else {
      // A stop of all hosts drops such saves on purpose, as for the restore of a backup.
      boolean dropsSave =
          request.mode() == HandOverRequest.Mode.MOVE_OR_SHUT_DOWN && holdsDoubtfulSave(activation);
      ActivationLifecycle.end(
          activation,
          StopReason.SHUTDOWN,
          null,
          null,
          loss == null && dropsSave ? DOUBTFUL_SAVE : loss);
    }
  }

  private boolean holdsDoubtfulSave(Activation<?, ?> activation) {
    StoreClaim claim = activation.getExtras().claim;
    return areSavesInDoubt && claim != null && claim.isSaveInDoubt;
  }
}
