package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's estimate of whether unanswered probes are its own fault: Lifeguard's health multiplier.
 *
 * <p>A direct answer that needed a retry, a late answer and a late timer each raise one score. An
 * answer to a first ping lowers it, and so does each round. The score divides the probe budget, so
 * that probes cannot keep an overloaded machine overloaded, and it delays verdicts. A split does
 * not raise it: there, a member answers the first ping or none.
 */
public final class LocalHealth {
  /** What the detector notices on behalf of the node's verdict on whether it can serve. */
  public enum Symptom {
    /** A ping was lost, or a link has stalled at either end. */
    LOSS,
    /** The control loop was paused or starved. */
    LATE_TIMER
  }

  /** The limit on the score, which delays a verdict by 1.5 s with the default retry interval. */
  static final int MAX_SCORE = 12;

  /** Linux's default {@code rmem_max}, which is half of the buffer that a socket then gets. */
  private static final int MAX_LOSSLESS_BACKLOG_BYTES = 212_992;

  /** What the kernel charges to that buffer beyond a datagram's length. */
  private static final int DATAGRAM_OVERHEAD_BYTES = 1_024;

  /** Paused members receive as much from each other, and further pings must fit their buffers. */
  private static final int MAX_MEMBER_BACKLOG_COUNT = 64;

  private final boolean isEnabled;
  private final long isolationTimeoutNanos;
  private int score;
  private long lastReceiveNanos;
  private long backlogBytes;
  private long memberDatagramCount;
  private final List<Symptom> symptoms = new ArrayList<>(2);

  LocalHealth(Config config) {
    isEnabled = config.get(MembershipConfig.LOCAL_HEALTH);
    // Below the probe timeout, so that isolation is known before the first suspicion that it
    // causes.
    isolationTimeoutNanos = config.get(MembershipConfig.PROBE_TIMEOUT) * 3 / 4;
  }

  /** Returns whether {@code symptom} has occurred since the last call for it. */
  public boolean takeSymptom(Symptom symptom) {
    return symptoms.remove(symptom);
  }

  void recordSymptom(Symptom symptom) {
    if (!symptoms.contains(symptom)) {
      symptoms.add(symptom);
    }
  }

  boolean isEnabled() {
    return isEnabled;
  }

  int getScore() {
    return score;
  }

  /** Returns the divisor of the probe budget, from 1 to 32. */
  int getMultiplier() {
    return 1 << Math.min(5, score / 2);
  }

  boolean isPoor() {
    return score >= MAX_SCORE / 2;
  }

  void raiseScore(int pointCount) {
    score = isEnabled ? Math.min(MAX_SCORE, score + pointCount) : 0;
  }

  void lowerScore() {
    score = Math.max(0, score - 1);
  }

  /** Counts a datagram that was read from the control socket, whatever its content. */
  public void countDatagram(int length) {
    backlogBytes += length + DATAGRAM_OVERHEAD_BYTES;
  }

  /** Returns whether the datagrams since the last call were too few to fill any socket's buffer. */
  boolean takeBacklogCompleteness() {
    boolean isComplete =
        backlogBytes < MAX_LOSSLESS_BACKLOG_BYTES && memberDatagramCount < MAX_MEMBER_BACKLOG_COUNT;
    memberDatagramCount = 0;
    backlogBytes = 0;
    return isComplete;
  }

  void recordReceive(long nowNanos) {
    lastReceiveNanos = nowNanos;
    memberDatagramCount++;
  }

  /** Returns whether this node's silences are worth other nodes' probes. */
  boolean mayAccuse(long nowNanos) {
    return !isEnabled || (!isPoor() && nowNanos - lastReceiveNanos <= isolationTimeoutNanos);
  }
}
