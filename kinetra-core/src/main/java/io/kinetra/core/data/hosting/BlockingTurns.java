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
 * <p>Each such turn adds its length to a debt, which all other time pays off.
 */
final class BlockingTurns extends DataComponent {
  /** Shorter turns are ordinary load. */
  static final long MIN_TURN_NANOS = 100_000_000;

  private static final int MAX_NAME_COUNT = 1_024;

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

  private long debtEndNanos = Long.MIN_VALUE / 2;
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
    return Math.max(0, Math.min(handlerTimeoutNanos, maxDebtNanos - (debtEndNanos - startNanos)));
  }

  void recordTurn(HostedActor actor, long startNanos, long blockedNanos) {
    excusedNanos += Math.min(blockedNanos, getMaxExcusedNanos(startNanos));
    if (blockedNanos < minDebtTurnNanos) {
      return;
    }
    if (debtEndNanos <= startNanos) {
      debtEndNanos = startNanos;
      debtors.clear();
    }
    debtEndNanos = Math.min(debtEndNanos, startNanos + maxDebtNanos) + 2 * blockedNanos;
    debtors.addAndMoveToLast(actor.getKey());
    if (debtors.size() > MAX_NAME_COUNT) {
      debtors.removeFirst();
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
    long resumeNanos = debtEndNanos - deferralDebtNanos;
    if (resumeNanos <= time.getNowNanos()
        || mailbox.urgentInput != null
        || !debtors.contains(mailbox.actor.getKey())) {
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
}
