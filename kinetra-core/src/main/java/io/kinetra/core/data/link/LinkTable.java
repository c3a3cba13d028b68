package io.kinetra.core.data.link;

import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.View;
import io.kinetra.core.timer.DeadlineHeap;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The links of one node by slot, the cluster state that they belong to, and their pending work. */
final class LinkTable {
  /** Separates retransmission timers and prompt acks from lazy acks and backed-off probes. */
  private static final long NEAR_HORIZON_NANOS = 64_000_000;

  /** Through routers, a redirected call takes four round trips within machines. */
  private static final int MAX_LOCAL_RTT_TICKS = StreamHeader.toTicks(100_000_000);

  /** Longer than a pause. */
  private static final long LASTING_DELAY_NANOS = 3_000_000_000L;

  final LinkConfig config;
  final Transport transport;
  final LinkListener listener;
  final LinkCounters counters = new LinkCounters();
  final BufferPool pool = new BufferPool();
  final BacklogMonitor backlog = new BacklogMonitor(counters);

  /** Counts the beginnings and the ends of inputs, so it is odd while one is being handled. */
  long inputCount;

  /** The time of the latest input. */
  long nowNanos;

  /** The round-trip time over all links, which a new link starts from. */
  final PathEstimator averagePath = new PathEstimator();

  final CommonRoundTrip commonRoundTrip = new CommonRoundTrip();

  /** Whether all round trips within this machine have lately been long, and not because of load. */
  boolean hasLocalDelay;

  private long localDelayStartNanos = Link.NEVER;

  private final DeadlineHeap nearTimers = new DeadlineHeap(Integer::compare);

  /** Nearly every datagram postpones a far deadline, so these fire early instead of being moved. */
  private final DeadlineHeap farTimers = new DeadlineHeap(Integer::compare);

  private final ArrayDeque<Link> flushQueue = new ArrayDeque<>();
  private @Nullable Link[] links = new Link[0];

  /** Empty until something sheds. */
  private @Nullable PeerGate[] gates = new PeerGate[0];

  /** Spares the requests to other members a look at their gates. */
  private final BitSet sheddingSlots = new BitSet(0);

  private final Int2ObjectOpenHashMap<RetryBudget> budgetsByMachine = new Int2ObjectOpenHashMap<>();
  private ClusterState state = ClusterState.INITIAL;

  LinkTable(LinkConfig config, Transport transport, LinkListener listener) {
    this.config = config;
    this.transport = transport;
    this.listener = listener;
  }

  ClusterState getState() {
    return state;
  }

  void setState(ClusterState newState) {
    state = newState;
    int slotCount = newState.view().getSlotCount();
    if (links.length < slotCount) {
      links = Arrays.copyOf(links, slotCount);
      nearTimers.ensureIdCount(slotCount);
      farTimers.ensureIdCount(slotCount);
    }
  }

  /** Sizes the retry budgets for the current view, and forgets machines without members. */
  void updateBudgets() {
    View view = state.view();
    budgetsByMachine.values().forEach(budget -> budget.nodeCount = 0);
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      RetryBudget budget = budgetsByMachine.get(view.getMachineId(slot));
      if (budget != null && view.isOccupied(slot)) {
        budget.nodeCount++;
      }
    }
    budgetsByMachine.values().removeIf(budget -> budget.nodeCount == 0);
    budgetsByMachine.values().forEach(budget -> budget.updateRate(view.getMemberCount()));
  }

  private RetryBudget getBudget(int slot) {
    int machineId = state.view().getMachineId(slot);
    if (!budgetsByMachine.containsKey(machineId)) {
      budgetsByMachine.put(machineId, new RetryBudget());
      updateBudgets();
    }
    return budgetsByMachine.get(machineId);
  }

  /** Makes {@code link} wait for its retry budget, or ends the wait and wakes the next link. */
  void setProbePending(Link link, boolean isPending) {
    if (link.isProbePending != isPending) {
      link.isProbePending = isPending;
      if (isPending) {
        link.budget.addWaitingLink(link);
      } else {
        link.budget.removeWaitingLink(link);
        scheduleFirstWaitingLink(link.budget);
      }
    }
  }

  /**
   * Adds a token to every retry budget. While routers carry the traffic, links earn none by acks,
   * and so few links hold data that their probes are no danger.
   */
  void addRetryTokens() {
    for (RetryBudget budget : budgetsByMachine.values()) {
      budget.addToken();
      scheduleFirstWaitingLink(budget);
    }
  }

  void scheduleFirstWaitingLink(RetryBudget budget) {
    Link first = budget.findFirstWaitingLink();
    if (first != null) {
      scheduleFlush(first);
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
      link = new Link(slot, isRemote(slot), new PathEstimator(averagePath), getBudget(slot));
      links[slot] = link;
      counters.linkCount++;
    }
    return link;
  }

  boolean isRemote(int slot) {
    return !state.isOnOwnMachine(slot);
  }

  void addRttSample(Link link, int nowTicks, int sampleTicks) {
    link.path.addRttSample(nowTicks, sampleTicks);
    averagePath.addRttSample(nowTicks, sampleTicks);
    commonRoundTrip.addSample(link.slot, sampleTicks);
    if (!link.isRemote) {
      boolean isDelayed =
          sampleTicks > MAX_LOCAL_RTT_TICKS
              && !isEitherEndSlow(link.slot)
              && (link.peerNetworkShare == null || !link.peerNetworkShare.isShedding(nowNanos));
      localDelayStartNanos = isDelayed ? Math.min(localDelayStartNanos, nowNanos) : Link.NEVER;
      hasLocalDelay = isDelayed && nowNanos - localDelayStartNanos >= LASTING_DELAY_NANOS;
    }
  }

  PeerGate getGate(int slot) {
    if (slot >= gates.length) {
      gates = Arrays.copyOf(gates, links.length);
    }
    PeerGate gate = gates[slot];
    if (gate == null) {
      gate = new PeerGate();
      gates[slot] = gate;
    }
    return gate;
  }

  void setPeerLevel(int slot, int level) {
    getGate(slot).share.setLevel(nowNanos, level);
    sheddingSlots.set(slot);
  }

  /** Returns the level of the admit share of another member, as far as it is known. */
  int getPeerLevel(int slot) {
    if (!sheddingSlots.get(slot)) {
      return 0;
    }
    AdmitShare share = getGate(slot).share;
    int level = share.getLevel(nowNanos);
    sheddingSlots.set(slot, level > 0 || share.isShedding(nowNanos));
    return level;
  }

  /** Returns the highest level of {@code link} itself and of the network queues at its ends. */
  int getPathLevel(Link link) {
    int ownLevel = link.isRemote ? backlog.network.share.getLevel(nowNanos) : 0;
    int peerLevel = link.peerNetworkShare == null ? 0 : link.peerNetworkShare.getLevel(nowNanos);
    // If a router is itself hot, its own share empties the trunk.
    int linkLevel =
        link.trunk != null && peerLevel == 0 && isShedding(link.slot) ? 0 : link.getLevel(nowNanos);
    return Math.max(linkLevel, Math.max(ownLevel, peerLevel));
  }

  boolean isShedding(int slot) {
    return slot == state.selfSlot()
        ? backlog.node.share.isShedding(nowNanos)
        : slot >= 0 && sheddingSlots.get(slot) && getGate(slot).share.isShedding(nowNanos);
  }

  /** Returns whether a late ack from {@code slot} has probably waited in a queue of either end. */
  boolean isEitherEndSlow(int slot) {
    return backlog.isSlow(nowNanos) || isShedding(slot);
  }

  /** Returns whether the link to {@code slot} has delivered its first {@code position} bytes. */
  boolean hasDelivered(int slot, long position) {
    Link link = findLink(slot);
    return link == null || link.ackedBytes >= position;
  }

  boolean hasDeliveredMessages(int slot) {
    Link link = findLink(slot);
    return link == null || link.ackedBytes >= link.messageEndPosition;
  }

  void removeLink(Link link) {
    link.isDropped = true;
    links[link.slot] = null;
    setDeadline(link, Link.NEVER);
    counters.linkCount--;
  }

  /** Ensures that {@code link} is flushed at {@code deadlineNanos}, and possibly earlier. */
  void setDeadline(Link link, long deadlineNanos) {
    boolean isNear = deadlineNanos - nowNanos <= NEAR_HORIZON_NANOS;
    if (isNear || link.hasNearTimer) {
      link.hasNearTimer = isNear;
      nearTimers.setDeadline(link.slot, isNear ? deadlineNanos : Link.NEVER);
    }
    boolean isCancellation = deadlineNanos == Link.NEVER && link.farTimerNanos != Link.NEVER;
    if (isCancellation || (!isNear && deadlineNanos < link.farTimerNanos)) {
      link.farTimerNanos = deadlineNanos;
      farTimers.setDeadline(link.slot, deadlineNanos);
    }
  }

  long getFirstDeadlineNanos() {
    return Math.min(nearTimers.getFirstDeadlineNanos(), farTimers.getFirstDeadlineNanos());
  }

  void scheduleDueFlushes() {
    while (nearTimers.getFirstDeadlineNanos() <= nowNanos) {
      Link link = getOrCreateLink(nearTimers.removeFirstId());
      link.hasNearTimer = false;
      scheduleFlush(link);
    }
    while (farTimers.getFirstDeadlineNanos() <= nowNanos) {
      Link link = getOrCreateLink(farTimers.removeFirstId());
      link.farTimerNanos = Link.NEVER;
      scheduleFlush(link);
    }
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
