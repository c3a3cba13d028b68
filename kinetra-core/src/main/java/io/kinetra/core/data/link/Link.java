package io.kinetra.core.data.link;

import io.kinetra.core.timer.DeadlineHeap;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The state shared with one generation of one peer. While it is idle, all buffers are null. */
final class Link {
  /** Bounds the halves whose counterparts were lost to about 45 KiB. */
  private static final int MAX_PENDING_HALF_COUNT = 64;

  static final long NEVER = DeadlineHeap.NEVER;

  /** The wait for the window from which requests are shed; a lost datagram costs less. */
  private static final long TOLERATED_WAIT_NANOS = 150_000_000;

  private static final long WAIT_NANOS_PER_LEVEL = 6_000_000;
  private static final int LOCAL_HOP_WINDOW_BYTES = 56 << 10;

  final int slot;

  /** Whether the peer runs on another machine. */
  final boolean isRemote;

  final PathEstimator path;

  /** Shared by all links to the peer's machine. */
  final RetryBudget budget;

  /** The peer's refutation number in its last accepted datagram. */
  int peerRefutation;

  /** Present once the link has carried frames between two routers. */
  @Nullable Trunk trunk;

  /** Whether the link has carried frames to or from a router. */
  boolean isHop;

  /** Until then the peer is told the admit shares behind this router; 0 if it is not. */
  long subscriptionEndNanos;

  /** Until then the peer is this node's router only as a last resort. */
  long avoidanceEndNanos;

  long nextTrialNanos;

  /** Present while the peer fails as a router. */
  RouterSelector.@Nullable Trial trial;

  /** The share of the peer's network queue; null while the peer admits everything. */
  @Nullable AdmitShare peerNetworkShare;

  /** The {@link LinkTable#inputCount} for which {@link #isClear} holds. */
  long checkedInputCount;

  /** See {@link AdmissionGate#findClearLink}. */
  boolean isClear;

  boolean isDropped;
  boolean isFlushScheduled;
  boolean hasNearTimer;
  long farTimerNanos = NEVER;

  // The outgoing stream.
  @Nullable SendQueue queue;
  int firstUnackedSequence;
  long holdEndNanos;
  long ackedBytes;

  /** The position after this node's last message to the peer; routers' frames do not move it. */
  long messageEndPosition;

  boolean isStalled;

  /** Whether a probe is due and waits for the {@link #budget}. */
  boolean isProbePending;

  /** Whether unsent records wait for the window while the peer is answering. */
  boolean isWindowLimited;

  /** Present once the link has carried a large message. */
  @Nullable DelayWindow delayWindow;

  /** Null while the direct path carries everything. */
  @Nullable PathCondition condition;

  /** Present once the link has sent a burst. */
  @Nullable JumboPath jumbo;

  /** Whether the direct path has delivered a segment of nearly the maximum length. */
  boolean hasCarriedLongSegment;

  // The incoming stream.
  int nextReceiveSequence;

  /** The first segment that the peer is not known to have sent. */
  int peerEndSequence;

  /** The peer's last timestamp less the local time of its arrival. */
  int echoOffsetTicks;

  /** The timestamp of the last datagram that arrived on the direct path. */
  int directTimestamp;

  /**
   * The relay that also gets the next datagram, in case the direct path fails in that direction.
   */
  int copyRelaySlot = PathCondition.NO_RELAY;

  /** See {@link StreamHeader#hasReordering}. */
  boolean hasReordering;

  long ackDeadlineNanos = NEVER;
  long gapReportDeadlineNanos = NEVER;

  /** Whether the peer's retransmission timer runs for data that no datagram has acknowledged. */
  boolean isUrgentAckPending;

  /**
   * Whether the next datagram asks the peer to repeat what it sent before this node's admission.
   */
  boolean needsRepeat;

  /** The segments that cannot be delivered yet, by sequence number. */
  @Nullable Int2ObjectOpenHashMap<byte[]> bufferedSegments;

  @Nullable PartialMessage partialMessage;

  /** The halves of split datagrams that await their other halves, by tag and oldest first. */
  private @Nullable Long2ObjectLinkedOpenHashMap<byte[]> pendingHalves;

  Link(int slot, boolean isRemote, PathEstimator path, RetryBudget budget) {
    this.isRemote = isRemote;
    this.budget = budget;
    this.slot = slot;
    this.path = path;
  }

  int getQueuedBytes() {
    return queue == null ? 0 : queue.getQueuedBytes();
  }

  /** Returns the number of bytes that were ever queued. */
  long getEndPosition() {
    return ackedBytes + getQueuedBytes();
  }

  /** A hop within a machine must not overflow its ring, because the socket costs far more. */
  int getWindowBytes() {
    return Math.min(
        delayWindow == null
            ? path.getWindowBytes()
            : Math.min(path.getWindowBytes(), delayWindow.getLimitBytes()),
        isHop && !isRemote ? LOCAL_HOP_WINDOW_BYTES : Integer.MAX_VALUE);
  }

  /** Returns how long a new record would wait for the window; a silent peer's pause is left out. */
  long estimateWaitNanos(long nowNanos) {
    if (!isWindowLimited || queue == null) {
      return 0;
    }
    long waitNanos = queue.estimateWaitNanos(nowNanos);
    return delayWindow == null
        ? waitNanos
        : Math.max(waitNanos, delayWindow.estimateTransferNanos(queue.getUnsentBytes()));
  }

  /** Returns whether this hop's router sheds, or its ends wait long for a core of their machine. */
  boolean isLocalHopSlow(long nowNanos) {
    return (peerNetworkShare != null && peerNetworkShare.isShedding(nowNanos))
        || (queue != null
            && StreamHeader.toNanos(path.getSmoothedRttTicks()) > ShareController.TARGET_NANOS);
  }

  /** Returns the level of the {@link AdmitShare} of the unsent records. */
  int getLevel(long nowNanos) {
    long excessNanos = estimateWaitNanos(nowNanos) - TOLERATED_WAIT_NANOS;
    return excessNanos <= 0
        ? 0
        : (int) Math.min(excessNanos / WAIT_NANOS_PER_LEVEL, AdmitShare.MAX_LEVEL);
  }

  Trunk getOrCreateTrunk() {
    if (trunk == null) {
      trunk = new Trunk();
    }
    return trunk;
  }

  int getEndSequence() {
    return firstUnackedSequence + (queue == null ? 0 : queue.getSegmentCount());
  }

  boolean hasGap() {
    return peerEndSequence - nextReceiveSequence > 0;
  }

  /** Returns the room for a stream header and segments in one datagram. */
  int getMaxBodyLength() {
    return condition == null ? Records.MAX_BODY_LENGTH : Records.BASE_BODY_LENGTH;
  }

  /** Returns whether the next datagram may be a jumbo one, which no relay would carry. */
  boolean canSendJumbo() {
    return jumbo != null
        && jumbo.isConfirmed
        && condition == null
        && copyRelaySlot == PathCondition.NO_RELAY;
  }

  boolean hasRelay() {
    return condition != null && condition.hasRelay();
  }

  /** Returns the counterpart of {@code half}, or else keeps it and returns null. */
  byte @Nullable [] matchHalf(long tag, byte[] half) {
    Long2ObjectLinkedOpenHashMap<byte[]> halves =
        pendingHalves == null ? new Long2ObjectLinkedOpenHashMap<>(1) : pendingHalves;
    byte[] other = halves.remove(tag ^ 1);
    if (other == null) {
      halves.put(tag, half);
    }
    if (halves.size() > MAX_PENDING_HALF_COUNT) {
      halves.removeFirst();
    }
    pendingHalves = halves.isEmpty() ? null : halves;
    return other;
  }

  /** A fragmented message of which the first {@code receivedLength} bytes have arrived. */
  static final class PartialMessage {
    final byte[] buffer;
    final int length;
    int receivedLength;

    PartialMessage(byte[] buffer, int length) {
      this.buffer = buffer;
      this.length = length;
    }
  }
}
