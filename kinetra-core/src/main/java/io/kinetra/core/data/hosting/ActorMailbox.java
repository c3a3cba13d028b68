package io.kinetra.core.data.hosting;

import io.kinetra.api.Outcome;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Mailbox;
import io.kinetra.core.actor.Turn;
import io.kinetra.core.data.BacklogTrend;
import io.kinetra.core.data.migration.PendingStart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The inputs and the scheduling state of an actor that has work. An idle actor has none. */
final class ActorMailbox extends Mailbox {
  private static final long INITIAL_COST_NANOS = 5_000;
  private static final int MAX_SAMPLE_RATIO = 32;
  private static final int COST_WEIGHT_SHIFT = 3;

  final HostedActor actor;

  /** A suspension, a loss or the check of a refusal, which goes before all other inputs. */
  @Nullable Input urgentInput;

  /** Learns whether the actor has started. */
  @Nullable PendingStart pendingStart;

  /** Whether the actor waits in a run queue. */
  boolean isQueued;

  /** Whether the actor has yet to learn of a resumption, which follows {@link #urgentInput}. */
  boolean isResumeDue;

  /** The turn that holds some of the inputs now. */
  @Nullable Turn turn;

  /**
   * Whether a request was refused for its delay since the actor was last idle, unless a later one
   * was admitted to wait for a backlog.
   */
  boolean isShedding;

  /** Whether the actor's start callback has yet to return. */
  boolean isStarting;

  /** Answers the lookups, watches and creations that wait for the start callback to end. */
  @Nullable List<Runnable> startListeners;

  /** Whether the actor holds its messages. */
  boolean isGateClosed;

  /** The heap monitor's pauses that have not ended; the actor gets no turn while there is one. */
  int pauseCount;

  /** What requests get while the actor holds only one-way messages. */
  Outcome.@Nullable Refused<?> requestRefusal;

  /** While it is in a run queue: the queue of the timer that caused that, if any. */
  @Nullable TimerRunQueue timerOrigin;

  /** The turns between that timer's expiry and this mailbox's turn. */
  int timerDepth;

  /** The generation of {@link #timerOrigin} in which this mailbox entered its run queue. */
  int timerGeneration;

  /** When this mailbox entered its run queue. */
  long readyNanos;

  /** Null while the waiting inputs are little work and have not been found to be an overload. */
  @Nullable BacklogTrend trend;

  /** When the latest turn that could handle messages ended. */
  long lastOpenTurnNanos = Long.MIN_VALUE / 2;

  private long steadyCostNanos = INITIAL_COST_NANOS;

  ActorMailbox(HostedActor actor) {
    super(/* hasGate= */ true);
    this.actor = actor;
    actor.mailbox = this;
  }

  /**
   * Returns the expected time of all waiting inputs. Only repeated slow turns raise it much,
   * because a single one may be a pause of the process, a collection or the first run of some code.
   */
  long estimateWorkNanos() {
    return getCount() * steadyCostNanos;
  }

  /** Takes the gate and the handler time from a turn that has ended. */
  void observeTurn(Turn ended) {
    lastOpenTurnNanos = isGateClosed ? lastOpenTurnNanos : ended.getEndNanos();
    isGateClosed = actor.activation.isHoldingMessages();
    long costNanos =
        ended.handledCount == 0 ? steadyCostNanos : ended.getHandlerNanos() / ended.handledCount;

    long maxNanos = MAX_SAMPLE_RATIO * Math.max(steadyCostNanos, INITIAL_COST_NANOS);
    steadyCostNanos += (Math.min(costNanos, maxNanos) - steadyCostNanos) >> COST_WEIGHT_SHIFT;
  }

  /** Returns whether a turn would have an input. */
  boolean isRunnable() {
    return urgentInput != null
        || (actor.isRunning() && pauseCount == 0 && (isResumeDue || hasInput(isGateClosed)));
  }

  /** Returns whether a new mailbox would be the same. */
  boolean isDisposable() {
    return getCount() == 0 && pendingStart == null && !isGateClosed && pauseCount == 0;
  }

  /**
   * Lets a turn on a worker start no further handler, although its copy of the lease allows one.
   */
  void cancelTurn() {
    if (turn != null) {
      turn.cancel();
    }
  }
}
