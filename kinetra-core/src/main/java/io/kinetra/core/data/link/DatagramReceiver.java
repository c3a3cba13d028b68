package io.kinetra.core.data.link;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.link.DatagramKind;
import io.kinetra.core.wire.link.StreamHeader;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Admits or rejects each datagram as a whole, and passes an admitted one to its handler. */
final class DatagramReceiver {
  private static final int NO_RELAY = -1;

  /**
   * The datagrams in one full queue can be further apart than a sender's allowance for reordering.
   */
  private static final int MIN_REORDERING_TICKS = StreamHeader.toTicks(5_000_000);

  private final LinkTable table;
  private final IncomingStreams incoming;
  private final OutgoingStreams outgoing;
  private final DatagramSender datagramSender;
  private final WireReader reader = new WireReader();
  private final DatagramHeader datagramHeader = new DatagramHeader();
  private final StreamHeader streamHeader = new StreamHeader();

  /** The nodes that sent to this one while it was no member, and the generation that each named. */
  private final Object2IntLinkedOpenHashMap<NodeAddress> earlySenders =
      new Object2IntLinkedOpenHashMap<>(0);

  private int datagramLength;
  private boolean isReassembled;

  DatagramReceiver(
      LinkTable table,
      IncomingStreams incoming,
      OutgoingStreams outgoing,
      DatagramSender datagramSender) {
    this.table = table;
    this.incoming = incoming;
    this.outgoing = outgoing;
    this.datagramSender = datagramSender;
  }

  /** Returns why the datagram is rejected, or null if it was handled. */
  @Nullable RejectReason receive(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    if (length > Transport.JUMBO_DATAGRAM_LENGTH) {
      return RejectReason.MALFORMED;
    }
    reader.wrap(buffer, offset, length);
    datagramLength = length;
    isReassembled = false;
    try {
      return receiveFrom(nowNanos, source, NO_RELAY);
    } catch (MalformedMessageException e) {
      return RejectReason.MALFORMED;
    }
  }

  /**
   * Asks the members that learned of this node's admission before it did to repeat their data.
   * Their own probes would come late, because the rejected ones have used up their retry budgets.
   */
  void handleAdmission(long nowNanos) {
    ClusterState state = table.getState();
    for (Object2IntMap.Entry<NodeAddress> sender : earlySenders.object2IntEntrySet()) {
      int slot = state.view().findSlot(sender.getKey());
      if (slot >= 0 && slot != state.selfSlot() && sender.getIntValue() == state.generation()) {
        table.getOrCreateLink(slot).needsRepeat = true;
        scheduleAckForNextLease(nowNanos, slot);
      }
    }
    earlySenders.clear();
    earlySenders.trim();
  }

  private @Nullable RejectReason receiveFrom(long nowNanos, NodeAddress sender, int relaySlot) {
    int slot = table.getState().view().findSlot(sender);
    RejectReason reason = checkEnvelope(sender, slot);
    if (reason != null) {
      return reason;
    }
    DatagramKind kind = DatagramKind.read(reader);
    // A test of the data port must be able to show that a member deserves a lease again.
    boolean isPortTest =
        (kind == DatagramKind.PATH_PROBE || kind == DatagramKind.PATH_CONFIRM)
            && datagramLength < Transport.BASE_DATAGRAM_LENGTH;
    if (!table.getState().isLeased(nowNanos) && !isPortTest) {
      if (kind == DatagramKind.STREAM) {
        scheduleAckForNextLease(nowNanos, slot);
      }
      return RejectReason.NOT_LEASED;
    }
    if (kind == DatagramKind.HALF && relaySlot == NO_RELAY && !isReassembled) {
      return handleHalf(nowNanos, sender, table.getOrCreateLink(slot));
    }
    if (kind == DatagramKind.STREAM) {
      handleStream(nowNanos, table.getOrCreateLink(slot), relaySlot);
      return null;
    }
    return relaySlot == NO_RELAY
        ? handlePathDatagram(nowNanos, sender, slot, kind)
        : RejectReason.MALFORMED;
  }

  private @Nullable RejectReason checkEnvelope(NodeAddress sender, int slot) {
    ClusterState state = table.getState();
    if (!datagramHeader.tryRead(reader)) {
      return RejectReason.INCOMPATIBLE_VERSION;
    }
    int receiverGeneration = reader.readVarInt();
    if (state.clusterId() != 0 && datagramHeader.getClusterId() != state.clusterId()) {
      return RejectReason.FOREIGN_CLUSTER;
    }
    if (!state.isMember() || receiverGeneration != state.generation()) {
      if (!state.isMember() && earlySenders.size() < View.MAX_SLOT_COUNT) {
        earlySenders.put(sender, receiverGeneration);
      }
      return RejectReason.WRONG_GENERATION;
    }
    if (slot < 0
        || slot == state.selfSlot()
        || state.view().getGeneration(slot) != datagramHeader.getGeneration()) {
      return RejectReason.NOT_A_MEMBER;
    }
    return state.isDead(slot, datagramHeader.getRefutation())
        ? RejectReason.DEAD_INCARNATION
        : null;
  }

  /** Keeps a half, and handles the whole datagram when the other one arrives, in any order. */
  private @Nullable RejectReason handleHalf(long nowNanos, NodeAddress sender, Link link) {
    long tag = reader.readVarLong();
    byte[] half = reader.readRawBytes(reader.getRemaining());
    byte[] other = link.matchHalf(tag, half);
    if (other == null) {
      return null;
    }
    byte[] first = tag % 2 == 0 ? half : other;
    byte[] second = tag % 2 == 0 ? other : half;
    byte[] whole = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, whole, first.length, second.length);
    reader.wrap(whole);
    isReassembled = true;
    return receiveFrom(nowNanos, sender, NO_RELAY);
  }

  /** Ends the sender's backoff as soon as this node is leased again. */
  private void scheduleAckForNextLease(long nowNanos, int slot) {
    Link link = table.getOrCreateLink(slot);
    link.ackDeadlineNanos = nowNanos;
    table.scheduleFlush(link);
  }

  private void handleStream(long nowNanos, Link link, int relaySlot) {
    streamHeader.read(reader);
    incoming.validate(link, streamHeader, reader);
    link.peerRefutation = datagramHeader.getRefutation();
    if (relaySlot == NO_RELAY) {
      int overtakenTicks = link.hasGap() ? link.directTimestamp - streamHeader.timestamp : 0;
      if (overtakenTicks > MIN_REORDERING_TICKS) {
        link.hasReordering = true;
        table.backlog.addReordering(nowNanos, StreamHeader.toNanos(overtakenTicks), link.isRemote);
      }
      link.directTimestamp = streamHeader.timestamp;
    } else {
      datagramSender.handleRelayedStream(link, relaySlot, streamHeader);
    }
    handleShares(nowNanos, link);
    // A stalled link has sent copies through relays, which on its own machine need no port.
    boolean isDirect = relaySlot == NO_RELAY && !link.hasRelay() && !link.isStalled;
    long ackedBytes = link.ackedBytes;
    outgoing.handleAck(nowNanos, link, streamHeader);
    if (isDirect && link.ackedBytes != ackedBytes) {
      table.listener.onRoundTrip(link.slot);
    }
    table.scheduleFlush(link);
    incoming.handleSegments(nowNanos, link, streamHeader, reader);
  }

  private void handleShares(long nowNanos, Link link) {
    // The echo is unset until the peer has received something.
    int rttTicks = StreamHeader.toTicks(nowNanos) - streamHeader.echo;
    if (streamHeader.echo != streamHeader.timestamp && rttTicks >= 0) {
      // On a link that has been idle, the echo includes the delay of a datagram sent long ago.
      boolean isEchoStale = link.queue == null && link.path.isStale(StreamHeader.toTicks(nowNanos));
      table.backlog.addRoundTrip(
          nowNanos,
          StreamHeader.toNanos(rttTicks),
          link.isRemote,
          /* hasOtherCause= */ streamHeader.nodeLevel > 0 || isEchoStale);
      if (table.backlog.wasSheddingForLargeMessages(nowNanos - StreamHeader.toNanos(rttTicks))) {
        table.getGate(link.slot).recordAnswerInOverload(nowNanos);
      }
    }
    boolean isShedding = streamHeader.nodeLevel + streamHeader.networkLevel > 0;
    if (isShedding || link.peerNetworkShare != null) {
      table.setPeerLevel(link.slot, streamHeader.nodeLevel);
      AdmitShare share = link.peerNetworkShare == null ? new AdmitShare() : link.peerNetworkShare;
      share.setLevel(nowNanos, streamHeader.networkLevel);
      link.peerNetworkShare = isShedding ? share : null;
    }
  }

  private @Nullable RejectReason handlePathDatagram(
      long nowNanos, NodeAddress sender, int slot, DatagramKind kind) {
    switch (kind) {
      case FORWARDED -> {
        return receiveFrom(nowNanos, NodeAddress.read(reader), slot);
      }
      case FORWARD -> {
        return forward(sender);
      }
      case PATH_PROBE -> datagramSender.confirmPath(slot, datagramLength, readProbeTicks());
      case PATH_CONFIRM -> {
        table.listener.onRoundTrip(slot);
        if (datagramLength == Transport.JUMBO_DATAGRAM_LENGTH) {
          datagramSender.handleJumboConfirmation(table.getOrCreateLink(slot));
        } else if (datagramLength >= Transport.BASE_DATAGRAM_LENGTH) {
          DatagramSender.handleConfirmation(
              nowNanos, table.getOrCreateLink(slot), datagramLength, readProbeTicks());
        }
      }
      default -> {
        return RejectReason.MALFORMED;
      }
    }
    return null;
  }

  private int readProbeTicks() {
    return reader.getRemaining() < Integer.BYTES ? DatagramSender.NO_TIMESTAMP : reader.readInt();
  }

  private @Nullable RejectReason forward(NodeAddress origin) {
    int destinationSlot = table.getState().view().findSlot(NodeAddress.read(reader));
    if (reader.getRemaining() > Transport.MAX_DATAGRAM_LENGTH
        || destinationSlot == table.getState().selfSlot()) {
      return RejectReason.MALFORMED;
    }
    if (destinationSlot < 0) {
      return RejectReason.NOT_A_MEMBER;
    }
    datagramSender.forward(origin, destinationSlot, reader);
    return null;
  }
}
