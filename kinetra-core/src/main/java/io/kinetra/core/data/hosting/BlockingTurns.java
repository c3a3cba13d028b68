package io.kinetra.core.data.hosting;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/**
 * Accounts for the turns that block the data loop. Evicting the node would only move their actors
 * to the next one, so their time does not count against the node's progress. In return, actors
 * whose turns make other requests time out get at most half of the loop's time.
 *
 * <p>Each such turn adds its length to a debt, which all other time pays off. A loop that does not
 * catch up with its input in that time is starved, and earns no further excuse by it.
 *
 * <p>Every blocking turn is also followed by a gap, in which the actors that have lately blocked
 * the loop wait. A redirect, a claim or a move takes several round trips, and without the gap each
 * of them would wait for another turn.
 */
final class BlockingTurns extends DataComponent {
  /** Longer turns in a row would look like a queue to the admit shares, whose target is 50 ms. */
  static final long MIN_TURN_NANOS = 25_000_000;

  /** Shorter turns are ordinary load for the node's progress. */
  private static final long MIN_EXCUSED_TURN_NANOS = 100_000_000;

  /** For this long after a turn, the measured delay of the input is that from before it. */
  private static final long INPUT_MEASUREMENT_NANOS = 100_000_000;

  private static final long MAX_TIMELY_DELAY_NANOS = 250_000_000;

  private static final int MAX_NAME_COUNT = 1_024;

  /** A turn is this many times as long as the gap after it. */
  private static final int GAP_DIVISOR = 8;

  /** The time without a blocking turn after which {@link #blockingNames} is cleared. */
  private static final long NAME_EXPIRY_NANOS = 10_000_000_000L;

  private final Mailboxes mailboxes;
  private final long handlerTimeoutNanos;

  /** Beside shorter turns, a request is answered in time even if they never cease. */
  private final long minDebtTurnNanos;

  /** The debt above which the actors that have caused it wait. */
  private final long deferralDebtNanos;

  /** A debt that only ever new names can exceed; the node then counts as unable to serve. */
  private final long maxDebtNanos;

  /** Names and not activations, because an actor may stop after each turn. */
  private final ObjectLinkedOpenHashSet<ActorKey> debtors = new ObjectLinkedOpenHashSet<>(0);

  private final ObjectLinkedOpenHashSet<ActorKey> blockingNames = new ObjectLinkedOpenHashSet<>(0);

  private long gapEndNanos = Long.MIN_VALUE / 2;
  private long debtEndNanos = Long.MIN_VALUE / 2;
  private long debtTurnEndNanos;
  private long timelyNanos;
  private long excusedNanos;

  BlockingTurns(DataContext context, Mailboxes mailboxes) {
    super(context);
    this.mailboxes = mailboxes;
    handlerTimeoutNanos = ExecutorConfig.getSerialTimeoutNanos(config);
    deferralDebtNanos = Math.min(config.get(DataConfig.REQUEST_TIMEOUT), handlerTimeoutNanos);
    minDebtTurnNanos = deferralDebtNanos / 2;
    maxDebtNanos = deferralDebtNanos + handlerTimeoutNanos;
  }

  /** Returns how long a turn from {@code startNanos} may last before it counts against the node. */
  long getMaxExcusedNanos(long startNanos) {
    if (debtEndNanos <= startNanos) {
      return handlerTimeoutNanos;
    }
    long usedNanos = Math.max(debtEndNanos - startNanos, startNanos - findTimelyNanos(startNanos));
    return Math.max(0, Math.min(handlerTimeoutNanos, maxDebtNanos - usedNanos));
  }

  /** Returns the last time during the debt at which the loop was not behind with its input. */
  private long findTimelyNanos(long nowNanos) {
    return nowNanos - debtTurnEndNanos >= INPUT_MEASUREMENT_NANOS
            && links.getInputDelayNanos() <= MAX_TIMELY_DELAY_NANOS
        ? nowNanos
        : timelyNanos;
  }

  /** Records a turn; {@code blockedNanos} is {@code handlerNanos} without the process's pauses. */
  void recordTurn(HostedActor actor, long startNanos, long handlerNanos, long blockedNanos) {
    links.recordBlockingTurn(startNanos + handlerNanos);
    if (startNanos - gapEndNanos > NAME_EXPIRY_NANOS) {
      blockingNames.clear();
    }
    // A turn beyond the timeout is a fault of its own, for which no other actor must wait.
    gapEndNanos =
        blockedNanos > handlerTimeoutNanos
            ? startNanos
            : startNanos + handlerNanos + blockedNanos / GAP_DIVISOR;
    addName(blockingNames, actor.getKey());
    if (handlerNanos < MIN_EXCUSED_TURN_NANOS) {
      return;
    }
    excusedNanos += Math.min(blockedNanos, getMaxExcusedNanos(startNanos));
    if (blockedNanos < minDebtTurnNanos) {
      return;
    }
    timelyNanos = debtEndNanos <= startNanos ? startNanos : findTimelyNanos(startNanos);
    debtTurnEndNanos = startNanos + handlerNanos;
    if (debtEndNanos <= startNanos) {
      debtEndNanos = startNanos;
      debtors.clear();
    }
    // The time beyond handlerTimeoutNanos has counted against the node, and is no debt.
    long debtNanos = Math.min(blockedNanos, handlerTimeoutNanos);
    debtEndNanos = Math.min(debtEndNanos, startNanos + maxDebtNanos) + blockedNanos + debtNanos;
    addName(debtors, actor.getKey());
  }

  private static void addName(ObjectLinkedOpenHashSet<ActorKey> names, ActorKey key) {
    names.addAndMoveToLast(key);
    if (names.size() > MAX_NAME_COUNT) {
      names.removeFirst();
    }
  }

  /** Returns the excused time since the last call. */
  long takeExcusedNanos() {
    long takenNanos = excusedNanos;
    excusedNanos = 0;
    return takenNanos;
  }

  /**
   * Returns whether {@code mailbox}, which has just left its run queue, must wait; it then returns
   * there by itself.
   */
  boolean tryDefer(ActorMailbox mailbox) {
    long resumeNanos = getResumeNanos(mailbox.actor);
    if (resumeNanos <= time.getNowNanos() || mailbox.urgentInput != null) {
      return false;
    }
    mailbox.isQueued = true;
    time.scheduleAt(
        resumeNanos,
        () -> {
          mailbox.isQueued = false;
          mailboxes.schedule(mailbox);
        });
    return true;
  }

  /** Returns the time until which {@code actor} must wait, which is usually in the past. */
  private long getResumeNanos(HostedActor actor) {
    long nowNanos = time.getNowNanos();
    long debtResumeNanos = debtEndNanos - deferralDebtNanos;
    if (debtResumeNanos > nowNanos && debtors.contains(actor.getKey())) {
      return debtResumeNanos;
    }
    return gapEndNanos > nowNanos && blockingNames.contains(actor.getKey())
        ? gapEndNanos
        : nowNanos;
  }
}
