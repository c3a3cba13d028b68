package io.kinetra.core.data.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives messages that travel through routers the guarantees of a link. Admission, order,
 * deduplication and retention are end to end, so a router that fails costs only time.
 *
 * <p>Time advances in ticks, at most one in each poll, so this node's own pause times out nothing.
 * A stream whose ack is overdue sends only probes, and repeats what the answer shows to be missing.
 * If its own link works while the routers stay silent, it continues there.
 */
final class RoutedStreams implements MachineRouter.Listener {
  private static final long TICK_NANOS = 25_000_000;

  /** An ack waits for a message in the other direction for one to two of these periods. */
  private static final int ACK_SWEEP_TICK_COUNT = 3;

  /** Exceeds the longest ack delay, and the stall timeout after which a router is replaced. */
  private static final int TIMEOUT_TICK_COUNT = 10;

  private static final int MAX_TIMEOUT_TICK_COUNT = 16;
  private static final int PROBE_TICK_COUNT = 2;

  /** Covers the replacement of a router that failed just before it would have carried an ack. */
  private static final int STALL_TICK_COUNT = 7;

  private static final int MAX_PROBE_TICK_COUNT = 16;
  private static final int TICKS_PER_SECOND = 40;

  private record Congestion(int refusedShare, long endNanos) {}

  private final LinkTable table;
  private final LinkListener listener;
  private final RouterSelector selector;
  private final RouterDemand demand;
  private final MachineRouter router;
  private final RoutedSender sender;
  private final BitSet recoveringSlots = new BitSet();
  private final Int2ObjectOpenHashMap<Congestion> congestionsByMachineId =
      new Int2ObjectOpenHashMap<>(0);
  private @Nullable RoutedStream[] streams = new RoutedStream[0];
  private long nextTickNanos = Link.NEVER;
  private long tickCount;
  private long nextLinkTestTick;

  private long lastCongestionEndNanos;

  /** What the longest round trip that a router has lately reported adds to each wait. */
  private int extraTickCount;

  RoutedStreams(
      LinkTable table,
      OutgoingStreams outgoing,
      Transport transport,
      LinkConfig config,
      LinkListener listener) {
    this.table = table;
    this.listener = listener;
    selector = new RouterSelector(table, transport, config);
    demand = new RouterDemand(table, selector, config);
    router = new MachineRouter(table, outgoing, selector, this);
    sender = new RoutedSender(table, outgoing, selector, router, this::startTicks);
  }

  MachineRouter getRouter() {
    return router;
  }

  void handleClusterState() {
    selector.handleClusterState();
  }

  /** Asks at once which messages were lost with a member that has left {@code machineIds}. */
  void probeAfterRemoval(IntSet machineIds) {
    ClusterState state = table.getState();
    boolean isOwnMachine = machineIds.contains(state.view().getMachineId(state.selfSlot()));
    for (RoutedStream stream : streams) {
      if (stream != null
          && !stream.isDirect
          && stream.ackedSequence < stream.nextSendSequence
          && (isOwnMachine || machineIds.contains(state.view().getMachineId(stream.getSlot())))) {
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
    if (isRemote(slot)) {
      demand.addMessage();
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

  /** Returns whether a message of {@code length} bytes would go through routers now. */
  boolean willRoute(int slot, int length) {
    return isRoutable(length)
        && table.getState().view().isOccupied(slot)
        && isRemote(slot)
        && sender.canRoute(getOrCreateStream(slot));
  }

  /** Returns whether the routers on the way to {@code slot} can take a new request. */
  boolean tryAdmitRequest(int slot) {
    Link hop = selector.findFirstHop(slot);
    if (hop == null || !MachineRouter.isOpen(hop)) {
      return false;
    }
    int refusedShare = hop.budget.shedder.getRefusedShare(table.nowNanos);
    Congestion congestion =
        table.nowNanos < lastCongestionEndNanos
            ? congestionsByMachineId.get(table.getState().view().getMachineId(slot))
            : null;
    if (congestion != null && table.nowNanos < congestion.endNanos()) {
      refusedShare = Math.max(refusedShare, congestion.refusedShare());
    }
    return hop.budget.shedder.tryAdmitShare(refusedShare);
  }

  /** Counts a refused request as demand; otherwise shedding would turn the routers off. */
  void handleRefusal(int slot) {
    if (table.getState().view().isOccupied(slot) && isRemote(slot)) {
      demand.addMessage();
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

  /** Adds the routed messages to {@code slot} to {@code fence}; may ask for their ack at once. */
  void addStreamTo(SnapshotFence fence, int slot, boolean isUrgent) {
    RoutedStream stream = findStream(slot);
    if (stream != null && stream.getFirstRetainedSequence() < stream.nextSendSequence) {
      addConditionTo(fence, stream);
      if (isUrgent && stream.recovery == null) {
        sender.sendControlFrame(stream, Frames.PROBE);
      }
    }
  }

  void addStreamsTo(SnapshotFence fence, boolean isUrgent) {
    for (int slot = 0; slot < streams.length; slot++) {
      addStreamTo(fence, slot, isUrgent);
    }
  }

  long getNextDeadlineNanos() {
    return nextTickNanos;
  }

  void poll() {
    sender.finishReturns();
    if (table.nowNanos < nextTickNanos) {
      return;
    }
    tickCount++;
    sender.log.advanceTick(TIMEOUT_TICK_COUNT + extraTickCount, this::handleTimeout);
    if (tickCount % ACK_SWEEP_TICK_COUNT == 0) {
      sender.sweepAcks(streams);
      extraTickCount -= Integer.signum(extraTickCount);
      if (demand.isActive()) {
        table.addRetryTokens();
      }
    }
    advanceRecoveries();
    boolean isIdle = sender.log.isEmpty() && !sender.isAckOwed() && recoveringSlots.isEmpty();
    nextTickNanos = isIdle ? Link.NEVER : table.nowNanos + TICK_NANOS;
  }

  @Override
  public void onFrame(Link lastHop, long source, WireReader body) {
    ClusterState state = table.getState();
    int slot = Frames.getSlot(source);
    int generation = Frames.getGeneration(source);
    // A frame that the source's own link has acknowledged is never repeated, so that link decides.
    int refutation = lastHop.slot == slot ? lastHop.peerRefutation : Frames.getRefutation(source);
    if (generation == 0
        || generation != state.view().getGeneration(slot)
        || !isRemote(slot)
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

  @Override
  public void onDelayNotice(int machineId, long roundTripNanos, int refusedShare) {
    boolean isCongested = refusedShare > 0;
    long delayTickCount =
        Math.min(2 * (roundTripNanos / TICK_NANOS) + (isCongested ? 8 : 0), MAX_TIMEOUT_TICK_COUNT);
    extraTickCount = Math.max(extraTickCount, (int) delayTickCount);
    if (isCongested) {
      demand.handleCongestion();
      if (table.nowNanos >= lastCongestionEndNanos) {
        congestionsByMachineId.clear();
      }
      lastCongestionEndNanos = table.nowNanos + 2 * MachineRouter.DELAY_CHECK_INTERVAL_NANOS;
      congestionsByMachineId.put(
          machineId,
          new Congestion(Math.min(refusedShare, LoadShedder.SHARE_COUNT), lastCongestionEndNanos));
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
    stream.ackedSequence = ackSequence;
    if (!stream.isDirect
        && (isRepeatRequest
            || (stream.recovery != null && ackSequence >= stream.recovery.sentEndSequence))) {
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
      listener.onMessage(stream.getSlot(), refutation, message);
    }
  }

  private void handleTimeout(RoutedStream stream) {
    table.counters.routedTimeoutCount++;
    sender.startRecovery(stream);
    recoveringSlots.set(stream.getSlot());
  }

  private void advanceRecoveries() {
    int scale = sender.getRecoveryScale();

    for (int slot = recoveringSlots.nextSetBit(0);
        slot >= 0;
        slot = recoveringSlots.nextSetBit(slot + 1)) {
      RoutedStream stream = streams[slot];
      RoutedStream.Recovery recovery = stream == null ? null : stream.recovery;
      if (stream == null || recovery == null || stream.isDirect) {
        recoveringSlots.clear(slot);
        continue;
      }
      if (recovery.testEndPosition == 0
          && recovery.tickCount >= MAX_PROBE_TICK_COUNT
          && tickCount >= nextLinkTestTick) {
        nextLinkTestTick = tickCount + scale;

        recovery.testEndPosition = sender.testDirectLink(stream);
      }
      advanceRecovery(stream, recovery, scale);
    }
  }

  private void advanceRecovery(RoutedStream stream, RoutedStream.Recovery recovery, int scale) {
    int waitTickCount = STALL_TICK_COUNT + extraTickCount;
    if (recovery.testEndPosition > 0
        && table.hasDelivered(stream.getSlot(), recovery.testEndPosition)) {
      if (recovery.workingLinkTickCount++ == 0) {
        recovery.nextProbeTick = recovery.tickCount;
      } else if (recovery.workingLinkTickCount > waitTickCount) {
        sender.avoidRouters(stream);
        return;
      }
    }
    if (recovery.tickCount >= recovery.nextProbeTick) {
      int backoffTickCount =
          Math.min(Math.max(recovery.tickCount / 4, PROBE_TICK_COUNT), MAX_PROBE_TICK_COUNT);
      recovery.nextProbeTick = recovery.tickCount + Math.max(backoffTickCount, scale);

      sender.sendControlFrame(stream, Frames.PROBE);
    }
    int elapsedTickCount = recovery.tickCount++;
    if (recovery.isStalled
        ? elapsedTickCount % TICKS_PER_SECOND == 0
        : elapsedTickCount >= waitTickCount) {
      recovery.isStalled = true;
      listener.onStalled(stream.getSlot());
    }
  }

  /** Waits for the ack of the retained messages, or for the link once that has taken them over. */
  private void addConditionTo(SnapshotFence fence, RoutedStream stream) {
    long endSequence = stream.nextSendSequence;
    fence.addCondition(
        () -> {
          if (stream.isDropped || stream.ackedSequence >= endSequence) {
            return true;
          }
          return stream.takeoverEndSequence >= endSequence
              && table.hasDelivered(stream.getSlot(), stream.takeoverEndPosition);
        });
  }

  private boolean isRoutable(int length) {
    return demand.isActive() && length <= Frames.MAX_MESSAGE_LENGTH;
  }

  private boolean isRemote(int slot) {
    View view = table.getState().view();
    return view.getMachineId(slot) != view.getMachineId(table.getState().selfSlot());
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
    stream.isDirect = true;
    streams[slot] = stream;
    return stream;
  }
}
