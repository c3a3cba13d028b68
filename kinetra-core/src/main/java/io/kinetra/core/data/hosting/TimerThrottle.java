package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;

/**
 * Limits the rate of the work from actors' timers although the loop has time for more. A tick also
 * loads what this loop's budget does not see: the other loops and the routers on its cores, and the
 * network stack. So while requests queue on this node or machine, and timers are a good part of the
 * load, that rate falls. Each {@link TimerRunQueue} has the same limit and its own debt, so the
 * queues with the most inputs slow down first. See journal/timer-backpressure.md.
 */
final class TimerThrottle extends DataComponent {
  /** A tick with very many messages delays the next one by at most this. */
  private static final long MAX_DEBT_NANOS = 1_000_000_000;

  private static final long INTERVAL_NANOS = 50_000_000;

  /** A longer interval is a pause, which says nothing about the load. */
  private static final long MAX_INTERVAL_NANOS = 200_000_000;

  private static final double SMOOTHING_NANOS = 500_000_000;

  /** The times in which the rate falls or rises by a factor of e, roughly. */
  private static final double DECREASE_NANOS = 500_000_000;

  private static final double INCREASE_NANOS = 1_500_000_000;

  /** Timers that cause at most this share of the node's inputs are not its load. */
  private static final double MIN_INPUT_SHARE = 0.25;

  /** Timers that take at most this share of the time do not slow the network stack. */
  private static final double MIN_TIME_SHARE = 0.125;

  /** A limit that is this many times the actual rate ends. */
  private static final int MAX_LIMIT_RATIO = 2;

  /** The credit that a timer needs to join another in one window. */
  private static final int INPUTS_PER_TIMER = 32;

  private final Mailboxes mailboxes;

  // Decaying sums.
  private double timerInputCount;
  private double timerNanos;
  private double inputCount;
  private double observedNanos;

  private long lastReleasedCount;
  private long intervalStartNanos;

  /** The time that each input from a timer costs, or 0 without a limit. */
  private long nanosPerInput;

  /** When the present limit began. No queue has credit from before that. */
  private long limitStartNanos;

  TimerThrottle(DataContext context, Mailboxes mailboxes) {
    super(context);
    this.mailboxes = mailboxes;
    intervalStartNanos = time.getNowNanos();
  }

  /** Counts an expiry from {@code queue}, or a one-way message that has followed from one. */
  void addInput(TimerRunQueue queue) {
    timerInputCount++;
    if (nanosPerInput > 0) {
      long nowNanos = time.getNowNanos();
      long startNanos = Math.max(getReleaseNanos(queue), nowNanos - INTERVAL_NANOS);
      queue.debtEndNanos = Math.min(startNanos + nanosPerInput, nowNanos + MAX_DEBT_NANOS);
    }
  }

  /** Adds the handler time of a poll that has released timers. */
  void addTime(long handlerNanos) {
    timerNanos += handlerNanos;
  }

  /** Returns the earliest time for the release of a timer from {@code queue}. */
  long getReleaseNanos(TimerRunQueue queue) {
    return nanosPerInput == 0 ? Long.MIN_VALUE : Math.max(queue.debtEndNanos, limitStartNanos);
  }

  /** Returns how many timers the present credit of {@code queue} lets leave together. */
  long getMaxWindowSize(TimerRunQueue queue) {
    return nanosPerInput == 0
        ? Long.MAX_VALUE
        : 1
            + Math.max(0, time.getNowNanos() - getReleaseNanos(queue))
                / (INPUTS_PER_TIMER * nanosPerInput);
  }

  void poll() {
    long elapsedNanos = time.getNowNanos() - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    intervalStartNanos += elapsedNanos;
    observedNanos += elapsedNanos;
    inputCount += mailboxes.releasedCount - lastReleasedCount;
    lastReleasedCount = mailboxes.releasedCount;
    updateLimit((double) Math.min(elapsedNanos, MAX_INTERVAL_NANOS));
    double decay = SMOOTHING_NANOS / (SMOOTHING_NANOS + elapsedNanos);
    timerInputCount *= decay;
    timerNanos *= decay;
    inputCount *= decay;
    observedNanos *= decay;
  }

  private void updateLimit(double elapsedNanos) {
    double actualNanos = observedNanos / (1 + timerInputCount);
    if (areTimersTheLoad()) {
      limitStartNanos = nanosPerInput == 0 ? time.getNowNanos() : limitStartNanos;
      nanosPerInput =
          (long)
              Math.min(
                  Math.max((double) nanosPerInput, actualNanos)
                      * (1 + elapsedNanos / DECREASE_NANOS),
                  observedNanos / (1 + MIN_INPUT_SHARE * Math.max(inputCount, timerInputCount)));
    } else if (MAX_LIMIT_RATIO * (double) nanosPerInput > actualNanos) {
      nanosPerInput = (long) (nanosPerInput / (1 + elapsedNanos / INCREASE_NANOS));
    } else {
      nanosPerInput = 0;
    }
  }

  private boolean areTimersTheLoad() {
    return timerInputCount > MIN_INPUT_SHARE * inputCount
        && (links.isInputQueued()
            || (links.isNetworkQueued() && timerNanos > MIN_TIME_SHARE * observedNanos));
  }
}
