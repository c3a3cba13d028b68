package io.kinetra.core.data.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ClusterState;
import org.jspecify.annotations.Nullable;

/**
 * Moves frames one hop: from a node to its machine's router, over a trunk to the other machine's
 * router, and from there to the destination. Each hop is an ordinary link, so the pair of machines
 * becomes the unit of batching, encryption, retransmission and congestion control. A frame that
 * cannot go on is dropped, and {@link RoutedStreams} repeats it.
 */
final class MachineRouter {
  /** Receives the frames that end at this node. */
  interface Listener {
    void onFrame(Link lastHop, long source, WireReader body);

    void onDelayNotice(int machineId, long roundTripNanos, int refusedShare);
  }

  private static final int MAX_HOP_QUEUE_BYTES = 1 << 20;

  /** Only the last hop is used while it is stalled, and its peer is often just slow. */
  private static final int MAX_STALLED_QUEUE_BYTES = 256 << 10;

  static final long DELAY_CHECK_INTERVAL_NANOS = 50_000_000;

  /** Longer than a collector's pause, and below a routed stream's timeout. */
  private static final long MAX_QUEUEING_NANOS = 120_000_000;

  /** A routed stream's timeout has room for a shorter round trip. */
  private static final long REPORTED_ROUND_TRIP_NANOS = 25_000_000;

  private final LinkTable table;
  private final OutgoingStreams outgoing;
  private final RouterSelector selector;
  private final Listener listener;

  private final WireWriter header = new WireWriter(64);

  MachineRouter(
      LinkTable table, OutgoingStreams outgoing, RouterSelector selector, Listener listener) {

    this.table = table;
    this.outgoing = outgoing;
    this.selector = selector;
    this.listener = listener;
  }

  /** Handles one frame that {@code link} has delivered. */
  void handleFrame(Link link, WireReader frame) {
    int code = frame.readUnsignedByte();
    if (code < Frames.ALIAS_COUNT) {
      long[] endpoints = link.getOrCreateTrunk().receivedEndpoints;
      int destinationAlias = Frames.ALIAS_COUNT + frame.readUnsignedByte() % Frames.ALIAS_COUNT;
      routeFrame(link, endpoints[code], endpoints[destinationAlias], frame);
    } else if (code == Frames.ADDRESSED) {
      routeFrame(link, frame.readLong(), frame.readLong(), frame);
    } else if (code == Frames.DEFINITION) {
      int alias = frame.readUnsignedByte() % (2 * Frames.ALIAS_COUNT);
      link.getOrCreateTrunk().receivedEndpoints[alias] = frame.readLong();
    } else if (code == Frames.DELAY_NOTICE) {
      listener.onDelayNotice(frame.readInt(), frame.readVarLong(), frame.readUnsignedByte());
    } else {
      throw new MalformedMessageException("frame code=" + code + " is unknown");
    }
  }

  /** Returns whether a frame that is given to {@code hop} will probably leave soon. */
  static boolean isOpen(@Nullable Link hop) {
    return hop != null
        && hop.getQueuedBytes() < (hop.isStalled ? MAX_STALLED_QUEUE_BYTES : MAX_HOP_QUEUE_BYTES);
  }

  /**
   * Starts a frame on {@code hop}. The caller may append the start of the body to the result, and
   * then calls {@link #finishFrame}.
   */
  WireWriter beginFrame(Link hop, long source, long destination) {
    hop.isHop = true;
    if (selector.isOnOwnMachine(hop.slot)) {
      return beginAddressedFrame(source, destination);
    }
    Trunk trunk = hop.getOrCreateTrunk();
    int sourceAlias = selector.getMachines().getAlias(Frames.getSlot(source));
    int destinationAlias = selector.getMachines().getAlias(Frames.getSlot(destination));
    defineAlias(hop, trunk, sourceAlias, source);
    defineAlias(hop, trunk, Frames.ALIAS_COUNT + destinationAlias, destination);
    if (table.nowNanos >= trunk.nextDelayCheckNanos) {
      checkDelay(hop, trunk);
    }
    if ((trunk.uninformedAliases >>> sourceAlias & 1) != 0) {
      trunk.uninformedAliases &= ~(1L << sourceAlias);
      sendDelayNotice(hop, trunk, Frames.getSlot(source));
    }
    return header.clear().writeByte(sourceAlias).writeByte(destinationAlias);
  }

  /** Starts a frame that needs no alias, for any link. */
  WireWriter beginAddressedFrame(long source, long destination) {
    return header.clear().writeByte(Frames.ADDRESSED).writeLong(source).writeLong(destination);
  }

  /** Queues the frame that was begun, with the rest of its body. */
  void finishFrame(Link hop, byte[] buffer, int offset, int length) {
    boolean isOnTrunk = (header.getBuffer()[0] & Frames.ADDRESSED) == 0;
    outgoing.enqueueFrame(hop, header, buffer, offset, length, isOnTrunk);
  }

  private void routeFrame(Link link, long source, long destination, WireReader body) {
    ClusterState state = table.getState();
    int slot = Frames.getSlot(destination);
    int generation = Frames.getGeneration(destination);
    if (generation == 0 || generation != state.view().getGeneration(slot)) {
      table.counters.droppedFrameCount++;
    } else if (slot == state.selfSlot()) {
      listener.onFrame(link, source, body);
    } else {
      forwardFrame(findNextHop(link, slot), source, destination, body);
    }
  }

  private @Nullable Link findNextHop(Link lastHop, int slot) {
    if (selector.isOnOwnMachine(slot)) {
      return table.getOrCreateLink(slot);
    }
    return selector.isOnOwnMachine(lastHop.slot) ? selector.findTrunk(slot) : null;
  }

  private void forwardFrame(@Nullable Link hop, long source, long destination, WireReader body) {
    if (hop == null || !isOpen(hop) || body.getRemaining() > Frames.MAX_BODY_LENGTH) {
      table.counters.droppedFrameCount++;
      return;
    }
    table.counters.forwardedFrameCount++;
    beginFrame(hop, source, destination);
    finishFrame(hop, body.getBuffer(), body.getPosition(), body.getRemaining());
  }

  private void defineAlias(Link hop, Trunk trunk, int alias, long endpoint) {
    if (trunk.sentEndpoints[alias] != endpoint) {
      trunk.sentEndpoints[alias] = endpoint;
      header.clear().writeByte(Frames.DEFINITION).writeByte(alias).writeLong(endpoint);
      outgoing.enqueueFrame(hop, header, header.getBuffer(), 0, 0, /* canWait= */ true);
    }
  }

  private void checkDelay(Link hop, Trunk trunk) {
    long roundTripNanos = StreamHeader.toNanos(hop.path.getSmoothedRttTicks());
    long unsentBytes = hop.queue == null ? 0 : hop.queue.getUnsentBytes();
    trunk.nextDelayCheckNanos = table.nowNanos + DELAY_CHECK_INTERVAL_NANOS;
    boolean isBacklogged =
        unsentBytes * roundTripNanos / outgoing.getWindowBytes(hop) > MAX_QUEUEING_NANOS
            || unsentBytes > MAX_HOP_QUEUE_BYTES / 2;
    trunk.refusedShare =
        isBacklogged ? LoadShedder.SHARE_COUNT : hop.budget.shedder.getRefusedShare(table.nowNanos);
    trunk.uninformedAliases =
        trunk.refusedShare > 0 || roundTripNanos > REPORTED_ROUND_TRIP_NANOS ? -1 : 0;
  }

  private void sendDelayNotice(Link hop, Trunk trunk, int sourceSlot) {
    ClusterState state = table.getState();
    int machineId = state.view().getMachineId(hop.slot);
    long roundTripNanos = StreamHeader.toNanos(hop.path.getSmoothedRttTicks());
    if (sourceSlot == state.selfSlot()) {
      listener.onDelayNotice(machineId, roundTripNanos, trunk.refusedShare);
    } else if (selector.isOnOwnMachine(sourceSlot)) {
      header.clear().writeByte(Frames.DELAY_NOTICE).writeInt(machineId);
      header.writeVarLong(roundTripNanos).writeByte(trunk.refusedShare);
      outgoing.enqueueFrame(
          table.getOrCreateLink(sourceSlot),
          header,
          header.getBuffer(),
          0,
          0,
          /* canWait= */ false);
    }
  }
}
