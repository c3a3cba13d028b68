package io.kinetra.core.data.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.link.Frames;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives messages that travel through routers the guarantees of a link. Admission, order,
 * deduplication and retention are end to end, so a router that fails costs only time.
 *
 * <p>Time advances in ticks, at most one in each poll, so this node's own pause times out nothing.
 * A stream whose ack is overdue probes, and repeats only what the answer shows to be missing. If
 * its own link works while the routers stay silent, it continues there.
 */
final class RoutedStreams {
  /** To a router of this machine, to one of the other machine, and on to the member. */
  static final int MAX_HOP_COUNT = 3;

  private static final long TICK_NANOS = 25_000_000;

  /** An ack waits for a message in the other direction for one to two of these periods. */
  private static final int ACK_SWEEP_TICK_COUNT = 3;

  /** Exceeds the longest ack delay, and the stall timeout after which a router is replaced. */
  private static final int TIMEOUT_TICK_COUNT = 12;

  private static final int MIN_PROBE_TICK_COUNT = 3;

  /** Covers the replacement of a router that failed just before it would have carried an ack. */
  private static final int STALL_TICK_COUNT = 12;

  /**
   * Ends 1.2 s after the message, so a peer whose loop is blocked for a second loses no request.
   */
  private static final int SILENT_TICK_COUNT = 36;

  private static final int MAX_PROBE_TICK_COUNT = 32;
  private static final int TICKS_PER_SECOND = 40;

  /**
   * While the path is slow, an ack is probably queued, and a recovery advances this much slower.
   */
  private static final int SLOW_TICK_DIVISOR = 8;

  /** Bounds the direct links that all members together open to a silent machine. */
  private static final int CLUSTER_LINK_TESTS_PER_TICK = 25;

  /** How long a stream that the routers have failed stays on its own link. */
  private static final long DIRECT_NANOS = 10_000_000_000L;

  final MachineRouter router;
  private final LinkTable table;
  private final RouterSelector selector;
  private final ShareRelay shares;
  private final RouterDemand demand;
  private final RoutedSender sender;
  private final BitSet recoveringSlots = new BitSet();
  private @Nullable RoutedStream[] streams = new RoutedStream[0];
  private long nextTickNanos = Link.NEVER;
  private long tickCount;
  private long nextLinkTestTick;

  /** The machines that a member has just left, and the ticks for which their streams probe. */
  private final IntSet leftMachineIds = new IntOpenHashSet(0);

  private int removalProbeTickCount;

  RoutedStreams(LinkTable table, OutgoingStreams outgoing, RouterSelector selector) {
    this.table = table;
    this.selector = selector;
    shares = new ShareRelay(table, outgoing, selector);
    demand = new RouterDemand(table, selector);
    router = new MachineRouter(table, outgoing, selector, shares, this);
    sender = new RoutedSender(table, outgoing, selector, router, this::startTicks);
  }

  /**
   * Asks which messages were lost with a member that has left {@code machineIds}. After a planned
   * leave or an exit, which {@code isPrompt} marks, it asks again, because a hop that lacks the
   * view loses the question or its answer too.
   */
  void probeAfterRemoval(IntSet machineIds, boolean isPrompt) {
    probeStreams(machineIds);
    if (isPrompt) {
      leftMachineIds.addAll(machineIds);
      removalProbeTickCount = TIMEOUT_TICK_COUNT;
    }
  }

  private void probeStreams(IntSet machineIds) {
    ClusterState state = table.getState();
    boolean isOwnMachine = machineIds.contains(state.view().getMachineId(state.selfSlot()));
    for (RoutedStream stream : streams) {
      if (stream != null
          && !stream.isDirect
          && stream.ackedSequence < stream.nextSendSequence
          && (isOwnMachine || machineIds.contains(state.view().getMachineId(stream.getSlot())))) {
        stream.repeatedSequence = -1;
        sender.sendControlFrame(stream, Frames.PROBE);
      }
    }
  }

  void dropStream(int slot) {
    RoutedStream stream = findStream(slot);
    if (stream != null) {
      stream.isDropped = true;
      streams[slot] = null;
    }
  }

  /** Sends a message to another member through routers, unless its own link is the better path. */
  boolean trySend(int slot, byte[] buffer, int offset, int length) {
    if (table.isRemote(slot)) {
      demand.addMessage(slot, length > 0 && DataMessageType.REPLY.isTypeOf(buffer[offset]));
      if (isRoutable(length)
          && sender.trySendMessage(getOrCreateStream(slot), buffer, offset, length)) {
        table.counters.routedMessageCount++;
        return true;
      }
    }
    RoutedStream stream = findStream(slot);
    if (stream != null) {
      sender.switchToDirect(stream);
    }
    return false;
  }

  /** Returns whether all messages to {@code slot} so far are on its own link. */
  boolean isDirect(int slot) {
    RoutedStream stream = findStream(slot);
    return stream == null || (stream.isDirect && findRetainingStream(slot) == null);
  }

  /** Returns whether small messages to the member in {@code slot} may go through routers. */
  boolean isRoutedTo(int slot) {
    return demand.isActive() && table.getState().view().isOccupied(slot) && table.isRemote(slot);
  }

  /** Returns whether small messages on {@code link} may have to go through routers instead. */
  boolean mayRoute(Link link) {
    return link.isRemote && demand.isActive();
  }

  /** Counts a message that has not passed {@link #trySend}. */
  void addDirectMessage(Link link, boolean isReply) {
    if (link.isRemote) {
      demand.addMessage(link.slot, isReply);
    }
  }

  /** Returns whether a message of {@code length} bytes would go through routers now. */
  boolean willRoute(int slot, int length) {
    return isRoutable(length)
        && table.getState().view().isOccupied(slot)
        && table.isRemote(slot)
        && sender.canRoute(getOrCreateStream(slot));
  }

  /** Counts a refused request as demand; otherwise shedding would turn the routers off. */
  void handleRefusal(int slot) {
    if (table.getState().view().isOccupied(slot) && table.isRemote(slot)) {
      demand.addMessage(slot, /* isReply= */ false);
    }
  }

  boolean hasRecovery() {
    return !recoveringSlots.isEmpty();
  }

  /** Returns whether the path that the messages to {@code slot} last took is stalled. */
  boolean isStalled(int slot) {
    RoutedStream stream = findStream(slot);
    if (stream != null && !stream.isDirect) {
      return stream.recovery != null && stream.recovery.isStalled;
    }
    Link link = table.findLink(slot);
    return link != null && link.isStalled;
  }

  /** Returns whether that path has been stalled for longer than a slow handler explains. */
  boolean isSilent(int slot) {
    RoutedStream stream = findStream(slot);
    RoutedStream.Recovery recovery = stream == null || stream.isDirect ? null : stream.recovery;
    return isStalled(slot) && (recovery == null || recovery.tickCount > SILENT_TICK_COUNT);
  }

  @Nullable RoutedStream findRetainingStream(int slot) {
    RoutedStream stream = findStream(slot);
    return stream != null && stream.getFirstRetainedSequence() < stream.nextSendSequence
        ? stream
        : null;
  }

  /** Waits for the ack of the retained messages, or for the link once that has taken them over. */
  AckBarrier createBarrier(int slot, boolean isUrgent) {
    RoutedStream stream = findRetainingStream(slot);
    if (stream == null) {
      return AckBarrier.COMPLETE;
    }
    if (isUrgent && stream.recovery == null) {
      sender.sendControlFrame(stream, Frames.PROBE);
    }
    long endSequence = stream.nextSendSequence;
    return () ->
        stream.isDropped
            || stream.ackedSequence >= endSequence
            || (stream.takeoverEndSequence >= endSequence
                && table.hasDelivered(slot, stream.takeoverEndPosition));
  }

  long getNextDeadlineNanos() {
    return nextTickNanos;
  }

  void poll() {
    shares.poll();
    sender.finishReturns();
    if (table.nowNanos < nextTickNanos) {
      return;
    }
    tickCount++;
    sender.log.advanceTick(TIMEOUT_TICK_COUNT, this::handleTimeout);
    if (tickCount % ACK_SWEEP_TICK_COUNT == 0) {
      sender.sweepAcks(streams);
      if (demand.isActive()) {
        table.addRetryTokens();
      }
    }
    if (removalProbeTickCount > 0
        && (--removalProbeTickCount % (TIMEOUT_TICK_COUNT / 2) == 0
            || removalProbeTickCount == TIMEOUT_TICK_COUNT - 2)) {
      probeStreams(leftMachineIds);
    }
    advanceRecoveries();
    boolean isIdle = sender.log.isEmpty() && !sender.isAckOwed() && recoveringSlots.isEmpty();
    if (isIdle || removalProbeTickCount == 0) {
      leftMachineIds.clear();
    }
    nextTickNanos = isIdle ? Link.NEVER : table.nowNanos + TICK_NANOS;
  }

  /** Handles a frame that ends at this node. */
  void handleFrame(Link lastHop, long source, WireReader body) {
    ClusterState state = table.getState();
    int slot = Frames.getSlot(source);
    int generation = Frames.getGeneration(source);
    // A frame that the source's own link has acknowledged is never repeated, so that link decides.
    int refutation = lastHop.slot == slot ? lastHop.peerRefutation : Frames.getRefutation(source);
    if (generation == 0
        || generation != state.view().getGeneration(slot)
        || !table.isRemote(slot)
        || state.isDead(slot, refutation)) {
      table.counters.droppedFrameCount++;
      return;
    }
    RoutedStream stream = getOrCreateStream(slot);
    long prefix = body.readVarLong();
    int type = Frames.getBodyType(prefix);
    startTicks();
    handleAck(
        stream, prefix >>> Frames.TYPE_BIT_COUNT, /* isRepeatRequest= */ type == Frames.REPEAT);
    if (type == Frames.MESSAGE) {
      handleMessage(stream, body.readVarLong(), refutation, body);
    } else if (type == Frames.PROBE) {
      sender.sendControlFrame(
          stream, body.readVarLong() > stream.nextReceiveSequence ? Frames.REPEAT : Frames.ACK);
    }
  }

  private void handleAck(RoutedStream stream, long ackSequence, boolean isRepeatRequest) {
    if (ackSequence > stream.nextSendSequence) {
      throw new MalformedMessageException(
          "ackSequence=" + ackSequence + " must be <= " + stream.nextSendSequence);
    }
    if (ackSequence < stream.ackedSequence) {
      return;
    }
    if (ackSequence > stream.ackedSequence) {
      stream.advanceAck(ackSequence, 2 * ACK_SWEEP_TICK_COUNT);
    }
    if (isRepeatRequest
        && !stream.isDirect
        && (ackSequence != stream.repeatedSequence || stream.recovery != null)) {
      stream.repeatedSequence = ackSequence;
      sender.repeatMessages(stream);
    }
  }

  private void handleMessage(
      RoutedStream stream, long sequence, int refutation, WireReader message) {
    if (sequence > stream.nextReceiveSequence) {
      if (!stream.isRepeatRequested) {
        stream.isRepeatRequested = true;
        sender.sendControlFrame(stream, Frames.REPEAT);
      }
      return;
    }
    sender.oweAck(stream.getSlot());
    if (sequence == stream.nextReceiveSequence) {
      stream.nextReceiveSequence++;
      stream.isRepeatRequested = false;
      table.counters.receivedMessageCount++;
      demand.allowReply();
      table.listener.onMessage(stream.getSlot(), refutation, message);
    }
  }

  private void handleTimeout(RoutedStream stream) {
    if (stream.recovery == null) {
      table.counters.routedTimeoutCount++;
      stream.recovery =
          new RoutedStream.Recovery(
              stream.lateTickCount,
              selector.isPathSlow(stream.getSlot()) ? MIN_PROBE_TICK_COUNT : 0);
      recoveringSlots.set(stream.getSlot());
    }
  }

  private void advanceRecoveries() {
    for (int slot = recoveringSlots.nextSetBit(0);
        slot >= 0;
        slot = recoveringSlots.nextSetBit(slot + 1)) {
      RoutedStream stream = streams[slot];
      RoutedStream.Recovery recovery = stream == null ? null : stream.recovery;
      if (stream == null || recovery == null) {
        recoveringSlots.clear(slot);
      } else if (tickCount % SLOW_TICK_DIVISOR == 0 || !selector.isPathSlow(slot)) {
        advanceRecovery(stream, recovery);
      }
    }
  }

  private void advanceRecovery(RoutedStream stream, RoutedStream.Recovery recovery) {
    if (recovery.testEndPosition > 0
        && table.hasDelivered(stream.getSlot(), recovery.testEndPosition)) {
      if (recovery.workingLinkTickCount++ == 0) {
        recovery.nextProbeTick = recovery.tickCount;
      } else if (recovery.workingLinkTickCount > STALL_TICK_COUNT) {
        sender.switchToDirect(stream);
        stream.directEndNanos = table.nowNanos + DIRECT_NANOS;
        return;
      }
    }
    if (recovery.tickCount >= recovery.nextProbeTick) {
      recovery.nextProbeTick =
          recovery.tickCount
              + Math.min(2 * recovery.tickCount + MIN_PROBE_TICK_COUNT, MAX_PROBE_TICK_COUNT);
      sender.sendControlFrame(stream, Frames.PROBE);
    }
    if (recovery.tickCount++ % TICKS_PER_SECOND == STALL_TICK_COUNT) {
      recovery.isStalled = true;
      table.listener.onStalled(stream.getSlot());
    }
    if (recovery.isStalled
        && recovery.testEndPosition == 0
        && tickCount >= nextLinkTestTick
        && !table.getState().deadSlots().contains(stream.getSlot())) {
      nextLinkTestTick =
          tickCount + table.getState().view().getMemberCount() / CLUSTER_LINK_TESTS_PER_TICK;
      recovery.testEndPosition = sender.testDirectLink(stream);
    }
  }

  private boolean isRoutable(int length) {
    return demand.isActive() && length <= Frames.MAX_MESSAGE_LENGTH && !table.hasLocalDelay;
  }

  private void startTicks() {
    if (nextTickNanos == Link.NEVER) {
      nextTickNanos = table.nowNanos + TICK_NANOS;
    }
  }

  private @Nullable RoutedStream findStream(int slot) {
    return slot >= 0 && slot < streams.length ? streams[slot] : null;
  }

  private RoutedStream getOrCreateStream(int slot) {
    RoutedStream stream = findStream(slot);
    return stream != null ? stream : createStream(slot);
  }

  private RoutedStream createStream(int slot) {
    if (slot >= streams.length) {
      streams = Arrays.copyOf(streams, table.getSlotCount());
    }
    RoutedStream stream =
        new RoutedStream(
            Frames.createEndpoint(slot, table.getState().view().getGeneration(slot), 0));
    streams[slot] = stream;
    return stream;
  }
}
