package io.kinetra.core.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.HandOverRequest.Urgency;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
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

  /** How many refused calls of one chain may be repeated. */
  private static final int MAX_RETRY_COUNT = 3;

  private static final int MAX_DEFERRED_BYTES = 4 << 20;
  private static final String OUTCOME_LOSS =
      "it was stopped while it awaited the outcomes of calls";

  private final HandOverRequest request;

  /** The calls that this request has refused, and whose callbacks have yet to run. */
  private final List<Input> refusedCalls = new ArrayList<>(0);

  /** The refused calls beyond {@link #MAX_RETRY_COUNT}, which count as part of an endless loop. */
  private final List<Input> retriedCalls = new ArrayList<>(0);

  /** The calls that were refused during the running input, which the data loop has not seen. */
  private final List<Call<?>> unreleasedCalls = new ArrayList<>(0);

  /** For each pending call that follows a refusal, the retries that have led to it. */
  private final Object2IntOpenHashMap<Input> retryCounts = new Object2IntOpenHashMap<>(0);

  private long deferredBytes;
  private volatile boolean isFinished;

  /**
   * Whether it was declined, but holds back calls until the next request, so that no loop restarts.
   */
  private boolean isBetweenAttempts;

  boolean isOverdue;

  public HandOver(HandOverRequest request) {

    this.request = request;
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
      retriedCalls.addAll(previous.retriedCalls);
      deferredBytes = previous.deferredBytes;
      retryCounts.putAll(previous.retryCounts);
    }
    return this;
  }

  /** A reply that the actor owes may need a timer or a further call, so both then go on. */
  private boolean isQuiescing(Activation<?, ?> activation) {
    return (!isFinished || isBetweenAttempts) && isUrgentRequest() && !activation.mayNeedTimers();
  }

  private boolean isUrgentRequest() {
    return request.urgency() == Urgency.URGENT || isRefusingRequest();
  }

  private boolean isRefusingRequest() {
    return request.urgency() == Urgency.REFUSE_CALLS || request.urgency() == Urgency.FORCED;
  }

  boolean isDeferringInputs(Activation<?, ?> activation) {
    return isQuiescing(activation) && deferredBytes < MAX_DEFERRED_BYTES;
  }

  boolean tryDeferInput(Activation<?, ?> activation, Input input) {
    boolean isDeferred =
        ((input instanceof Input.Expiry && !input.isForStore())
                || input instanceof Input.Update
                || input instanceof Input.WatchChange
                || retriedCalls.contains(input))
            && isDeferringInputs(activation);
    deferredBytes += isDeferred ? input.size : 0;
    return isDeferred;
  }

  boolean tryRefuseCall(Activation<?, ?> activation, Call<?> call) {
    if (!isRefusingRequest()
        || !isQuiescing(activation)
        || call.isStoreCall()
        || activation.isEnded()) {
      return false;
    }
    Input cause = activation.isInTurn ? activation.getRunningInput() : null;
    if (cause instanceof Input.Message) {
      return false;
    }
    int retryCount = retryCounts.getOrDefault(cause, 0);
    boolean isRetry = refusedCalls.contains(cause);
    if (isRetry && retryCount >= MAX_RETRY_COUNT) {
      retriedCalls.add(call);
    } else if (isRetry
        && request.urgency() != Urgency.FORCED
        && call.timeoutNanos <= HandOverRequest.FORCED_WAIT_NANOS) {
      // It ends within the last attempt. Refusals in a row would exhaust the actor's own retries.
      retryCounts.put(call, retryCount + 1);
      return false;
    } else {
      refusedCalls.add(call);
      retryCounts.put(call, isRetry ? MAX_RETRY_COUNT : retryCount);
    }
    if (cause != null) {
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
    unreleasedCalls.clear();
    retryCounts.removeInt(input);
    refusedCalls.remove(input);
    retriedCalls.remove(input);
    boolean mustStay =
        request.urgency() == Urgency.OPTIONAL && activation.hasUnmovableSubscription();
    StoreClaim claim = activation.getExtras().claim;
    int startLoadCount = claim != null && isUrgentRequest() ? claim.startLoadCount : 0;
    boolean isAwaitingOutcome =
        activation.getPendingCallCount() > retriedCalls.size() + startLoadCount
            && !(isUrgentRequest()
                && request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITH_CLUSTER);
    boolean isIdle = !mustStay && !activation.isOwingReply() && !isAwaitingOutcome;
    if (isFinished || !(isIdle || isOverdue || mustStay)) {
      return isFinished && !isBetweenAttempts;
    }
    isFinished = true;
    if (isIdle) {
      stop(activation, null);
    } else if (request.urgency() == Urgency.FORCED) {
      stop(activation, describeForcedStop(activation));
    } else {
      activation.emit(new Output.Declined(true));
      isBetweenAttempts = isRefusingRequest();
    }
    return !isBetweenAttempts;
  }

  private static String describeForcedStop(Activation<?, ?> activation) {
    if (activation.hasWaitingCaller()) {
      return "it was stopped while callers waited for its replies";
    } else if (!activation.isOwingReply()) {
      return OUTCOME_LOSS;
    }
    return activation.mayNeedTimers()
        ? "it was stopped while it held back its move"
        : "it was stopped while a persisted change waited for the checkpoint store";
  }

  private void stop(Activation<?, ?> activation, @Nullable String loss) {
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
    if (state == null) {
      refuseState(activation, OUTCOME_LOSS.equals(loss) ? null : loss); // No state lacks them.
    } else if (request.mode() == HandOverRequest.Mode.SHUT_DOWN_WITHOUT_HOST) {
      refuseState(
          activation, isDurable ? loss : "no other member can run its kind or has room for it");
    } else if (state.length > getMaxStateLength(activation)) {
      refuseState(
          activation,
          isDurable
              ? loss
              : "state length=" + state.length + " exceeds " + getMaxStateLength(activation));
    } else {
      activation.getExtras().stateExport = saved;
      activation.end(StopReason.MIGRATED, null, saved.getOwnState(), loss);
    }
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
    if (request.mode() == HandOverRequest.Mode.MOVE) {
      activation.emit(new Output.Declined(false));
    } else {
      activation.end(StopReason.SHUTDOWN, null, null, loss);
    }
  }
}
