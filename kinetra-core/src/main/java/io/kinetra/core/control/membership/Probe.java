package io.kinetra.core.control.membership;

import org.jspecify.annotations.Nullable;

/** One continuous period during which a member has answered none of this node's pings. */
final class Probe {
  /** Why a probe was started. */
  enum Trigger {
    /** The round schedule selected the member. */
    SCHEDULE,
    /** A sweep selected the member. */
    SWEEP,
    /**
     * Another member or a stalled link reported silence, or an earlier verdict must be checked
     * again.
     */
    REPORT
  }

  final int slot;
  final Trigger trigger;

  /** The number of ticks since the first ping. Ticks do not advance while the process is paused. */
  int age;

  /** The tick of the first ping; an ack of an earlier ping says nothing about this period. */
  long firstTick = Long.MAX_VALUE;

  /** If not 0, no budget delays the probe, and a ping of this tick or a later one needs an ack. */
  long requiredTick;

  long lastPingTick;
  long startNanos;

  /** The round number that the first ping carries, or 0. */
  long round;

  /** The pings since the last pause of this process that may have lost their acks. */
  @Nullable PingRecord pings;

  /** Whether this process has paused since the first ping, so that {@link #age} lags. */
  boolean isInterrupted;

  int deferralCount;
  int holdCount;

  boolean isTimedOut;
  boolean isGossipPending;

  /** Whether another member has accused the subject too. */
  boolean isConfirmed;

  Probe(int slot, Trigger trigger) {
    this.slot = slot;
    this.trigger = trigger;
  }

  boolean isRequired() {
    return requiredTick != 0;
  }

  /** Withdraws the accusation of a refuted incarnation, and goes back to {@code maxAge}. */
  void rewind(int maxAge) {
    age = Math.min(age, maxAge);
    pings = null;
    isTimedOut = false;
    isGossipPending = false;
    isConfirmed = false;
  }
}
