package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.Output;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The application's timers. A due timer of an actor enters its mailbox only when the work from
 * earlier timers of such actors has nearly ended, or has waited in its receivers for {@link
 * #RECEIVER_TIMEOUT_NANOS}. So an overload by many ticks makes timers late, and fills no mailbox or
 * run queue in which a request would wait. See journal/timer-backpressure.md.
 */
final class ActorTimers extends DataComponent {
  private static final long IDLE_RETRY_NANOS = 2_000_000_000;

  /** This many ticks and their messages fit into the {@link InputBatch}, and stay in the cache. */
  private static final int MAX_WINDOW_SIZE = 16;

  /** The handler time of a window of slower timers. */
  private static final long WINDOW_NANOS = 2 * Scheduler.QUANTUM_NANOS;

  /** The longest time for which the receivers of earlier timers' messages keep a window full. */
  private static final long RECEIVER_TIMEOUT_NANOS = 100_000_000;

  final TimerThrottle throttle;
  private final Mailboxes mailboxes;
  private final RunQueues runQueues;
  private final ClaimChecks claimChecks;

  /** The queues that have a due timer. */
  private final ObjectArrayList<TimerRunQueue> dueQueues = new ObjectArrayList<>();

  ActorTimers(DataContext context, Mailboxes mailboxes, ClaimChecks claimChecks) {
    super(context);
    this.mailboxes = mailboxes;
    this.claimChecks = claimChecks;
    runQueues = mailboxes.runQueues;
    throttle = new TimerThrottle(context, mailboxes);
  }

  /** Starts a timer of {@code owner}, which is null for the node. */
  void startTimer(@Nullable HostedActor owner, Output.StartTimer start) {
    ArmedTimer armed = new ArmedTimer(this, owner, start);
    armed.entry = time.scheduleAt(start.dueNanos(), armed);
    start.timer().setRegistration(armed);
  }

  /** The timers of one actor keep their order, even if its cost changes between them. */
  void handleDue(ArmedTimer armed) {
    HostedActor owner = armed.owner;
    ArmedTimer latest = owner == null ? null : ArmedTimer.findLatestDue(owner);
    if (owner == null || armed.timer.isAwaited()) {
      deliverExpiriesUpTo(latest);
      deliverExpiry(armed);
      return;
    }
    TimerRunQueue queue =
        latest == null ? runQueues.getTimerQueue(owner) : Objects.requireNonNull(latest.queue);
    if (queue.dueTimers.isEmpty()) {
      dueQueues.add(queue);
    }
    armed.joinQueue(queue, latest);
  }

  /** Counts a one-way message that an actor has sent. */
  void observeTell() {
    TimerRunQueue origin = runQueues.getTimerOrigin();
    if (origin != null) {
      throttle.addInput(origin);
    }
  }

  /** Returns when {@link #releaseTimers} takes a timer, unless a turn must run before that. */
  long getNextDeadlineNanos() {
    long deadlineNanos = Long.MAX_VALUE;
    for (int index = 0; index < dueQueues.size(); index++) {
      deadlineNanos = Math.min(deadlineNanos, computeReleaseNanos(dueQueues.get(index)));
    }
    return Math.max(deadlineNanos, time.getNowNanos());
  }

  private long computeReleaseNanos(TimerRunQueue queue) {
    int freeCount = countFreeEntries(queue);
    if (freeCount > 0) {
      return throttle.getReleaseNanos(queue);
    }
    return freeCount + queue.pendingReceiverCount > 0
        ? Math.max(throttle.getReleaseNanos(queue), queue.lastReleaseNanos + RECEIVER_TIMEOUT_NANOS)
        : Long.MAX_VALUE;
  }

  boolean canReleaseTimers() {
    return getNextDeadlineNanos() <= time.getNowNanos();
  }

  /** Fills the window of each queue with its oldest timers. */
  void releaseTimers() {
    for (int index = dueQueues.size() - 1; index >= 0; index--) {
      TimerRunQueue queue = dueQueues.get(index);
      if (computeReleaseNanos(queue) > time.getNowNanos()) {
        continue;
      }
      if (countFreeEntries(queue) <= 0) {
        queue.resetPendingReceivers();
      }
      queue.lastReleaseNanos = time.getNowNanos();
      long windowSize = throttle.getMaxWindowSize(queue);
      int batchedCount = runQueues.countBatchedInputs();
      runQueues.setTimerOrigin(queue, 0);
      int maxCount = Math.min(countFreeEntries(queue), queue.dueTimers.size());
      for (long count = Math.min(maxCount, windowSize); count > 0; count--) {
        ArmedTimer armed = queue.dueTimers.remove();
        if (armed.queue != null) {
          throttle.addInput(queue);
          deliverExpiry(armed);
        }
      }
      if (runQueues.countBatchedInputs() > batchedCount) {
        runQueues.batchTimerOrigin = queue;
      }
      if (queue.dueTimers.isEmpty()) {
        dueQueues.remove(index);
      }
    }
    runQueues.setTimerOrigin(null, 0);
  }

  /** Returns how late the oldest waiting timer is, or 0. */
  long computeDelayNanos() {
    long oldestNanos = time.getNowNanos();
    for (int index = 0; index < dueQueues.size(); index++) {
      oldestNanos = Math.min(oldestNanos, dueQueues.get(index).dueTimers.element().dueNanos);
    }
    return time.getNowNanos() - oldestNanos;
  }

  private static int countFreeEntries(TimerRunQueue queue) {
    long costNanos = Objects.requireNonNull(queue.dueTimers.element().owner).getCostNanos();
    return (int) Math.min(1 + WINDOW_NANOS / (1 + costNanos), MAX_WINDOW_SIZE)
        - queue.pendingExpiryCount
        - queue.pendingReceiverCount;
  }

  private void deliverExpiriesUpTo(@Nullable ArmedTimer latest) {
    if (latest != null) {
      ArrayDeque<ArmedTimer> waiting = new ArrayDeque<>();
      for (ArmedTimer armed = latest; armed != null; armed = armed.previousDue) {
        waiting.push(armed);
      }
      waiting.forEach(this::deliverExpiry);
    }
  }

  private void deliverExpiry(ArmedTimer armed) {
    armed.leaveQueue();
    armed.removeFromOwner();
    if (armed.timer.isIdleTimer() && claimChecks.areSavesInDoubt()) {
      startTimer(
          armed.owner, new Output.StartTimer(armed.timer, time.getNowNanos() + IDLE_RETRY_NANOS));
    } else {
      mailboxes.add(armed.owner, new Input.Expiry(armed.timer));
    }
  }
}
