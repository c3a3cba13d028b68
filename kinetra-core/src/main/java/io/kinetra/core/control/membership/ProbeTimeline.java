package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;

/**
 * The ages, in ticks, at which a probe acts. With the defaults (125 ms per tick):
 *
 * <pre>
 * direct pings    0 1 2 7 12 17 18 19, then every fifth
 * indirect pings    1 2      17 18 19
 * suspect         18
 * dead            25 if another member confirms the silence, otherwise 28
 * </pre>
 *
 * <p>The attempts around the timeout follow the longest tolerated pause, so they suffice even if
 * the member's receive buffer overflowed during that pause.
 */
final class ProbeTimeline {
  private static final int INITIAL_ATTEMPT_COUNT = 3;
  private static final int SPARSE_ATTEMPT_INTERVAL = 5;

  /** The ticks from the timeout to the earliest verdict: one more attempt, and time for its ack. */
  private static final int MIN_SUSPICION_TICKS = 3;

  private final int timeoutAge;
  private final int minVerdictAge;
  private final int maxVerdictAge;

  ProbeTimeline(Config config) {
    timeoutAge = MembershipConfig.getTickCount(config, MembershipConfig.PROBE_TIMEOUT);
    minVerdictAge =
        Math.max(
            timeoutAge + MIN_SUSPICION_TICKS,
            MembershipConfig.getTickCount(config, MembershipConfig.MIN_VERDICT_TIMEOUT));
    maxVerdictAge =
        Math.max(
            minVerdictAge,
            MembershipConfig.getTickCount(config, MembershipConfig.MAX_VERDICT_TIMEOUT));
  }

  /** A busy or unhealthy node makes only the first and the final attempts. */
  boolean isDirectAttemptDue(int age, boolean isReduced) {
    return age == 0
        || isIndirectAttemptDue(age)
        || (!isReduced && age % SPARSE_ATTEMPT_INTERVAL == INITIAL_ATTEMPT_COUNT - 1);
  }

  /**
   * Returns the ticks for which a required probe does not age after its first ping: a good path's
   * longest round trip. Quick retries would multiply the traffic on a slow network.
   */
  int getHoldTickCount() {
    return timeoutAge / 2;
  }

  boolean isIndirectAttemptDue(int age) {
    return age > 0 && (age < INITIAL_ATTEMPT_COUNT || Math.abs(age - timeoutAge) <= 1);
  }

  /** Returns whether an ack at {@code age} answered one of the first two attempts in time. */
  boolean isPrompt(int age) {
    return age < INITIAL_ATTEMPT_COUNT;
  }

  /** Returns whether a round trip is short enough for a probe: 1.25 s with the defaults. */
  boolean isTimely(long roundTripTicks) {
    return roundTripTicks <= timeoutAge / 2 + 1;
  }

  /** Returns the age at which the attempts around the timeout begin. */
  int getFinalAttemptsAge() {
    return Math.max(1, timeoutAge - 1);
  }

  int getTimeoutAge() {
    return timeoutAge;
  }

  int getVerdictAge(boolean isConfirmed, int healthScore) {
    return (isConfirmed ? minVerdictAge : maxVerdictAge) + healthScore;
  }
}
