package io.kinetra.core.data.link;

import io.kinetra.core.wire.link.StreamHeader;
import org.jspecify.annotations.Nullable;

/**
 * The one decision whether this node sends a new message to a name on another node. It applies the
 * lowest admit share on the message's path, and the bounds on the queues in bytes. Replies, acks
 * and the registry's messages do not pass here.
 */
final class AdmissionGate {
  /** A link with at most this many queued bytes counts as empty: lazy acks leave some behind. */
  static final int EMPTY_QUEUE_BYTES = 16 << 10;

  private static final int PEER_BACKLOG_FACTOR = 8;
  private static final int TOTAL_BACKLOG_FACTOR = 4;

  /** One-way messages get four times the share of requests, whose callers can try again. */
  private static final int ONE_WAY_LEVEL_OFFSET = 2 * AdmitShare.LEVELS_PER_HALVING;

  /** The wait in a link from which a dominant flow gives way. */
  private static final long FAIR_DELAY_NANOS = 25_000_000;

  /**
   * How long beyond its round trips a busy link may be silent and still take requests. As through
   * routers, a peer whose loop is blocked for a second loses none.
   */
  private static final long MAX_SILENCE_NANOS = 1_200_000_000;

  private static final long TOLERATED_TURN_NANOS = 120_000_000;
  private static final long TURN_NANOS_PER_LEVEL = 3_000_000;
  private static final int MAX_TURN_LEVEL = 4 * AdmitShare.LEVELS_PER_HALVING;

  private final LinkTable table;
  private final Loopback loopback;
  private final RoutedStreams routed;
  private final RouterSelector selector;
  private int turnLevel;

  AdmissionGate(LinkTable table, Loopback loopback, RoutedStreams routed, RouterSelector selector) {
    this.table = table;
    this.loopback = loopback;
    this.routed = routed;
    this.selector = selector;
  }

  /** Only a node's own requests can lengthen its turns without bound, so long turns limit them. */
  void setTurnNanos(long turnNanos) {
    long excessNanos = Math.max(0, turnNanos - TOLERATED_TURN_NANOS);
    turnLevel = (int) Math.min(excessNanos / TURN_NANOS_PER_LEVEL, MAX_TURN_LEVEL);
  }

  boolean hasLongTurns() {
    return turnLevel > 0;
  }

  /**
   * Returns the link to {@code slot} if it is <em>clear</em>: neither end sheds, no router is
   * involved, and it is neither stalled nor limited by its window. Only an input changes that, so
   * it is decided once for all the messages between two inputs.
   */
  @Nullable Link findClearLink(int slot) {
    Link link = table.findLink(slot);
    if (link == null) {
      return null;
    }
    if (link.checkedInputCount != table.inputCount) {
      link.checkedInputCount = table.inputCount;
      link.isClear = table.inputCount % 2 == 0 && isClear(link);
    }
    return link.isClear && !routed.mayRoute(link) ? link : null;
  }

  private boolean isClear(Link link) {
    return turnLevel == 0
        && !link.isWindowLimited
        && !link.isStalled
        && !isSilent(link)
        && routed.isDirect(link.slot)
        && getLevel(link.slot, link, /* length= */ Integer.MAX_VALUE) == 0
        && !table.isShedding(link.slot)
        && !selector.isMachineBehind(link.slot);
  }

  /** Returns whether both limits on queues leave room for {@code length} bytes on {@code link}. */
  boolean hasRoom(Link link, int length) {
    return link.getQueuedBytes() + length <= table.config.peerQueueBytes()
        && table.counters.queuedBytes + length <= table.config.totalQueueBytes();
  }

  boolean tryAdmit(int slot, int length, long flow, boolean isOneWay) {
    if (!table.getState().view().isOccupied(slot)) {
      return hasCapacity(slot, length);
    }
    if (slot == table.getState().selfSlot()) {
      int level = table.backlog.node.share.getLevel(table.nowNanos);
      return hasCapacity(slot, length)
          && (isOneWay
              || level == 0
              || tryAdmitShare(slot, level, length, flow, isOneWay, /* isLinkQueued= */ false));
    }
    boolean isAdmitted;
    if (routed.willRoute(slot, length)) {
      isAdmitted = tryAdmitRouted(slot, length, flow, isOneWay);
    } else {
      Link link = table.findLink(slot);
      boolean isLinkQueued =
          link != null && link.estimateWaitNanos(table.nowNanos) > FAIR_DELAY_NANOS;
      // A large message without room still earns the credit that admits small ones.
      isAdmitted =
          tryAdmitShare(slot, getLevel(slot, link, length), length, flow, isOneWay, isLinkQueued)
              && hasCapacity(slot, length)
              && (isOneWay || link == null || !isSilent(link));
    }
    if (!isAdmitted) {
      routed.handleRefusal(slot);
    }
    return isAdmitted;
  }

  boolean admitsAllLocalRequests() {
    return table.backlog.node.share.getLevel(table.nowNanos) == 0 && !isNodeBacklogged();
  }

  private boolean tryAdmitRouted(int slot, int length, long flow, boolean isOneWay) {
    Link hop = selector.findFirstHop(slot);
    int pathLevel =
        Math.max(
            hop == null ? 0 : table.getPathLevel(hop),
            selector.getTrunkShare(slot).getLevel(table.nowNanos));
    int level = Math.max(getLevel(slot, hop, length), pathLevel);
    // The members of a machine share the routers' queues, and so also one burst of one-way
    // messages.
    int gateSlot =
        isOneWay && pathLevel > ONE_WAY_LEVEL_OFFSET ? selector.getFirstSlotOfMachine(slot) : slot;
    return !isNodeBacklogged()
        && (isOneWay || (hop != null && hasCapacity(hop.slot, length) && !routed.isSilent(slot)))
        && tryAdmitShare(gateSlot, level, length, flow, isOneWay, /* isLinkQueued= */ false);
  }

  /**
   * An empty link takes any length, except a large message while the whole node is backlogged.
   * Small messages have some further room, so that large ones cannot keep them out.
   */
  boolean hasCapacity(int slot, int length) {
    long queuedBytes = getQueuedBytes(slot);
    if (queuedBytes <= EMPTY_QUEUE_BYTES) {
      return length <= EMPTY_QUEUE_BYTES || !isNodeBacklogged();
    }
    long reservedBytes = length <= EMPTY_QUEUE_BYTES ? 0 : table.config.peerQueueBytes() / 8;
    return queuedBytes + length + reservedBytes <= table.config.peerQueueBytes()
        && table.counters.queuedBytes + length + reservedBytes <= table.config.totalQueueBytes();
  }

  boolean isBacklogged(int slot) {
    long queuedBytes = getQueuedBytes(slot);
    return queuedBytes > EMPTY_QUEUE_BYTES
        && (queuedBytes > PEER_BACKLOG_FACTOR * table.config.peerQueueBytes()
            || isNodeBacklogged());
  }

  /**
   * The size of a reply is unknown when its request is admitted. So admission ends at a backlog,
   * and the rest, up to half of the node's limit, is reserved for the replies that are still owed.
   */
  boolean hasReplyReserve(int slot) {
    return !isNodeBacklogged()
        && getQueuedBytes(slot) <= TOTAL_BACKLOG_FACTOR * table.config.totalQueueBytes() / 2;
  }

  long estimateWaitNanos(int slot) {
    Link link = table.findLink(slot);
    return link == null ? 0 : link.estimateWaitNanos(table.nowNanos);
  }

  /** While large messages are this node's load, refusing others' small calls does not lower it. */
  private int getOwnLevel(int slot, int length) {
    int level = table.backlog.node.share.getLevel(table.nowNanos);
    return level > 0
            && length <= EMPTY_QUEUE_BYTES
            && table.backlog.reassembly.isLoad()
            && table.backlog.handlerDelayNanos <= ShareController.TARGET_NANOS
            && table.getGate(slot).hasOnlySmallReplies(table.nowNanos)
        ? 0
        : level;
  }

  private int getLevel(int slot, @Nullable Link firstLink, int length) {
    int level = Math.max(getOwnLevel(slot, length), table.getPeerLevel(slot));
    if (firstLink == null) {
      return level;
    }
    boolean staysOnMachine = !firstLink.isRemote && firstLink.slot == slot;
    return Math.max(
        level, staysOnMachine ? firstLink.getLevel(table.nowNanos) : table.getPathLevel(firstLink));
  }

  private boolean tryAdmitShare(
      int slot, int level, int length, long flow, boolean isOneWay, boolean isLinkQueued) {
    if (!isOneWay) {
      int requestLevel = Math.max(level, turnLevel);
      return (requestLevel == 0 && !isLinkQueued && length <= EMPTY_QUEUE_BYTES)
          || table
              .getGate(slot)
              .tryAdmitRequest(
                  table.nowNanos,
                  requestLevel,
                  table.getState().view().getMemberCount(),
                  length,
                  flow,
                  isLinkQueued);
    }
    if (level <= ONE_WAY_LEVEL_OFFSET) {
      return true;
    }
    long burstBytes = table.config.peerQueueBytes() / table.getState().view().getMemberCount();
    return table
        .getGate(slot)
        .tryAdmitOneWay(table.nowNanos, level - ONE_WAY_LEVEL_OFFSET, length, burstBytes);
  }

  /**
   * Returns whether the path to {@code slot} has been stalled for longer than a busy loop explains.
   */
  boolean hasLastingStall(int slot) {
    Link link = table.findLink(slot);
    return routed.isSilent(slot)
        && (link == null
            || link.queue == null
            || !routed.isDirect(slot)
            || table.nowNanos - link.queue.waitStartNanos > MAX_SILENCE_NANOS);
  }

  /** A peer that sends nothing cannot report its share. */
  private boolean isSilent(Link link) {
    SendQueue queue = link.queue;
    if (queue == null || queue.probeCount <= 1) {
      return false;
    }
    long roundTripNanos = StreamHeader.toNanos(link.path.getSmoothedRttTicks());
    return link.isProbePending // The peer's machine has used up its retry budget.
        || (queue.getQueuedBytes() > EMPTY_QUEUE_BYTES
            && table.nowNanos - queue.waitStartNanos > MAX_SILENCE_NANOS + 2 * roundTripNanos);
  }

  private long getQueuedBytes(int slot) {
    Link link = table.findLink(slot);
    if (link != null) {
      return link.getQueuedBytes();
    }
    return slot == table.getState().selfSlot() ? loopback.getQueuedBytes() : 0;
  }

  private boolean isNodeBacklogged() {
    return table.counters.queuedBytes > TOTAL_BACKLOG_FACTOR * table.config.totalQueueBytes();
  }
}
