package io.kinetra.core.data.link;

/**
 * Measures the two queues in front of this node, and holds their admit shares.
 *
 * <p>The <em>node's</em> queue is its unread input. Each round trip includes the wait there, and no
 * datagram has waited since before the input was last empty; under overload both bounds are tight,
 * and otherwise one of them is small. So a long path is never taken for this queue, and this queue
 * never for a long path.
 *
 * <p>The <em>network's</em> queue is that of the machine's interface. It lengthens the round trips
 * to all other machines at once. Its share also applies to what this node forwards as a router.
 */
final class BacklogMonitor {
  /** Fewer datagrams than this in the time below cause no queue, and do not reveal one. */
  private static final int NETWORK_SAMPLE_COUNT = 8;

  private static final long NETWORK_SAMPLE_NANOS = 100_000_000;

  /** A network delay that outlasts this much shedding is the length of the paths. */
  private static final long MAX_NETWORK_QUEUE_NANOS = 2_000_000_000;

  /** Handling one message costs about as much as forwarding this many. */
  private static final int FRAMES_PER_MESSAGE = 3;

  /** A quarter of the default timeout of a request. */
  private static final long MAX_FIXED_DELAY_NANOS = 500_000_000;

  private static final long UNKNOWN = Long.MAX_VALUE / 4;

  final ShareController node = new ShareController();
  final ShareController network = new ShareController();

  final ReassemblyBacklog reassembly = new ReassemblyBacklog();
  final DelayStep step = new DelayStep();

  /** The further wait of the node's input in the mailboxes. */
  long handlerDelayNanos;

  /** When a handler last stopped blocking the loop. */
  long blockedEndNanos = Long.MIN_VALUE;

  private final LinkCounters counters;
  private boolean hadUnreadInput;
  private long fullShareNanos;
  private long emptyNanos;
  private long delayNanos;

  /** Shared memory and the socket are separate queues, so each has its own last round trip. */
  private long localRttNanos;

  private long remoteRttNanos;
  private long emptyForwardedCount;
  private long emptyReceivedCount;
  private long baseRttNanos = UNKNOWN;
  private long promptNanos;

  /** The longest recent overtaking. A queue keeps the order, so it does not cause this delay. */
  private long jitterNanos;

  private long jitterEndNanos;
  private long sampleStartNanos;
  private long minSampleNanos = UNKNOWN;
  private int sampleCount;

  BacklogMonitor(LinkCounters counters) {
    this.counters = counters;
  }

  void addRoundTrip(long nowNanos, long rttNanos, boolean isRemote, boolean hasOtherCause) {
    if (!isRemote) {
      localRttNanos = rttNanos;
      return;
    }
    remoteRttNanos = rttNanos;
    if (hasOtherCause || nowNanos - rttNanos < blockedEndNanos) {
      return; // The peer's own queue, an earlier one or a handler explains the delay.
    }
    minSampleNanos = Math.min(minSampleNanos, rttNanos);
    sampleStartNanos = sampleCount++ == 0 ? nowNanos : sampleStartNanos;
  }

  /** Records that a datagram has arrived after one that was sent {@code overtakenNanos} later. */
  void addReordering(long nowNanos, long overtakenNanos, boolean isRemote) {
    if (isRemote && 2 * overtakenNanos >= getJitterNanos(nowNanos)) {
      jitterNanos = Math.max(overtakenNanos, getJitterNanos(nowNanos));
      jitterEndNanos = nowNanos + MAX_NETWORK_QUEUE_NANOS;
    }
  }

  private long getJitterNanos(long nowNanos) {
    return nowNanos < jitterEndNanos ? jitterNanos : 0;
  }

  /** Input waits for two turns of a loop that rarely gets a core, however little of it there is. */
  void setTurnNanos(long turnNanos) {
    node.fixedDelayNanos = Math.max(0, Math.min(2 * turnNanos, MAX_FIXED_DELAY_NANOS));
    network.fixedDelayNanos = node.fixedDelayNanos;
  }

  /** Ends a turn of the data loop. */
  void addTurn(long nowNanos, boolean hasUnreadInput) {
    // Input that took several turns to read has been refilled meanwhile.
    boolean isBehind = hasUnreadInput || hadUnreadInput;
    hadUnreadInput = hasUnreadInput;
    if (!isBehind) {
      emptyNanos = nowNanos;
      localRttNanos = 0;
      remoteRttNanos = 0;
      emptyForwardedCount = counters.forwardedFrameCount;
      emptyReceivedCount = counters.receivedMessageCount;
    }
    delayNanos = Math.min(nowNanos - emptyNanos, Math.max(localRttNanos, remoteRttNanos));
    long backlogNanos =
        reassembly.finishTurn(nowNanos, isBehind, counters.receivedDatagramCount, delayNanos);
    node.addDelay(nowNanos, Math.max(backlogNanos, handlerDelayNanos));
    fullShareNanos = node.share.getLevel(nowNanos) == 0 ? nowNanos : fullShareNanos;
    if (isBehind) {
      // A hot node must not close its machine, so it limits others only if they are its load.
      network.addDelay(
          nowNanos,
          isForwardingTheLoad(nowNanos - emptyNanos)
              ? delayNanos
              : Math.min(delayNanos, ShareController.TARGET_NANOS / 4));
    } else if (sampleCount >= NETWORK_SAMPLE_COUNT) {
      network.addDelay(nowNanos, computeNetworkDelayNanos(nowNanos));
    } else {
      if (nowNanos - sampleStartNanos > NETWORK_SAMPLE_NANOS) {
        network.addDelay(nowNanos, 0);
      }
      return;
    }
    sampleCount = 0;
    minSampleNanos = UNKNOWN;
  }

  /** Returns whether large messages have kept the node's share lowered since {@code timeNanos}. */
  boolean wasSheddingForLargeMessages(long timeNanos) {
    return reassembly.isLoad() && timeNanos > fullShareNanos;
  }

  /** Returns whether this node reads its input late, or has lately done so. */
  boolean isSlow(long nowNanos) {
    return delayNanos > ShareController.TARGET_NANOS || node.share.isShedding(nowNanos);
  }

  /**
   * Returns whether the frames in the backlog arrived at over half the rate that fills the loop.
   */
  private boolean isForwardingTheLoad(long busyNanos) {
    double frameCount = (double) (counters.forwardedFrameCount - emptyForwardedCount);
    double totalCount =
        frameCount + FRAMES_PER_MESSAGE * (counters.receivedMessageCount - emptyReceivedCount);
    return 2 * frameCount * busyNanos > totalCount * (busyNanos - delayNanos);
  }

  private long computeNetworkDelayNanos(long nowNanos) {
    // The jitter of a long path is of the order of its length.
    long queueNanos = Math.max(0, minSampleNanos - 2 * (baseRttNanos + getJitterNanos(nowNanos)));
    promptNanos = queueNanos <= ShareController.TARGET_NANOS ? nowNanos : promptNanos;
    if (baseRttNanos == UNKNOWN || nowNanos - promptNanos > MAX_NETWORK_QUEUE_NANOS) {
      baseRttNanos = minSampleNanos;
      return 0;
    }
    baseRttNanos += Math.min(0, minSampleNanos - baseRttNanos) / 8;
    long growthNanos =
        step.subtractStep(
            nowNanos, queueNanos, minSampleNanos, network.share.getLevel(nowNanos) > 0);
    return nowNanos - sampleStartNanos <= NETWORK_SAMPLE_NANOS ? growthNanos : 0;
  }
}
