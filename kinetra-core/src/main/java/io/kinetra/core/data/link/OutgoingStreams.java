package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.wire.link.AckMode;
import io.kinetra.core.wire.link.Frames;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Queues the messages of all links, applies acks, detects losses and runs retransmission timers.
 */
final class OutgoingStreams {
  /** The number of unanswered probes after which a link sends nothing but probes. */
  private static final int SILENT_PROBE_COUNT = 3;

  private static final int PROBED_SEGMENT_COUNT = 4;
  private static final long MAX_PROBE_INTERVAL_NANOS = 1_000_000_000L;
  private static final long STALL_REPORT_INTERVAL_NANOS = 1_000_000_000L;

  /**
   * On a hop the next datagram reveals a loss, so silence usually means that the peer waits for a
   * core.
   */
  private static final long MIN_HOP_TIMEOUT_NANOS = 40_000_000;

  /** While either end sheds, silence usually means that the data or its ack waits in a queue. */
  private static final long MIN_SHEDDING_TIMEOUT_NANOS = 6 * ShareController.TARGET_NANOS;

  private static final int MAX_SPARE_QUEUE_COUNT = 64;

  /** The bytes in flight that all window-limited links share equally. */
  private static final int SHARED_WINDOW_BYTES = 2 << 20;

  private final LinkTable table;
  private final IntConsumer stallHandler;
  private final ArrayDeque<SendQueue> spareQueues = new ArrayDeque<>();
  private int windowLimitedLinkCount;
  private long totalAckedBytes;

  OutgoingStreams(LinkTable table, IntConsumer stallHandler) {
    this.table = table;
    this.stallHandler = stallHandler;
  }

  void enqueue(Link link, byte[] buffer, int offset, int length) {
    SendQueue queue = getOrCreateQueue(link);
    table.counters.queuedBytes +=
        queue.append(buffer, offset, length, Records.getMaxPayloadLength(link.getMaxBodyLength()));
    if (length > Frames.MAX_MESSAGE_LENGTH
        && link.delayWindow == null
        && queue.getQueuedBytes() > AdmissionGate.EMPTY_QUEUE_BYTES) {
      link.delayWindow =
          new DelayWindow(
              table.nowNanos,
              StreamHeader.toNanos(
                  Math.min(link.path.getMinRttTicks(), link.path.getSmoothedRttTicks())),
              totalAckedBytes);
    }
    finishMessage(link, queue);
  }

  /** Returns the writer of a message that fits one record; {@link #endMessage} must follow. */
  WireWriter beginMessage(Link link, int maxLength) {
    return getOrCreateQueue(link).beginRecord(maxLength);
  }

  void endMessage(Link link) {
    SendQueue queue = getOrCreateQueue(link);
    table.counters.queuedBytes +=
        queue.endRecord(Records.getMaxPayloadLength(Records.BASE_BODY_LENGTH));
    finishMessage(link, queue);
  }

  private void finishMessage(Link link, SendQueue queue) {
    queue.canWait = false;
    link.messageEndPosition = link.ackedBytes + queue.getQueuedBytes();
    table.scheduleFlush(link);
  }

  /** Large messages leave part of a link's queue free, so they do not displace frames. */
  boolean hasRoomForFrame(Link hop) {
    return hop.getQueuedBytes() < table.config.peerQueueBytes();
  }

  /** Queues a frame, which on a trunk may wait for others to fill its datagram. */
  void enqueueFrame(
      Link link, WireWriter header, byte[] buffer, int offset, int length, boolean canWait) {
    SendQueue queue = getOrCreateQueue(link);
    boolean isFirst = queue.getUnsentBytes() == 0;
    table.counters.queuedBytes += queue.appendFrame(header, buffer, offset, length);
    queue.canWait = canWait && (isFirst || queue.canWait);
    if (isFirst || !isHeld(link, queue)) {
      table.scheduleFlush(link);
    }
  }

  /** Returns whether the unsent records wait for more. */
  boolean isHeld(Link link, SendQueue queue) {
    return queue.canWait
        && table.nowNanos < link.holdEndNanos
        && queue.getUnsentBytes() <= Records.getMaxPayloadLength(link.getMaxBodyLength());
  }

  /** Notes a new segment. A trunk's next datagram is then either full or a flush delay later. */
  void startHold(Link link) {
    link.holdEndNanos = table.nowNanos + table.config.routerFlushDelayNanos();
  }

  private SendQueue getOrCreateQueue(Link link) {
    SendQueue queue = link.queue;
    if (queue == null) {
      queue = spareQueues.isEmpty() ? new SendQueue(table.pool) : spareQueues.pop();
      link.queue = queue;
    }
    return queue;
  }

  AckBarrier createBarrier(int slot, boolean isUrgent) {
    Link link = table.findLink(slot);
    if (link == null || link.messageEndPosition <= link.ackedBytes) {
      return AckBarrier.COMPLETE;
    }
    if (isUrgent) {
      hurryAck(link);
    }
    long endPosition = link.messageEndPosition;
    return () -> link.isDropped || link.ackedBytes >= endPosition;
  }

  /** Asks the peer to acknowledge what {@code link} holds without delay. */
  void hurryAck(Link link) {
    SendQueue queue = link.queue;
    if (queue != null) {
      // The timer keeps its start, so a lazy segment that is older than one timeout is probed now.
      queue.isAckHurried |= queue.urgentSegmentCount == 0 && queue.getSegmentCount() > 0;
      queue.urgentSegmentCount = queue.getSegmentCount();
      queue.hasBarrier = queue.getUnsentBytes() > 0;
      table.scheduleFlush(link);
    }
  }

  /** Makes the next probe of every link follow its last one after a single timeout. */
  void suspendBackoffs() {
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      Link link = table.findLink(slot);
      if (link != null && link.queue != null) {
        link.queue.isBackoffSuspended = true;
        table.scheduleFlush(link);
      }
    }
  }

  /** Applies the acknowledgement in a validated header. */
  void handleAck(long nowNanos, Link link, StreamHeader header) {
    if (header.hasReordering) {
      link.path.handleSpuriousLoss();
    }
    SendQueue queue = link.queue;
    int ackedCount = header.ackSequence - link.firstUnackedSequence;
    if (queue == null || ackedCount < 0) {
      return;
    }
    if (ackedCount > 0) {
      int nowTicks = StreamHeader.toTicks(nowNanos);
      if (link.delayWindow != null && isDraining()) {
        link.delayWindow = null;
      } else if (link.delayWindow != null) {
        if (table.isShedding(link.slot)) {
          link.delayWindow.forgetPeakRate();
        }
        link.delayWindow.addSample(
            nowNanos,
            StreamHeader.toNanos(nowTicks - header.echo),
            queue.getFlightBytes(),
            totalAckedBytes);
      }
      removeAckedSegments(nowNanos, link, queue, ackedCount);
      table.addRttSample(link, nowTicks, nowTicks - header.echo);
    }
    queue.isBackoffSuspended = true;
    int lostCount = detectLosses(nowNanos, link, queue, header);
    link.path.addOutcomes(ackedCount, lostCount, link.isWindowLimited);
    if (lostCount > 0 && link.isRemote) {
      table.backlog.step.recordLoss(nowNanos);
    }
    if (queue.getQueuedBytes() == 0) {
      discardQueue(link);
    }
  }

  /** Releases the queue of {@code link} with whatever it holds. */
  void discardQueue(Link link) {
    SendQueue queue = link.queue;
    if (queue != null) {
      table.counters.queuedBytes -= queue.getQueuedBytes();
      link.queue = null;
      queue.reset();
      if (spareQueues.size() < MAX_SPARE_QUEUE_COUNT) {
        spareQueues.push(queue);
      }
    }
    setStalled(link, false);
    setWindowLimited(link, false);
    table.setProbePending(link, false);
  }

  /** Starts the short retransmission timer for all segments in flight, unless it is running. */
  static void markUrgent(long nowNanos, SendQueue queue) {
    if (queue.urgentSegmentCount == 0) {
      restartTimer(nowNanos, queue);
    }
    queue.urgentSegmentCount = queue.getSegmentCount();
  }

  static void restartTimer(long nowNanos, SendQueue queue) {
    queue.isAckHurried = false;
    queue.waitStartNanos = nowNanos;
    queue.timerStartNanos = nowNanos;
  }

  long getProbeDeadlineNanos(Link link) {
    SendQueue queue = link.queue;
    if (queue == null || queue.getSegmentCount() == 0) {
      return Link.NEVER;
    }
    if (queue.urgentSegmentCount == 0) {
      return queue.timerStartNanos + table.config.lazyAckDelayNanos() + getTimeoutNanos(link);
    }
    long deadlineNanos = queue.timerStartNanos + getProbeIntervalNanos(link, queue);
    if (isSilent(queue) && !link.isStalled) {
      long earliestNanos = queue.timerStartNanos + getTimeoutNanos(link);
      return Math.min(
          deadlineNanos, Math.max(earliestNanos, queue.waitStartNanos + getStallTimeoutNanos()));
    }
    return deadlineNanos;
  }

  /** Records an expiry of the retransmission timer, and reports a stall to the handler. */
  void handleTimeout(long nowNanos, Link link, SendQueue queue) {
    markUrgent(nowNanos, queue);
    boolean isStalled =
        isSilent(queue) && nowNanos - queue.waitStartNanos >= getStallTimeoutNanos();
    queue.timerStartNanos = nowNanos;
    queue.isBackoffSuspended = false;
    queue.probeCount++;
    table.setProbePending(link, true);
    if (isSilent(queue)) {
      link.path.resetWindow();
    }
    if (isStalled && (!link.isStalled || nowNanos >= queue.nextStallReportNanos)) {
      setStalled(link, true);
      queue.nextStallReportNanos = nowNanos + STALL_REPORT_INTERVAL_NANOS;
      stallHandler.accept(link.slot);
    }
  }

  /** Returns the smaller of the link's congestion window and its fair share. */
  int getWindowBytes(Link link) {
    int shareBytes = SHARED_WINDOW_BYTES / Math.max(1, windowLimitedLinkCount);
    return Math.min(link.getWindowBytes(), Math.max(shareBytes, Records.MAX_SEGMENT_LENGTH));
  }

  /** Returns whether unsent records exist and the window admits another segment. */
  boolean canSendNewSegment(Link link, SendQueue queue) {
    return queue.getUnsentBytes() > 0
        && !isSilent(queue)
        && !link.isProbePending
        && queue.getSegmentCount() < getMaxSegmentCount()
        && queue.getFlightBytes() < getWindowBytes(link);
  }

  private int getMaxSegmentCount() {
    return table.getState().view().getWireVersion() >= WireVersions.V7
        ? StreamHeader.MAX_WINDOW_SEGMENT_COUNT
        : StreamHeader.V6_WINDOW_SEGMENT_COUNT;
  }

  void updateWindowLimited(Link link) {
    SendQueue queue = link.queue;
    setWindowLimited(
        link,
        queue != null && queue.getUnsentBytes() > 0 && !isSilent(queue) && !isHeld(link, queue));
    if (queue != null && !link.isWindowLimited) {
      queue.forgetDrainRate();
    }
  }

  /** A draining node has no {@link DelayWindow}, because a wrong limit could cost it states. */
  private boolean isDraining() {
    return table.getState().view().isDraining(table.getState().selfSlot());
  }

  private long getTimeoutNanos(Link link) {
    long timeoutNanos = link.path.getRetransmissionTimeoutNanos(table.config.ackDelayNanos());
    if (table.isEitherEndSlow(link.slot)) {
      return Math.max(timeoutNanos, MIN_SHEDDING_TIMEOUT_NANOS);
    }
    return link.isHop ? Math.max(timeoutNanos, MIN_HOP_TIMEOUT_NANOS) : timeoutNanos;
  }

  private void removeAckedSegments(long nowNanos, Link link, SendQueue queue, int ackedCount) {
    link.hasCarriedLongSegment |=
        link.condition == null && queue.getSegmentLength(0) > Records.MAX_SEGMENT_LENGTH * 15 / 16;
    int ackedBytes = queue.removeSegments(ackedCount);
    link.firstUnackedSequence += ackedCount;
    link.ackedBytes += ackedBytes;
    totalAckedBytes += ackedBytes;
    table.counters.queuedBytes -= ackedBytes;
    link.budget.addAckedSegments(ackedCount);
    if (link.isStalled) {
      link.budget.addRecovery(nowNanos, /* isDirect= */ !link.hasRelay());
    }
    table.setProbePending(link, false);
    table.scheduleFirstWaitingLink(link.budget);
    queue.probeCount = 0;
    restartTimer(nowNanos, queue);
    setStalled(link, false);
  }

  /**
   * Marks as lost the segments that should have arrived before the peer sent a gap report or a
   * probe, and returns how many a gap report revealed.
   */
  private static int detectLosses(long nowNanos, Link link, SendQueue queue, StreamHeader header) {
    if ((!header.isGapReport && header.ackMode != AckMode.PROBE) || queue.getSegmentCount() == 0) {
      return 0;
    }
    // A probe's echo may be stale or unset, because its sender has received nothing recently.
    int reportTicks =
        header.isGapReport
            ? header.echo
            : StreamHeader.toTicks(nowNanos) - link.path.getSmoothedRttTicks();
    int lostBeforeTicks = reportTicks - link.path.getReorderTicks();
    int lostCount = 0;
    // A peer that probes may only be slow to read. If it has lost more, it will report the gap.
    int count =
        Math.min(
            queue.getSegmentCount(), header.isGapReport ? Integer.MAX_VALUE : PROBED_SEGMENT_COUNT);
    for (int index = 0; index < count; index++) {
      if (header.isBuffered(index)) {
        queue.markBuffered(index);
      } else if (queue.tryMarkLost(index, lostBeforeTicks)) {
        lostCount++;
      }
    }
    markUrgent(nowNanos, queue);
    return header.isGapReport ? lostCount : 0;
  }

  /** The first two probes follow one timeout each; then the interval doubles. */
  private long getProbeIntervalNanos(Link link, SendQueue queue) {
    long timeoutNanos = getTimeoutNanos(link);
    int shift = queue.isBackoffSuspended ? 0 : Math.min(Math.max(queue.probeCount - 1, 0), 16);
    return Math.max(timeoutNanos, Math.min(timeoutNanos << shift, MAX_PROBE_INTERVAL_NANOS));
  }

  /** A rarely used link's own estimate can date from before a lasting delay. */
  private long getStallTimeoutNanos() {
    long roundTripNanos = StreamHeader.toNanos(table.averagePath.getSmoothedRttTicks());
    return Math.max(table.config.stallTimeoutNanos(), roundTripNanos * 3 / 2);
  }

  private static boolean isSilent(SendQueue queue) {
    return queue.probeCount >= SILENT_PROBE_COUNT;
  }

  private void setStalled(Link link, boolean isStalled) {
    if (link.isStalled != isStalled) {
      link.isStalled = isStalled;
      table.counters.stalledLinkCount += isStalled ? 1 : -1;
      table.counters.stallChangeCount++;
    }
  }

  private void setWindowLimited(Link link, boolean isWindowLimited) {
    if (link.isWindowLimited != isWindowLimited) {
      link.isWindowLimited = isWindowLimited;
      windowLimitedLinkCount += isWindowLimited ? 1 : -1;
    }
  }
}
