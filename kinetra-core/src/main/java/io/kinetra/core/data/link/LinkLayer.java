package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.link.Frames;
import io.kinetra.core.wire.link.Records;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One reliable FIFO stream of messages per pair of generations; peers are named by view slot.
 *
 * <p>A link is never reset while both generations are in the view. While the node is unleased, the
 * layer acts as if paused: it accepts, sends and delivers nothing, and its queues stay intact.
 */
public final class LinkLayer implements Loop {
  private static final long RANDOM_STREAM_LABEL = 0x6C696E6BL;

  private final LinkTable table;
  private final EventSink events;
  private final Loopback loopback;
  private final OutgoingStreams outgoing;
  private final IncomingStreams incoming;
  private final DatagramAssembler assembler;
  private final DatagramReceiver receiver;
  private final RouterSelector selector;
  private final RoutedStreams routed;
  private final AdmissionGate gate;
  private final DatagramSender sender;

  public LinkLayer(
      NodeIdentity identity,
      Config config,
      Transport transport,
      LinkListener listener,
      EventSink events) {
    table = new LinkTable(LinkConfig.from(config), transport, listener);
    this.events = events;
    SeededRandom random = identity.createRandom(RANDOM_STREAM_LABEL);
    sender = new DatagramSender(table, events, random);
    loopback = new Loopback(listener);
    outgoing =
        new OutgoingStreams(
            table,
            slot -> {
              if (isStalled(slot)) {
                listener.onStalled(slot);
              }
            });
    selector = new RouterSelector(table, outgoing);
    routed = new RoutedStreams(table, outgoing, selector);
    gate = new AdmissionGate(table, loopback, routed, selector);
    incoming = new IncomingStreams(table, routed.router);
    assembler = new DatagramAssembler(table, outgoing, sender);
    receiver = new DatagramReceiver(table, incoming, outgoing, sender);
  }

  /** Drops the links of removed generations, and all links when the own generation changes. */
  public void applyClusterState(long nowNanos, ClusterState state) {
    beginInput(nowNanos);
    ClusterState previous = table.getState();
    table.setState(state);
    selector.handleClusterState();
    boolean isNewGeneration =
        state.generation() != previous.generation() || state.clusterId() != previous.clusterId();
    if (isNewGeneration) {
      loopback.discardMessages();
    }
    if (isNewGeneration
        || state.view().getId() != previous.view().getId()
        || state.view().getNumber() != previous.view().getNumber()) {
      dropLinks(previous.view(), isNewGeneration ? View.EMPTY : state.view());
      table.updateBudgets();
    }
    if (isNewGeneration && state.isMember()) {
      receiver.handleAdmission(nowNanos);
    }
    if (state.refutation() != previous.refutation()) {
      outgoing.suspendBackoffs(); // Peers have been rejecting the previous incarnation.
    }
    endInput();
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    beginInput(nowNanos);
    table.counters.receivedDatagramCount++;
    RejectReason reason = receiver.receive(nowNanos, source, buffer, offset, length);
    endInput();
    if (reason != null) {
      table.counters.rejectedDatagramCount++;
      events.onDatagramRejected(nowNanos, source, reason);
    }
  }

  /**
   * Copies a message into the queue for {@code slot}, whatever that holds. A message to the own
   * slot is delivered during a poll. One to a vacant slot, or from a non-member, is discarded.
   */
  public void send(int slot, byte[] buffer, int offset, int length) {
    if (length > Records.MAX_MESSAGE_LENGTH) {
      throw new IllegalArgumentException(
          "length=" + length + " must be <= " + Records.MAX_MESSAGE_LENGTH);
    }
    ClusterState state = table.getState();
    if (!state.isMember() || !state.view().isOccupied(slot)) {
      return;
    }
    table.counters.sentMessageCount++;
    if (slot == state.selfSlot()) {
      loopback.enqueue(buffer, offset, length);
    } else if (!routed.trySend(slot, buffer, offset, length)) {
      outgoing.enqueue(table.getOrCreateLink(slot), buffer, offset, length);
    }
  }

  /**
   * Returns a writer into the queue for {@code slot}, or null unless that admits any message of up
   * to {@code maxLength} bytes at once. {@link #endMessage} must be the next call.
   */
  public @Nullable WireWriter tryBeginMessage(int slot, int maxLength) {
    Link link = gate.findClearLink(slot);
    return link == null || maxLength > Frames.MAX_MESSAGE_LENGTH || !gate.hasRoom(link, maxLength)
        ? null
        : outgoing.beginMessage(link, maxLength);
  }

  /** Sends what was written since {@link #tryBeginMessage}. */
  public void endMessage(int slot, boolean isReply) {
    Link link = table.getOrCreateLink(slot);
    table.counters.sentMessageCount++;
    routed.addDirectMessage(link, isReply);
    outgoing.endMessage(link);
  }

  /** Returns true only if {@code slot} is another member that neither sheds nor is stalled. */
  public boolean isClear(int slot) {
    return gate.findClearLink(slot) != null;
  }

  /** Asks the member in {@code slot} for a {@link LinkListener#onRoundTrip} on the direct path. */
  public void sendProbe(int slot) {
    sender.sendShortProbe(slot);
  }

  /** Returns whether the queue for {@code slot} has room for {@code length} more bytes. */
  public boolean hasCapacity(int slot, int length) {
    return gate.hasCapacity(slot, length);
  }

  /**
   * Returns whether a request may be sent. A {@code flow}, such as one actor's requests, that makes
   * up most of those to its peer is refused first.
   */
  public boolean tryAdmitRequest(int slot, int length, long flow) {
    return gate.tryAdmit(slot, length, flow, /* isOneWay= */ false);
  }

  /** Returns whether this node takes all its own requests while none waits in its link. */
  public boolean admitsAllLocalRequests() {
    return gate.admitsAllLocalRequests();
  }

  /** Returns whether a new one-way message may be sent. Those to a silent peer are queued. */
  public boolean tryAdmitOneWay(int slot, int length) {
    return gate.tryAdmit(slot, length, 0, /* isOneWay= */ true);
  }

  /** Returns whether the member in {@code slot} is known to be offered more than it can handle. */
  public boolean isShedding(int slot) {
    return table.isShedding(slot) || selector.isMachineBehind(slot);
  }

  /** Returns whether this node itself sheds, whatever the rest of its machine does. */
  public boolean isOverloaded() {
    return table.isShedding(table.getState().selfSlot());
  }

  /** Returns whether input queues in front of this node, its core or its machine's routers. */
  public boolean isInputQueued() {
    return table.backlog.node.isQueued(table.nowNanos)
        || gate.hasLongTurns()
        || selector.isLocalRouterQueued();
  }

  /** Returns whether datagrams queue between this node and all other machines. */
  public boolean isNetworkQueued() {
    return table.backlog.network.isQueued(table.nowNanos);
  }

  /** Returns whether this node admits under 1% of the requests, so that they are not its load. */
  public boolean isAdmissionClosed() {
    return table.backlog.node.share.getLevel(table.nowNanos) >= AdmitShare.CLOSED_LEVEL;
  }

  public long getReceivedDatagramCount() {
    return table.counters.receivedDatagramCount;
  }

  /**
   * Sets how long the data loop's turns take at present. Without {@code hasLateTimers}, requests
   * are probably what lengthens them, so the admit share makes no allowance for them.
   */
  public void setTurnNanos(long turnNanos, boolean hasLateTimers) {
    beginInput(table.nowNanos);
    gate.setTurnNanos(turnNanos);
    table.backlog.setTurnNanos(hasLateTimers ? turnNanos : 0);
    endInput();
  }

  /** Sets how long requests wait for their handlers after this layer has delivered them. */
  public void setHandlerDelay(long delayNanos) {
    table.backlog.handlerDelayNanos = delayNanos;
  }

  /** Notes that a handler has blocked the loop until {@code endNanos}. */
  public void recordBlockingTurn(long endNanos) {
    table.backlog.blockedEndNanos = endNanos;
  }

  /** Returns how long all of this node's recent input has waited to be read. */
  public long getInputDelayNanos() {
    return table.backlog.node.getDelayNanos();
  }

  /**
   * Returns a lower bound on how long the message that the listener is handling has waited in its
   * link, or 0 if it has come through routers.
   */
  public long computeAgeNanos(int queueTime) {
    return incoming.computeAgeNanos(queueTime);
  }

  /** Returns whether the reply to an admitted request may be queued for {@code slot}. */
  public boolean hasReplyCapacity(int slot) {
    return !isBacklogged(slot) || (gate.hasReplyReserve(slot) && !isStalled(slot));
  }

  /** Returns the round trip to {@code slot} with its queue, or {@code MAX_VALUE} without a link. */
  public long estimateRoundTripNanos(int slot) {
    Link link = table.findLink(slot);
    if (link == null) {
      return slot == table.getState().selfSlot() ? 0 : Long.MAX_VALUE;
    }
    return link.estimateWaitNanos(table.nowNanos)
        + StreamHeader.toNanos(link.path.getSmoothedRttTicks());
  }

  /**
   * Returns the round trip to {@code slot} without the wait for the window, or 0 without a link.
   */
  public long getPathRoundTripNanos(int slot) {
    Link link = table.findLink(slot);
    return link == null ? 0 : StreamHeader.toNanos(link.path.getSmoothedRttTicks());
  }

  /** See {@link CommonRoundTrip}. */
  public long getCommonRoundTripNanos() {
    return StreamHeader.toNanos(table.commonRoundTrip.getTicks());
  }

  /** Returns the most links that a small message to {@code slot} crosses. */
  public int countHops(int slot) {
    return routed.isRoutedTo(slot) ? RoutedStreams.MAX_HOP_COUNT : 1;
  }

  /** Returns how long a new message to {@code slot} would wait behind earlier ones. */
  public long estimateWaitNanos(int slot) {
    return gate.estimateWaitNanos(slot);
  }

  /** Returns the bytes to {@code slot} that are unsent or unacknowledged. */
  public int getQueuedBytes(int slot) {
    Link link = table.findLink(slot);
    return link == null ? 0 : link.getQueuedBytes();
  }

  /** Returns the bytes that the direct link to {@code slot} carries in one round trip. */
  public int getWindowBytes(int slot) {
    Link link = table.findLink(slot);
    return link == null ? table.averagePath.getWindowBytes() : outgoing.getWindowBytes(link);
  }

  /** Returns how long the direct link to {@code slot} needs for {@code length} bytes. */
  public long estimateTransferNanos(int slot, int length) {
    Link link = table.findLink(slot);
    PathEstimator path = link == null ? table.averagePath : link.path;
    return StreamHeader.toNanos(path.getSmoothedRttTicks()) * length / getWindowBytes(slot);
  }

  /** Returns whether the queue is so long that requests are refused and updates dropped. */
  public boolean isBacklogged(int slot) {
    return gate.isBacklogged(slot);
  }

  /** Returns whether sent data has had no ack for {@code link.stall_timeout} and three probes. */
  public boolean isStalled(int slot) {
    return hasStalledLink() && routed.isStalled(slot);
  }

  /** Returns false if {@link #isStalled} is false for every member. */
  public boolean hasStalledLink() {
    return table.counters.stalledLinkCount > 0 || routed.hasRecovery();
  }

  /** Returns whether the stall of {@code slot} has lasted for about 1.2 s. */
  public boolean hasLastingStall(int slot) {
    return gate.hasLastingStall(slot);
  }

  /** Returns whether messages from this node to itself wait for the next poll. */
  public boolean hasLocalMessages() {
    return loopback.hasMessages();
  }

  /** Returns whether another member has acknowledged all messages to it, or its link is dropped. */
  public boolean isAcknowledged(int slot) {
    return slot != table.getState().selfSlot()
        && table.hasDeliveredMessages(slot)
        && routed.findRetainingStream(slot) == null;
  }

  /**
   * Returns a barrier after everything sent to {@code slot} so far.
   *
   * @param isUrgent whether to ask for the acks, which may otherwise take {@code
   *     link.lazy_ack_delay}
   */
  public AckBarrier createBarrier(int slot, boolean isUrgent) {
    return slot == table.getState().selfSlot()
        ? loopback.createBarrier()
        : AckBarrier.combine(
            ObjectArrayList.of(
                outgoing.createBarrier(slot, isUrgent), routed.createBarrier(slot, isUrgent)));
  }

  /** Like {@link #createBarrier(int, boolean)}, for the messages to all members. */
  public AckBarrier createBarrier(boolean isUrgent) {
    ObjectArrayList<AckBarrier> parts = new ObjectArrayList<>();
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      parts.add(createBarrier(slot, isUrgent));
    }
    return AckBarrier.combine(parts);
  }

  @Override
  public void poll(long nowNanos) {
    beginInput(nowNanos);
    table.backlog.addTurn(nowNanos, table.transport.hasUnreadInput());
    if (table.getState().isLeased(nowNanos)) {
      sendDue(nowNanos);
    }
    endInput();
  }

  private void beginInput(long nowNanos) {
    table.nowNanos = nowNanos;
    table.inputCount = (table.inputCount + 1) | 1;
  }

  private void endInput() {
    table.inputCount++;
  }

  private void sendDue(long nowNanos) {
    loopback.deliverMessages(table.getState(), table.counters);
    selector.poll();
    routed.poll();
    table.scheduleDueFlushes();
    while (table.hasScheduledFlush()) {
      Link link = table.removeScheduledLink();
      if (!link.isDropped) {
        assembler.flush(nowNanos, link);
      }
    }
  }

  /** Returns the time of the last input if a send has queued work since the last poll. */
  @Override
  public long getNextDeadlineNanos() {
    if (!table.getState().isLeased(table.nowNanos)) {
      return Link.NEVER;
    }
    boolean hasWork = table.hasScheduledFlush() || loopback.getQueuedBytes() > 0;
    return hasWork
        ? table.nowNanos
        : Math.min(table.getFirstDeadlineNanos(), routed.getNextDeadlineNanos());
  }

  public LinkCounters getCounters() {
    return table.counters.copy(
        AdmitShare.toShare(table.backlog.node.share.getLevel(table.nowNanos)));
  }

  private void dropLinks(View previousView, View view) {
    IntSet changedMachineIds = new IntOpenHashSet(0);
    boolean isPrompt = false;
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      if (view.getGeneration(slot) == previousView.getGeneration(slot)
          && (!view.isOccupied(slot)
              || view.getAddress(slot).equals(previousView.getAddress(slot)))) {
        continue;
      }
      if (previousView.isOccupied(slot)) {
        changedMachineIds.add(previousView.getMachineId(slot));
        isPrompt |= previousView.isDraining(slot) || view.hasEnded(slot);
      }
      routed.dropStream(slot);
      Link link = table.findLink(slot);
      if (link != null) {
        outgoing.discardQueue(link);
        incoming.discardBuffers(link);
        table.removeLink(link);
      }
    }
    if (!changedMachineIds.isEmpty() && view.getMemberCount() > 0) {
      routed.probeAfterRemoval(changedMachineIds, isPrompt);
    }
  }
}
