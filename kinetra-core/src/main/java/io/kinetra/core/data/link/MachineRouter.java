package io.kinetra.core.data.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.link.Frames;
import org.jspecify.annotations.Nullable;

/**
 * Moves frames one hop: from a node to its machine's router, over a trunk to the other machine's
 * router, and from there to the destination. Each hop is an ordinary link, so the pair of machines
 * becomes the unit of batching, encryption, retransmission and congestion control. A frame that
 * cannot go on is dropped, and {@link RoutedStreams} repeats it.
 */
final class MachineRouter {

  private final LinkTable table;
  private final OutgoingStreams outgoing;
  private final RouterSelector selector;
  private final ShareRelay shares;
  private final RoutedStreams streams;
  private final WireWriter header = new WireWriter(64);

  MachineRouter(
      LinkTable table,
      OutgoingStreams outgoing,
      RouterSelector selector,
      ShareRelay shares,
      RoutedStreams streams) {
    this.shares = shares;
    this.table = table;
    this.outgoing = outgoing;
    this.selector = selector;
    this.streams = streams;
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
    } else if (code == Frames.NODE_SHARES || code == Frames.TRUNK_SHARES) {
      shares.handleShares(link, code, frame);
    } else {
      throw new MalformedMessageException("frame code=" + code + " is unknown");
    }
  }

  /**
   * Starts a frame on {@code hop}. The caller may append the start of the body to the result, and
   * then calls {@link #finishFrame}.
   */
  WireWriter beginFrame(Link hop, long source, long destination) {
    hop.isHop = true;
    if (!hop.isRemote) {
      return beginAddressedFrame(source, destination);
    }
    Trunk trunk = hop.getOrCreateTrunk();
    int sourceAlias = selector.getMachines().getAlias(Frames.getSlot(source));
    int destinationAlias = selector.getMachines().getAlias(Frames.getSlot(destination));
    defineAlias(hop, trunk, sourceAlias, source);
    defineAlias(hop, trunk, Frames.ALIAS_COUNT + destinationAlias, destination);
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
      streams.handleFrame(link, source, body);
    } else {
      shares.subscribe(link);
      forwardFrame(findNextHop(link, slot), source, destination, body);
    }
  }

  private @Nullable Link findNextHop(Link lastHop, int slot) {
    if (!table.isRemote(slot)) {
      return table.getOrCreateLink(slot);
    }
    return lastHop.isRemote ? null : selector.findTrunk(slot);
  }

  private void forwardFrame(@Nullable Link hop, long source, long destination, WireReader body) {
    if (hop == null
        || !outgoing.hasRoomForFrame(hop)
        || body.getRemaining() > Frames.MAX_BODY_LENGTH) {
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
}
