package io.kinetra.node.loop;

import io.kinetra.core.data.link.LinkCounters;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.node.socket.CompilerPriority;
import io.kinetra.node.socket.ThreadPriorities;
import java.util.stream.IntStream;

/**
 * Adapts a data loop to a host on which nodes outnumber cores. Its batches become longer. While it
 * sends through routers and is none itself, it also yields to the routers, the control loops and
 * the network stack: with an equal share of the cores, these would fall behind first.
 */
final class CrowdingMonitor {
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  /** A third of the default weight. */
  private static final int NICE_OFFSET = 5;

  /**
   * A new loop does not yield, because its neighbours' starts and first compilers would starve it.
   */
  private static final int COLD_CHECK_COUNT = 15;

  private final EventLoop eventLoop;
  private int viewNumber;
  private double nodesPerCore;
  private long nextCheckNanos;
  private long routedMessageCount;
  private long forwardedFrameCount;
  private long checkCount;
  private boolean isYielding;

  CrowdingMonitor(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Must be called on the loop's thread, with each cluster state. */
  void update(long nowNanos, ClusterState state, LinkCounters links) {
    View view = state.view();
    if (state.isMember() && view.getNumber() != viewNumber) {
      viewNumber = view.getNumber();
      NodeAddress address = view.getAddress(state.selfSlot());
      long nodeCount =
          IntStream.range(0, view.getSlotCount())
              .filter(slot -> view.getAddress(slot).hasSameHost(address))
              .count();
      nodesPerCore = (double) nodeCount / Runtime.getRuntime().availableProcessors();
      eventLoop.setNodesPerCore(nodesPerCore);
    }
    if (viewNumber != 0 && nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
      checkCount++;
      updatePriority(links);
    }
  }

  private void updatePriority(LinkCounters links) {
    long routedCount = links.routedMessageCount - routedMessageCount;
    long forwardedCount = links.forwardedFrameCount - forwardedFrameCount;
    routedMessageCount = links.routedMessageCount;
    forwardedFrameCount = links.forwardedFrameCount;
    boolean shouldYield =
        nodesPerCore > 1 && routedCount > forwardedCount && checkCount > COLD_CHECK_COUNT;
    if (shouldYield != isYielding) {
      isYielding = shouldYield;
      ThreadPriorities.setNiceOffset(
          ThreadPriorities.CURRENT_THREAD, shouldYield ? NICE_OFFSET : 0);
    }
    boolean isCrowdedNonRouter = nodesPerCore > 1 && forwardedCount == 0;
    CompilerPriority.setLowered(
        shouldYield || (isCrowdedNonRouter && CompilerPriority.isRestorable()));
  }
}
