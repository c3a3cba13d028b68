package io.kinetra.core.control.readiness;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.Durations;
import io.kinetra.core.control.membership.MembershipConfig;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.PathMessages.PathProbe;
import io.kinetra.core.wire.PathMessages.PathProbeAck;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;

/**
 * Tests whether this node reaches a quorum directly. Any two members that do have a neighbour in
 * common, which can relay between them. A sample cannot tell 49% from 51%, so unless a clear
 * majority of it answers, a census goes on to ping every peer, repeatedly and for longer than a
 * pause.
 */
final class Census {
  /** The peers that are pinged first, for as long as a good link may take to answer. */
  private static final int SAMPLE_SIZE = 6;

  /** Afterwards, a tick has this many pings, which rises to one for every eighth peer. */
  private static final int MIN_BATCH_SIZE = 32;

  /** Gives each peer of the silent half seven attempts, so a good link is missed once in 10^7. */
  private static final int PINGS_PER_PEER = 4;

  private final PeerCycle peers;
  private final long tickNanos;
  private final long timeoutTickCount;
  private final ObjectLinkedOpenHashSet<NodeAddress> pingedPeers = new ObjectLinkedOpenHashSet<>(0);
  private final ObjectLinkedOpenHashSet<NodeAddress> answeredPeers =
      new ObjectLinkedOpenHashSet<>(0);
  private int tickCount;
  private int pingCount;
  private long deadlineNanos = Durations.NEVER;
  private boolean isFailing = true;
  private boolean isPadded;

  Census(Config config, PeerCycle peers) {
    this.peers = peers;
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
    timeoutTickCount = config.get(MembershipConfig.PROBE_TIMEOUT) / tickNanos;
  }

  boolean isFailing() {
    return isFailing;
  }

  /** Makes the pings of a small census full-size, until one passes. */
  void padPings() {
    isPadded = true;
  }

  /** Starts a census unless one runs. */
  void start(long nowNanos) {
    deadlineNanos =
        deadlineNanos == Durations.NEVER && peers.countPeers() > 0 ? nowNanos : deadlineNanos;
  }

  /** Ends any census with the result {@code hasFailed}. */
  void finish(boolean hasFailed) {
    isFailing = hasFailed;
    isPadded &= hasFailed;
    pingedPeers.clear();
    pingedPeers.trim();
    answeredPeers.clear();
    answeredPeers.trim();
    tickCount = 0;
    pingCount = 0;
    deadlineNanos = Durations.NEVER;
  }

  void handleAck(NodeAddress peer, PathProbeAck ack) {
    if (ack.number() == PathProbe.CENSUS_NUMBER
        && pingedPeers.contains(peer)
        && answeredPeers.add(peer)) {
      // A lead of two standard deviations is unlikely for a node that reaches less than half.
      int lead = 2 * answeredPeers.size() - pingedPeers.size();
      boolean isSampleGood =
          !isFailing
              && lead > 0
              && (3 * lead > pingedPeers.size() || lead * lead > 4 * pingedPeers.size());
      if (isSampleGood || peers.formsQuorumWith(answeredPeers)) {
        finish(/* hasFailed= */ false);
      }
    }
  }

  void poll(long nowNanos) {
    if (nowNanos < deadlineNanos) {
      return;
    }
    int peerCount = peers.countCensusPeers();
    // A joiner's sample may have shrunk since the last answer.
    boolean hasPassed = peers.formsQuorumWith(answeredPeers);
    if (hasPassed
        || (tickCount >= timeoutTickCount * 3 / 2 && pingCount >= PINGS_PER_PEER * peerCount)) {
      finish(!hasPassed);
      return;
    }
    deadlineNanos = nowNanos + tickNanos;
    // A large census first waits for the view that usually makes it needless.
    boolean isLarge = peerCount > PINGS_PER_PEER * MIN_BATCH_SIZE;
    long sampleTickCount = timeoutTickCount / (isLarge ? 1 : 2);
    boolean isSample = tickCount++ < sampleTickCount && !isFailing;
    int maxPingCount =
        pingCount
            + (isSample
                ? SAMPLE_SIZE
                : Math.max(MIN_BATCH_SIZE, Math.min(pingCount / 4, peerCount / 8)));
    List<NodeAddress> sample = isSample ? List.copyOf(pingedPeers) : List.of();
    for (int i = 0;
        i < (sample.isEmpty() ? peerCount : sample.size()) && pingCount < maxPingCount;
        i++) {
      NodeAddress peer = sample.isEmpty() ? peers.takeCensusPeer() : sample.get(i);
      pingedPeers.add(peer);
      if (!answeredPeers.contains(peer)) {
        pingCount++;
        peers.send(peer, new PathProbe(PathProbe.CENSUS_NUMBER, nowNanos, isPadded && !isLarge));
      }
    }
  }

  long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
