package io.kinetra.core.control.readiness;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.membership.MembershipConfig;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.PathMessages.PathProbe;
import io.kinetra.core.wire.PathMessages.PathProbeAck;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * Tests this node's direct paths. One statistic covers cut links, heavy loss, long delays and a
 * path that drops full-size datagrams.
 *
 * <p>A <em>trial</em> sends two probes to one peer, one of them of full size, and passes if both
 * are answered within half the probe timeout. A healthy node, with good links to half of the
 * members, passes at least 40% of its trials. Trials run while the {@link FailureSum} is positive,
 * so an undisturbed node needs one per check.
 */
final class PathTest {
  private static final int TRIALS_PER_TICK = 2;
  private static final int BOTH_ACKS = 3;

  /** Reached after 2.5 s without an answer: a trial adds 1 to the sum, and a late one 2. */
  private static final int MEMBER_LIMIT = 40;

  /** High enough that a node which would fail as a member does not pass by chance. */
  private static final int JOINER_LIMIT = 16;

  /** What a pass takes off the sum, so a member must pass 20% of its trials. */
  private static final int MEMBER_CREDIT = 5;

  private static final int JOINER_CREDIT = 3;

  /**
   * A trial that has not timed out. Bit 0 of {@code ackMask} is its small probe, and bit 1 the
   * other.
   */
  private record Trial(long startNanos, int ackMask) {}

  private final PeerCycle peers;
  private final boolean isMember;
  private final long checkPeriodNanos;
  private final long roundNanos;
  private final long tickNanos;
  private final long timeoutNanos;
  private final Int2ObjectLinkedOpenHashMap<Trial> trials = new Int2ObjectLinkedOpenHashMap<>(2);

  /** There is no evidence against a new process, so its first pass suffices. */
  private FailureSum sum = new FailureSum(JOINER_LIMIT, 1);

  /** Odd for a member and even for a joiner, because a member that merges runs both tests. */
  private int trialNumber;

  private long lastTrialNanos = Durations.DISTANT_PAST;
  private long lastPassNanos;
  private long proofNanos = Durations.DISTANT_PAST;
  private long deadlineNanos;
  private boolean isFullSizeLost;

  PathTest(Config config, PeerCycle peers, boolean isMember) {
    this.isMember = isMember;
    trialNumber = isMember ? 1 : 0;
    this.peers = peers;
    checkPeriodNanos = config.get(MembershipConfig.PATH_CHECK_PERIOD);
    roundNanos = config.get(MembershipConfig.PROBE_PERIOD);
    timeoutNanos = config.get(MembershipConfig.PROBE_TIMEOUT) / 2;
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
  }

  /** Starts over. A member passes until it is shown to fail, and a joiner the other way round. */
  void start(long nowNanos, SeededRandom random) {
    sum = isMember ? new FailureSum(MEMBER_LIMIT, 0) : new FailureSum(JOINER_LIMIT, JOINER_LIMIT);
    trials.clear();
    deadlineNanos = nowNanos + (isMember ? random.nextLong(checkPeriodNanos) : 0);
  }

  boolean isFailing() {
    return sum.isFailing();
  }

  /** Returns whether the last answered trial lacks the answer to its full-size probe. */
  boolean isFullSizeLost() {
    return isFullSizeLost;
  }

  /** Returns the start of the last trial whose pass has brought the sum to 0. */
  long getProofNanos() {
    return proofNanos;
  }

  /** Starts a check within a round. */
  void requestCheck() {
    deadlineNanos = Math.min(deadlineNanos, lastTrialNanos + roundNanos);
  }

  boolean isTimely(long nowNanos, PathProbeAck ack) {
    return nowNanos - ack.echoNanos() <= timeoutNanos;
  }

  void handleAck(long nowNanos, PathProbeAck ack) {
    if (peers.countPeers() == 0
        || ack.number() == PathProbe.CENSUS_NUMBER
        || ack.number() % 2 != trialNumber % 2) {
      return;
    }
    Trial trial = trials.get(ack.number());
    if (trial == null || !isTimely(nowNanos, ack)) {
      // A link repairs a loss within a round trip, but a delay holds up its whole stream.
      sum.add(ack.isPadded() ? 1 : 0);
    } else if (trial.ackMask() != BOTH_ACKS) {
      int ackMask = trial.ackMask() | (ack.isPadded() ? 2 : 1);
      trials.put(ack.number(), new Trial(trial.startNanos(), ackMask));
      isFullSizeLost = ackMask == 1;
      lastPassNanos = ackMask == BOTH_ACKS ? nowNanos : lastPassNanos;
      sum.add(ackMask == BOTH_ACKS ? -(isMember ? MEMBER_CREDIT : JOINER_CREDIT) : 0);
      proofNanos = ackMask == BOTH_ACKS && sum.getValue() == 0 ? trial.startNanos() : proofNanos;
    }
    scheduleTrials(nowNanos);
  }

  void poll(long nowNanos) {
    if (nowNanos < getNextDeadlineNanos()) {
      return;
    }
    trials.values().removeIf(trial -> nowNanos - trial.startNanos() > timeoutNanos);
    for (int count = sum.getValue() == 0 || isSaturated() ? 1 : TRIALS_PER_TICK;
        count > 0;
        count--) {
      NodeAddress peer = peers.takePeer();
      sum.add(1);
      trialNumber = trialNumber % (1 << 30) + 2;
      trials.put(trialNumber, new Trial(nowNanos, 0));
      peers.send(peer, new PathProbe(trialNumber, nowNanos, /* isPadded= */ true));
      peers.send(peer, new PathProbe(trialNumber, nowNanos, /* isPadded= */ false));
    }
    lastTrialNanos = nowNanos;
    scheduleTrials(nowNanos);
  }

  long getNextDeadlineNanos() {
    return peers.countPeers() == 0 ? Durations.NEVER : deadlineNanos;
  }

  /** Without a recent pass, one trial per round is enough to notice a recovery. */
  private boolean isSaturated() {
    return sum.isAtLimit() && lastTrialNanos - lastPassNanos > timeoutNanos;
  }

  private void scheduleTrials(long nowNanos) {
    long intervalNanos =
        sum.getValue() == 0 ? checkPeriodNanos : isSaturated() ? roundNanos : tickNanos;
    deadlineNanos = Math.max(nowNanos, lastTrialNanos + intervalNanos);
  }
}
