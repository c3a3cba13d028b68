package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;

/**
 * A node's estimate of whether unanswered probes are its own fault (Lifeguard's local health).
 *
 * <p>Late timers and late acks raise a score, and prompt acks lower it. Each point delays sweeps
 * and verdicts by one tick. A node that receives nothing at all is isolated, and accuses nobody to
 * others.
 *
 * <p>A node whose probes are mostly answered only on a retry is lossy. It neither sweeps nor
 * accuses, since the acks of a sweep would keep an overloaded machine overloaded. A split does not
 * look like this: there, a member answers the first ping or none.
 *
 * <p>A node that {@link LagDetector} finds lagged suspends all but one probe per round.
 */
final class LocalHealth {
  /** The limit on the score: 1.5 s with the default retry interval. */
  static final int MAX_SCORE = 12;

  private static final int PENALTY = 2;
  private static final int LOSSY_THRESHOLD = 6;

  private final boolean isEnabled;
  private final long isolationTimeoutNanos;
  private final LagDetector lag;
  private int score;
  private int lossScore;
  private long lastReceiveNanos;

  LocalHealth(Config config) {
    isEnabled = config.get(MembershipConfig.LOCAL_HEALTH);
    // Below the probe timeout, so that isolation is known before the first suspicion that it
    // causes.
    isolationTimeoutNanos = config.get(MembershipConfig.PROBE_TIMEOUT) * 3 / 4;
    lag = new LagDetector(isolationTimeoutNanos);
  }

  boolean isEnabled() {
    return isEnabled;
  }

  int getScore() {
    return score;
  }

  void recordReceive(long nowNanos) {
    lastReceiveNanos = nowNanos;
    lag.recordReceive(nowNanos);
  }

  void recordPromptAck() {
    score = Math.max(0, score - 1);
  }

  /** Records a timer that fired late or an ack that arrived late. */
  void recordLateness() {
    score = isEnabled ? Math.min(MAX_SCORE, score + PENALTY) : 0;
  }

  void recordAnsweredProbe(boolean neededRetry) {
    lossScore = Math.max(0, Math.min(MAX_SCORE, lossScore + (neededRetry ? 1 : -1)));
  }

  /** Records a direct ack; {@code isTimely} is whether a good link can have its round trip. */
  void recordDirectAck(long nowNanos, int slot, long roundTripNanos, boolean isTimely) {
    if (isTimely) {
      lag.recordTimelyAck(nowNanos);
    } else {
      lag.recordLateAck(nowNanos, slot, roundTripNanos);
    }
  }

  boolean isLagged(long nowNanos) {
    return isEnabled && lag.isLagged(nowNanos);
  }

  /** Lets the evidence of loss expire, so that a node that is then cut off still sweeps. */
  void recordRound() {
    lossScore = Math.max(0, lossScore - 1);
    lag.recordRound();
  }

  boolean isLossy() {
    return isEnabled && lossScore >= LOSSY_THRESHOLD;
  }

  boolean isIsolated(long nowNanos) {
    return isEnabled && !hasReceivedRecently(nowNanos);
  }

  boolean mayAccuse(long nowNanos) {
    return !isLossy() && !isIsolated(nowNanos) && !isLagged(nowNanos);
  }

  boolean hasReceivedRecently(long nowNanos) {
    return nowNanos - lastReceiveNanos <= isolationTimeoutNanos;
  }
}
