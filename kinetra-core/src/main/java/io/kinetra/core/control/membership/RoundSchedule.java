package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;

/**
 * Times the periodic probes and selects their targets.
 *
 * <p>In round r every node probes the member that lies a pseudo-random distance d(r) after it. The
 * targets of a round are thus a permutation of the members, and each member is probed once per
 * period, where independent draws would leave a geometric tail. Pings carry the round number, and a
 * node that lags by two or more catches up, so no clocks need to agree.
 */
final class RoundSchedule {
  private final long periodNanos;
  private long round = 1;
  private long deadlineNanos = Long.MAX_VALUE;

  RoundSchedule(Config config) {
    periodNanos = config.get(MembershipConfig.PROBE_PERIOD);
  }

  void start(long nowNanos, SeededRandom random) {
    deadlineNanos = nowNanos + random.nextLong(periodNanos);
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  long getRound() {
    return round;
  }

  /** Starts the next round if it is due, skipping those that a pause made this node miss. */
  boolean tryAdvance(long nowNanos) {
    if (nowNanos < deadlineNanos) {
      return false;
    }
    long elapsedCount = (nowNanos - deadlineNanos) / periodNanos + 1;
    round += elapsedCount;
    deadlineNanos += elapsedCount * periodNanos;
    return true;
  }

  /** Stays one round behind the peer, since overtaking it would make the rounds race ahead. */
  void observePeerRound(long peerRound) {
    round = Math.max(round, peerRound - 1);
  }

  /** Returns this round's distance, between 1 and {@code memberCount - 1}. */
  int getDistance(int memberCount) {
    return 1 + (int) Long.remainderUnsigned(SeededRandom.mix(round), memberCount - 1);
  }
}
