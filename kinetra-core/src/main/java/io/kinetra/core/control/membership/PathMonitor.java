package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Detects that this node's path drops full-size datagrams while small ones pass, as with a wrong
 * MTU.
 *
 * <p>A trial is one full-size round trip to a random peer, and one success ends a check. After the
 * first failure, the trials double each round, and each also asks its peer for a full-size round
 * trip to a third member, as a control. Only a failed trial with a successful control counts
 * against this node, so neither a silent peer nor a fault of the whole network does. An impaired
 * node stops answering probes, so that the others evict it, until a trial succeeds.
 */
final class PathMonitor {
  private static final int FAILURE_LIMIT = 16;
  private static final int MAX_TRIALS_PER_ROUND = 12;

  /** Trials of one round share a queue, so a verdict needs several rounds. */
  private static final int MIN_ROUND_COUNT = 6;

  private static final int INCONCLUSIVE_ROUND_LIMIT = 5;

  /** The shortest time from one check to a requested one. */
  private static final long MIN_CHECK_INTERVAL_NANOS = 2_000_000_000L;

  private final MemberTable table;
  private final MessageSender sender;
  private final LocalHealth health;
  private final SeededRandom random;
  private final long periodNanos;
  private long nextCheckNanos;
  private long earliestCheckNanos;
  private boolean isImpaired;

  /** The nonce of the latest round's trials. */
  private long nonce;

  /** The number of rounds that the present check has started; 0 between checks. */
  private int roundCount;

  private int pendingControlCount;
  private int failureCount;
  private int inconclusiveRoundCount;

  PathMonitor(
      Config config,
      MemberTable table,
      MessageSender sender,
      LocalHealth health,
      SeededRandom random) {
    this.health = health;
    this.table = table;
    this.sender = sender;
    this.random = random;
    periodNanos = config.get(MembershipConfig.PATH_CHECK_PERIOD);
  }

  void start(long nowNanos) {
    endCheck();
    earliestCheckNanos = 0;
    nextCheckNanos = nowNanos + random.nextLong(periodNanos);
  }

  boolean isImpaired() {
    return isImpaired;
  }

  /** Brings the next check forward, because a link of this node has stalled at either end. */
  void requestCheck() {
    nextCheckNanos = Math.min(nextCheckNanos, earliestCheckNanos);
  }

  /** Evaluates the previous round's trials, and starts more if they failed or a check is due. */
  void runRound(long nowNanos) {
    if (failureCount >= FAILURE_LIMIT && roundCount >= MIN_ROUND_COUNT) {
      isImpaired = true;
      testRecovery(nowNanos);
    } else if (inconclusiveRoundCount >= INCONCLUSIVE_ROUND_LIMIT) {
      endCheck();
    } else if (roundCount > 0 || nowNanos >= nextCheckNanos) {
      earliestCheckNanos = nowNanos + MIN_CHECK_INTERVAL_NANOS;
      nextCheckNanos = nowNanos + periodNanos;
      startTrials();
    }
  }

  void handleAck(long ackNonce, boolean isIndirect) {
    if (isIndirect) {
      if (ackNonce == nonce && pendingControlCount > 0) {
        pendingControlCount--;
        failureCount++;
        inconclusiveRoundCount = 0;
      }
    } else if (nonce - ackNonce < MIN_ROUND_COUNT) {
      // Even a late ack proves that full-size datagrams pass in both directions.
      endCheck();
    }
  }

  /**
   * Sends a trial as a non-member, since peers reject this incarnation by now. If nobody pings this
   * node any more, it has been evicted or cut off, and must resume to find out which.
   */
  private void testRecovery(long nowNanos) {
    IntList peers = table.selectAlivePeers(random, 1);
    if (peers.isEmpty() || !health.hasReceivedRecently(nowNanos)) {
      endCheck();
    } else {
      Entry target = table.getEntry(peers.getInt(0), false);
      sender.sendPingAsNonMember(new Ping(new Envelope(++nonce, -1, true), target));
    }
  }

  private void startTrials() {
    Envelope envelope = new Envelope(++nonce, -1, true);
    int trialCount = Math.min(MAX_TRIALS_PER_ROUND, 1 << Math.min(roundCount, MIN_ROUND_COUNT));
    pendingControlCount = roundCount == 0 ? 0 : trialCount;
    roundCount++;
    inconclusiveRoundCount++;
    for (int i = 0; i < trialCount; i++) {
      IntList peers = table.selectAlivePeers(random, 2);
      if (peers.size() < 2) {
        endCheck();
        return;
      }
      sender.sendPing(new Ping(envelope, table.getEntry(peers.getInt(0), false)));
      if (pendingControlCount > 0) {
        sender.sendProbeRequests(
            peers.subList(0, 1), envelope, List.of(table.getEntry(peers.getInt(1), false)));
      }
    }
  }

  private void endCheck() {
    isImpaired = false;
    roundCount = 0;
    pendingControlCount = 0;
    failureCount = 0;
    inconclusiveRoundCount = 0;
  }
}
