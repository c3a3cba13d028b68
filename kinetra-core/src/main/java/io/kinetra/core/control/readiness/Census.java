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
 *
 * <p>Small pings pass a size filter, so an idle member has no reason for a census. One that finds a
 * filter therefore tells its peers, and all behind it leave in one view.
 */
final class Census {
  /** The peers that are pinged first, for as long as a good link may take to answer. */
  private static final int SAMPLE_SIZE = 6;

  /** Afterwards, a tick has this many pings, which rises to one for every eighth peer. */
  private static final int MIN_BATCH_SIZE = 32;

  /** Gives each peer of the silent half seven attempts, so a good link is missed once in 10^7. */
  private static final int PINGS_PER_PEER = 4;

  /** Random loss lets this many small answers in a row precede a full-size one once in 65,536. */
  private static final int SIZE_FILTER_ACK_COUNT = 16;

  private final PeerCycle peers;
  private final long tickNanos;
  private final long noticeIntervalNanos;
  private final long timeoutTickCount;
  private final ObjectLinkedOpenHashSet<NodeAddress> pingedPeers = new ObjectLinkedOpenHashSet<>(0);
  private final ObjectLinkedOpenHashSet<NodeAddress> answeredPeers =
      new ObjectLinkedOpenHashSet<>(0);
  private int tickCount;
  private int pingCount;
  private long deadlineNanos = Durations.NEVER;
  private boolean isFailing = true;
  private boolean isPadded;

  /** The small answers of a census's sample since the last full-size one. */
  private int smallAckCount;

  private boolean isTestingSize;
  private long sizeTestStartNanos = Durations.NEVER;
  private boolean hasSizeFilter;

  /** The next pings that also tell their peers of the size filter that this census has found. */
  private int unsentNoticeCount;

  private long lastNoticeNanos = Durations.DISTANT_PAST;

  Census(Config config, PeerCycle peers) {
    this.peers = peers;
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
    noticeIntervalNanos = config.get(MembershipConfig.PATH_CHECK_PERIOD);
    timeoutTickCount = config.get(MembershipConfig.PROBE_TIMEOUT) / tickNanos;
  }

  boolean isFailing() {
    return isFailing;
  }

  /** Returns whether a large view's quorum answers only small pings. */
  boolean hasSizeFilter() {
    return isFailing && hasSizeFilter && isLarge();
  }

  /**
   * Makes the pings full-size, until a census passes. That costs a large census too much for each
   * lost datagram, so its sample first tests whether the size is the cause.
   */
  void padPings() {
    isPadded = true;
  }

  /** Starts a census with full-size pings, at most once in {@code membership.path_check_period}. */
  void handleSizeFilterNotice(long nowNanos, NodeAddress peer) {
    if (!hasSizeFilter
        && nowNanos - lastNoticeNanos >= noticeIntervalNanos
        && peers.acceptsSizeFilterNotices(peer)) {
      lastNoticeNanos = nowNanos;
      finish(isFailing);
      isPadded = true;
      hasSizeFilter = true;
      start(nowNanos);
    }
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
    hasSizeFilter &= hasFailed;
    isTestingSize = false;
    sizeTestStartNanos = Durations.NEVER;
    smallAckCount = 0;
    unsentNoticeCount = 0;
    pingedPeers.clear();
    pingedPeers.trim();
    answeredPeers.clear();
    answeredPeers.trim();
    tickCount = 0;
    pingCount = 0;
    deadlineNanos = Durations.NEVER;
  }

  void handleAck(NodeAddress peer, PathProbeAck ack) {
    if (ack.number() != PathProbe.CENSUS_NUMBER || !pingedPeers.contains(peer)) {
      return;
    }

    // On a slow path, many answers to the small pings from before the test are still to come.
    boolean isFromSizeTest = ack.echoNanos() >= sizeTestStartNanos;
    if (!ack.isPadded() && (hasSizeFilter || isFromSizeTest || (isTestingSize && isLarge()))) {
      smallAckCount += isFromSizeTest && !answeredPeers.contains(peer) ? 1 : 0;
      if (!hasSizeFilter && smallAckCount >= SIZE_FILTER_ACK_COUNT) {
        hasSizeFilter = true;
        unsentNoticeCount = peers.countCensusPeers();
      }
    } else if (answeredPeers.add(peer)) {
      smallAckCount = 0;

      if ((!isFailing && isSampleGood()) || peers.formsQuorumWith(answeredPeers)) {
        finish(/* hasFailed= */ false);
      }
    }
  }

  /**
   * A lead of two standard deviations is unlikely for a node that reaches less than half. Behind a
   * size filter no further symptom may repeat the census, so it takes three.
   */
  private boolean isSampleGood() {
    int count = pingedPeers.size();
    int lead = 2 * answeredPeers.size() - count;
    return lead > 0
        && (hasSizeFilter ? lead * lead > 9 * count : 3 * lead > count || lead * lead > 4 * count);
  }

  private boolean isLarge() {
    return peers.countCensusPeers() > PINGS_PER_PEER * MIN_BATCH_SIZE;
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
    boolean isLarge = isLarge();
    long sampleTickCount = timeoutTickCount / (isLarge ? 1 : 2);
    boolean isSample = tickCount++ < sampleTickCount && !isFailing && !hasSizeFilter;
    isTestingSize = isSample && isPadded && (isLarge || tickCount > 1);
    // A large census ends with small pings, unless its test has found a filter.
    sizeTestStartNanos =
        isTestingSize || (!isLarge && sizeTestStartNanos != Durations.NEVER)
            ? Math.min(sizeTestStartNanos, nowNanos - tickNanos / 2) // Echoes are rounded down.
            : Durations.NEVER;
    int batchSize =
        hasSizeFilter
            ? MIN_BATCH_SIZE
            : Math.max(MIN_BATCH_SIZE, Math.min(pingCount / 4, peerCount / 8));
    boolean isFullSize = isPadded && (!isLarge || isTestingSize || hasSizeFilter);
    sendPings(nowNanos, isSample, isSample ? SAMPLE_SIZE : batchSize, isFullSize);
  }

  private void sendPings(long nowNanos, boolean isSample, int batchSize, boolean isFullSize) {
    int peerCount = peers.countCensusPeers();
    int maxPingCount = pingCount + batchSize;
    List<NodeAddress> sample = isSample ? List.copyOf(pingedPeers) : List.of();
    for (int i = 0;
        i < (sample.isEmpty() ? peerCount : sample.size()) && pingCount < maxPingCount;
        i++) {
      NodeAddress peer = sample.isEmpty() ? peers.takeCensusPeer() : sample.get(i);
      pingedPeers.add(peer);
      if (unsentNoticeCount > 0 && peers.acceptsSizeFilterNotices(peer)) {
        unsentNoticeCount--;
        peers.send(
            peer, new PathProbe(PathProbe.SIZE_FILTER_NUMBER, nowNanos, /* isPadded= */ false));
      }
      if (!answeredPeers.contains(peer)) {
        pingCount++;
        peers.send(peer, new PathProbe(PathProbe.CENSUS_NUMBER, nowNanos, isFullSize));
        if (isTestingSize) {
          peers.send(peer, new PathProbe(PathProbe.CENSUS_NUMBER, nowNanos, /* isPadded= */ false));
        }
      }
    }
  }

  long getNextDeadlineNanos() {
    return deadlineNanos;
  }
}
