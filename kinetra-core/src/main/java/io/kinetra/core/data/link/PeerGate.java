package io.kinetra.core.data.link;

import io.kinetra.core.random.SeededRandom;

/**
 * Chooses which of the new messages to one peer make up an admit share. Each offered message earns
 * that share of its cost as credit, and an admitted one spends its whole cost. So large messages
 * and a dominant flow, such as the calls to a hot actor, get what the others leave.
 */
final class PeerGate {
  /** The cost of a message beyond its length, in bytes. */
  private static final int MESSAGE_COST = 256;

  private static final int DOMINANT_LEAD = 8;

  /** A flow that has had the peer to itself for this many requests starves nobody. */
  private static final int SOLE_FLOW_RUN_LENGTH = 1_024;

  /** The credit that other flows may borrow from a dominant one. */
  private static final int MAX_DEBT = 64 * MESSAGE_COST;

  /** A request may also borrow the cost of one that is this many times larger. */
  private static final int SIZE_RATIO = 16;

  /** The time without use after which the credits start anew. */
  private static final long EPISODE_GAP_NANOS = 1_000_000_000;

  /**
   * At any share, all senders together admit one small request in this time. The peer then either
   * keeps answering, or finds that it cannot serve.
   */
  private static final long MAX_REQUEST_INTERVAL_NANOS = 250_000_000;

  /** Several times the interval between two requests at the lowest share. */
  private static final long LARGE_INPUT_NANOS = 10_000_000_000L;

  /** The peer's own share. */
  final AdmitShare share = new AdmitShare();

  private long largeInputEndNanos = Long.MIN_VALUE;
  private long answerEndNanos = Long.MIN_VALUE;
  private long episodeEndNanos;
  private long lastRequestNanos;
  private double requestCredit;
  private double oneWayCredit;
  private int maxCost;

  // A Boyer-Moore majority vote over recent requests.
  private long leadingFlow;
  private int lead;
  private int leadingRunLength = SOLE_FLOW_RUN_LENGTH;

  /**
   * Returns whether a request of {@code flow} is admitted.
   *
   * @param isLinkQueued whether it would wait in the link, where it delays every other flow
   */
  boolean tryAdmitRequest(
      long nowNanos, int level, int senderCount, int length, long flow, boolean isLinkQueued) {
    int cost = MESSAGE_COST + length;
    long gapNanos = Math.min(nowNanos - lastRequestNanos, EPISODE_GAP_NANOS);
    lastRequestNanos = nowNanos;
    double minShare = Math.min(1, (double) gapNanos / MAX_REQUEST_INTERVAL_NANOS / senderCount);
    continueEpisode(nowNanos, cost, flow);
    leadingFlow = lead == 0 ? flow : leadingFlow;
    boolean isLeading = flow == leadingFlow;
    lead = isLeading ? Math.min(lead + 1, 8 * DOMINANT_LEAD) : lead - 1;
    leadingRunLength = isLeading ? Math.min(leadingRunLength + 1, SOLE_FLOW_RUN_LENGTH) : 0;
    boolean hasDominantFlow = lead >= DOMINANT_LEAD && leadingRunLength < SOLE_FLOW_RUN_LENGTH;
    if (hasDominantFlow && isLeading && isLinkQueued) {
      return false;
    }
    requestCredit +=
        Math.max(AdmitShare.toShare(level) * cost, minShare * Math.min(cost, MAX_DEBT));
    maxCost = Math.max(maxCost, cost);
    int maxDebt =
        Math.max(
            hasDominantFlow && !isLeading ? MAX_DEBT : 0,
            cost < maxCost / SIZE_RATIO ? maxCost : 0);
    boolean isAdmitted = level == 0 || requestCredit + maxDebt >= cost;
    requestCredit -= isAdmitted ? cost : 0;
    return isAdmitted;
  }

  void recordLargeInput(long nowNanos) {
    largeInputEndNanos = nowNanos + LARGE_INPUT_NANOS;
  }

  /** Records an answer to a datagram from this node's overload. Earlier replies have then begun. */
  void recordAnswerInOverload(long nowNanos) {
    answerEndNanos = nowNanos + LARGE_INPUT_NANOS;
  }

  /** Returns whether the peer has lately shown that its replies are no part of a large load. */
  boolean hasOnlySmallReplies(long nowNanos) {
    return nowNanos < answerEndNanos && nowNanos >= largeInputEndNanos;
  }

  /** Returns whether a one-way message is admitted; they may exceed the share by {@code burst}. */
  boolean tryAdmitOneWay(long nowNanos, int level, int length, long burstBytes) {
    int cost = MESSAGE_COST + length;
    continueEpisode(nowNanos, MESSAGE_COST, length);
    oneWayCredit += AdmitShare.toShare(level) * cost;
    boolean isAdmitted = oneWayCredit + burstBytes >= cost;
    oneWayCredit -= isAdmitted ? cost : 0;
    return isAdmitted;
  }

  /** A pair that rarely talks starts with a random credit, so that all pairs admit the share. */
  private void continueEpisode(long nowNanos, int cost, long salt) {
    if (nowNanos >= episodeEndNanos) {
      requestCredit = Math.floorMod(SeededRandom.mix(nowNanos + salt), cost);
      oneWayCredit = 0;
      maxCost = 0;
    }
    episodeEndNanos = nowNanos + EPISODE_GAP_NANOS;
  }
}
