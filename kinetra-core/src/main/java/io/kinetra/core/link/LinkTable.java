package io.kinetra.core.link;

import io.kinetra.core.cluster.ClusterState;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The links of one node by slot, the cluster state that they belong to, and their pending work. */
final class LinkTable {
  final LinkCounters counters = new LinkCounters();
  final LinkTimers timers = new LinkTimers();
  final BufferPool pool = new BufferPool();

  /** The round-trip time over all links, which a new link starts from. */
  final PathEstimator averagePath = new PathEstimator();

  private final ArrayDeque<Link> flushQueue = new ArrayDeque<>();
  private @Nullable Link[] links = new Link[0];
  private ClusterState state = ClusterState.INITIAL;

  ClusterState getState() {
    return state;
  }

  void setState(ClusterState newState) {
    state = newState;
    int slotCount = newState.view().getSlotCount();
    if (links.length < slotCount) {
      links = Arrays.copyOf(links, slotCount);
      timers.ensureSlotCount(slotCount);
    }
  }

  int getSlotCount() {
    return links.length;
  }

  @Nullable Link findLink(int slot) {
    return slot >= 0 && slot < links.length ? links[slot] : null;
  }

  /** Returns the link to the member in {@code slot}, which must be occupied. */
  Link getOrCreateLink(int slot) {
    Link link = links[slot];
    if (link == null) {
      link = new Link(slot, new PathEstimator(averagePath));
      links[slot] = link;
      counters.linkCount++;
    }
    return link;
  }

  void removeLink(Link link) {
    link.isDropped = true;
    links[link.slot] = null;
    timers.setDeadline(link.slot, Link.NEVER);
    counters.linkCount--;
  }

  /** Makes the next poll send what is due on {@code link} and recompute its deadline. */
  void scheduleFlush(Link link) {
    if (!link.isFlushScheduled) {
      link.isFlushScheduled = true;
      flushQueue.add(link);
    }
  }

  boolean hasScheduledFlush() {
    return !flushQueue.isEmpty();
  }

  Link removeScheduledLink() {
    Link link = flushQueue.remove();
    link.isFlushScheduled = false;
    return link;
  }
}
