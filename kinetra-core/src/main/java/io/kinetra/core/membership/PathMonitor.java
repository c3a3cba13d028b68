package io.kinetra.core.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Detects that this node's path drops full-size datagrams while small ones pass, as with a wrong
 * MTU.
 *
 * <p>A trial is one full-size round trip to a random peer. After a failure, each further trial also
 * asks that peer for a full-size round trip to a third member, as a control. Only a failed trial
 * with a successful control counts against this node, so neither a silent peer nor a fault of the
 * whole network does. An impaired node stops answering probes, and the others evict it.
 */
final class PathMonitor {
  private static final int FAILURE_LIMIT = 10;
  private static final int INCONCLUSIVE_LIMIT = 6;

  /** Long enough for an eviction; afterwards a node that is still a member tests its path again. */
  private static final long IMPAIRMENT_NANOS = 10_000_000_000L;

  private final MemberTable table;
  private final MessageSender sender;
  private final SeededRandom random;
  private final long periodNanos;
  private long nextCheckNanos;
  private long impairedUntilNanos;
  private long trialNumber;
  private boolean isTrialPending;
  private boolean isControlAcked;
  private int failureCount;
  private int inconclusiveCount;

  PathMonitor(Config config, MemberTable table, MessageSender sender, SeededRandom random) {
    this.table = table;
    this.sender = sender;
    this.random = random;
    periodNanos = config.get(MembershipConfig.PATH_CHECK_PERIOD);
  }

  void start(long nowNanos) {
    endCheck();
    impairedUntilNanos = 0;
    nextCheckNanos = nowNanos + random.nextLong(periodNanos);
  }

  boolean isImpaired(long nowNanos) {
    return nowNanos < impairedUntilNanos;
  }

  /** Evaluates the previous round's trial, and starts the next one if it failed or one is due. */
  void runRound(long nowNanos) {
    if (isTrialPending) {
      recordFailure(nowNanos);
    }
    if (isTrialPending || nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + periodNanos;
      startTrial();
    }
  }

  void handleAck(long nonce, boolean isIndirect) {
    if (isIndirect) {
      isControlAcked |= nonce == trialNumber;
    } else if (trialNumber - nonce < FAILURE_LIMIT) {
      // Even a late ack proves that full-size datagrams pass in both directions.
      endCheck();
    }
  }

  private void recordFailure(long nowNanos) {
    failureCount += isControlAcked ? 1 : 0;
    inconclusiveCount = isControlAcked ? 0 : inconclusiveCount + 1;
    if (failureCount >= FAILURE_LIMIT) {
      impairedUntilNanos = nowNanos + IMPAIRMENT_NANOS;
      nextCheckNanos = impairedUntilNanos;
    }
    if (failureCount >= FAILURE_LIMIT || inconclusiveCount >= INCONCLUSIVE_LIMIT) {
      endCheck();
    }
  }

  private void startTrial() {
    IntList peers = table.selectAlivePeers(random, 2);
    if (peers.size() < 2) {
      endCheck();
      return;
    }
    Envelope envelope = new Envelope(++trialNumber, -1, true);
    sender.sendPing(new Ping(envelope, table.getEntry(peers.getInt(0), false)));
    if (isTrialPending) {
      sender.sendProbeRequests(
          peers.subList(0, 1), envelope, List.of(table.getEntry(peers.getInt(1), false)));
    }
    isTrialPending = true;
    isControlAcked = false;
  }

  private void endCheck() {
    isTrialPending = false;
    failureCount = 0;
    inconclusiveCount = 0;
  }
}
