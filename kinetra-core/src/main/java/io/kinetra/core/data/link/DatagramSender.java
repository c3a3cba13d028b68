package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import io.kinetra.core.wire.link.AckMode;
import io.kinetra.core.wire.link.DatagramKind;
import io.kinetra.core.wire.link.StreamHeader;

/**
 * Writes envelopes and chooses between the direct path and a path through a third member.
 *
 * <p>A stalled link sends each probe both directly and through a relay: the one that last delivered
 * for any link, and then each member in turn, mostly {@link View#isPreferredRelay preferred} ones.
 * Both ends adopt a relay that delivers, and each returns to the direct path when that carries a
 * test in both directions. Relays keep no state, and the ends apply every admission check to each
 * other.
 *
 * <p>A link whose long datagrams time out sends shorter ones, and tests the longer length from time
 * to time. What was already cut for that length travels in two halves.
 */
final class DatagramSender {
  /** The timestamp of a short path test. */
  static final int NO_TIMESTAMP = 0;

  /** The round trip of the slowest good path, with the margin of the failure detector's trials. */
  private static final int MAX_DIRECT_RTT_TICKS = StreamHeader.toTicks(1_125_000_000L);

  private static final long PATH_PROBE_INTERVAL_NANOS = 1_000_000_000L;
  private static final int MAX_DETOUR_TICKS = StreamHeader.toTicks(5_000_000_000L);
  private static final int MAX_PROBE_BACKOFF_SHIFT = 6;
  private static final int REPORTED_PROBE_COUNT = 5;

  /** Among processes of 64 cores, this many slots include several voters. */
  private static final int MAX_RELAY_CANDIDATE_COUNT = 512;

  /** One in this many attempts tries a relay that is not preferred, for a fault of single ports. */
  private static final int FALLBACK_RELAY_INTERVAL = 4;

  /**
   * A prime above any slot count, so the search visits every slot and does not stay on one machine.
   */
  private static final int RELAY_STRIDE = 1_000_003;

  private final LinkTable table;
  private final EventSink events;
  private final SeededRandom random;
  private final WireWriter streamWriter = new WireWriter(Transport.MAX_DATAGRAM_LENGTH);
  private final WireWriter pathWriter = new WireWriter(0);
  private final WireWriter halfWriter = new WireWriter(0);
  private long halfCount;
  private int lastAdoptedRelaySlot = -1;

  DatagramSender(LinkTable table, EventSink events, SeededRandom random) {
    this.table = table;
    this.events = events;
    this.random = random;
  }

  boolean isSharingMemory(Link link) {
    return table.transport.isSharingMemory(table.getState().view().getAddress(link.slot));
  }

  /** Returns the writer, after the envelope, whose content {@link #sendStream} sends. */
  WireWriter beginStream(Link link) {
    return writeEnvelope(streamWriter, link.slot, DatagramKind.STREAM);
  }

  /** Sends the last stream datagram again, through the next relay to try. */
  void sendCopyThroughRelay(Link link, SendQueue queue) {
    int relaySlot = chooseRelay(link, queue);
    if (relaySlot >= 0) {
      sendStreamThrough(relaySlot, link);
    }
  }

  void sendStream(long nowNanos, Link link) {
    if (link.copyRelaySlot != PathCondition.NO_RELAY) {
      if (table.getState().view().isOccupied(link.copyRelaySlot)) {
        sendStreamThrough(link.copyRelaySlot, link);
      }
      link.copyRelaySlot = PathCondition.NO_RELAY;
    }
    PathCondition condition = link.condition;
    if (condition == null) {
      transmit(link.slot, streamWriter);
      return;
    }
    if (table.getState().view().isOccupied(condition.relaySlot)) {
      sendStreamThrough(condition.relaySlot, link);
      if (nowNanos >= condition.nextProbeNanos && !link.isStalled) {
        // A rarely used link would otherwise pay for the detour long after the fault.
        transmitInBaseLength(link.slot, streamWriter);
      }
    } else {
      condition.relaySlot = PathCondition.NO_RELAY;
      transmitInBaseLength(link.slot, streamWriter);
    }
    if (condition.nextProbeNanos == 0) {
      // After a heal, thousands of links adopt a relay at once.
      condition.nextProbeNanos = nowNanos + 1 + random.nextLong(PATH_PROBE_INTERVAL_NANOS);
    } else if (nowNanos >= condition.nextProbeNanos && !link.isStalled) {
      sendPathProbe(nowNanos, link, condition);
    }
  }

  private void sendPathProbe(long nowNanos, Link link, PathCondition condition) {
    int nowTicks = StreamHeader.toTicks(nowNanos);
    if (condition.hasRelay()) {
      condition.nextProbeNanos = nowNanos + PATH_PROBE_INTERVAL_NANOS;
      sendPadded(link.slot, DatagramKind.PATH_PROBE, Transport.BASE_DATAGRAM_LENGTH, nowTicks);
      return;
    }
    if (++condition.longProbeCount == REPORTED_PROBE_COUNT) {
      events.onPathLimit(
          nowNanos, table.getState().view().getAddress(link.slot), Transport.BASE_DATAGRAM_LENGTH);
    }
    int shift = Math.min(condition.longProbeCount - 1, MAX_PROBE_BACKOFF_SHIFT);
    condition.nextProbeNanos = nowNanos + (PATH_PROBE_INTERVAL_NANOS << shift);
    sendPadded(link.slot, DatagramKind.PATH_PROBE, Transport.MAX_DATAGRAM_LENGTH, nowTicks);
  }

  /** Tests from time to time whether the path of a link with bursts carries jumbo datagrams. */
  void probeJumboIfDue(long nowNanos, Link link) {
    if (link.condition != null) {
      return;
    }
    link.jumbo = link.jumbo == null ? new JumboPath() : link.jumbo;
    if (link.jumbo.tryStartProbe(nowNanos) && isJumboUnfragmented(link)) {
      sendPadded(link.slot, DatagramKind.PATH_PROBE, Transport.JUMBO_DATAGRAM_LENGTH, NO_TIMESTAMP);
    }
  }

  /** A probe may have made the kernel learn a lower MTU, and then have passed in fragments. */
  void handleJumboConfirmation(Link link) {
    if (link.jumbo != null && isJumboUnfragmented(link)) {
      link.jumbo.handleConfirmation();
    }
  }

  private boolean isJumboUnfragmented(Link link) {
    return !isSharingMemory(link)
        && table.transport.canSendJumbo(table.getState().view().getAddress(link.slot));
  }

  /** Asks {@code slot} for a confirmation that says nothing about longer datagrams. */
  void sendShortProbe(int slot) {
    sendPadded(slot, DatagramKind.PATH_PROBE, 0, NO_TIMESTAMP);
  }

  /** Answers a test of {@code length} bytes from {@code slot}. */
  void confirmPath(int slot, int length, int probeTicks) {
    if (length <= Transport.MAX_DATAGRAM_LENGTH
        || isJumboUnfragmented(table.getOrCreateLink(slot))) {
      sendPadded(slot, DatagramKind.PATH_CONFIRM, length, probeTicks);
    }
  }

  /**
   * Notes that the direct path of {@code link} carries {@code length} bytes in both directions. A
   * late confirmation does not end a relay, because the link would stall again.
   */
  static void handleConfirmation(long nowNanos, Link link, int length, int probeTicks) {
    if (link.hasRelay()
        && probeTicks != NO_TIMESTAMP
        && StreamHeader.toTicks(nowNanos) - probeTicks > MAX_DIRECT_RTT_TICKS) {
      return;
    }

    if (length == Transport.MAX_DATAGRAM_LENGTH) {
      link.condition = null;
      link.hasCarriedLongSegment = true;
    } else if (link.condition != null) {
      link.condition.relaySlot = PathCondition.NO_RELAY;
    }
  }

  /**
   * Adopts the relay that has delivered a probe or ended a stall. If the direct path was faster,
   * either end or the network may only have been slow. This node then answers on both paths, and
   * the peer chooses.
   */
  void handleRelayedStream(Link link, int relaySlot, StreamHeader header) {
    if (!link.isStalled && header.ackMode != AckMode.PROBE) {
      return;
    }
    if (Integer.compareUnsigned(link.directTimestamp - header.timestamp, MAX_DETOUR_TICKS) < 0) {
      link.copyRelaySlot = relaySlot;
      return;
    }
    lastAdoptedRelaySlot = relaySlot;
    if (link.condition == null || !link.condition.hasRelay()) {
      link.condition = new PathCondition();
    }
    link.condition.relaySlot = relaySlot;
  }

  /**
   * Passes the rest of {@code reader} from the member at {@code origin} to {@code destinationSlot}.
   */
  void forward(NodeAddress origin, int destinationSlot, WireReader reader) {
    origin.write(writeEnvelope(pathWriter, destinationSlot, DatagramKind.FORWARDED));
    pathWriter.writeRawBytes(reader.getBuffer(), reader.getPosition(), reader.getRemaining());
    table.counters.forwardedDatagramCount++;
    transmitInBaseLength(destinationSlot, pathWriter);
  }

  private void sendPadded(int slot, DatagramKind kind, int length, int probeTicks) {
    writeEnvelope(pathWriter, slot, kind);
    if (probeTicks != NO_TIMESTAMP) {
      pathWriter.writeInt(probeTicks);
    }
    while (pathWriter.getLength() < length) {
      pathWriter.writeByte(0);
    }
    transmit(slot, pathWriter);
  }

  private void sendStreamThrough(int relaySlot, Link link) {
    writeEnvelope(pathWriter, relaySlot, DatagramKind.FORWARD);
    table.getState().view().getAddress(link.slot).write(pathWriter);
    pathWriter.writeRawBytes(streamWriter.getBuffer(), 0, streamWriter.getLength());
    transmitInBaseLength(relaySlot, pathWriter);
  }

  /** Returns the slot of a member that is directly reachable as far as known, or -1. */
  private int chooseRelay(Link link, SendQueue queue) {
    ClusterState state = table.getState();
    // The failure detector has already tried indirect paths to a peer that it marks dead.
    if (!table.config.isRelayEnabled() || state.deadSlots().contains(link.slot)) {
      return -1;
    }
    if (queue.triedRelaySlot != lastAdoptedRelaySlot && isRelayCandidate(lastAdoptedRelaySlot)) {
      queue.triedRelaySlot = lastAdoptedRelaySlot;
      return lastAdoptedRelaySlot;
    }
    int slotCount = state.view().getSlotCount();
    if (queue.nextRelaySlot < 0) {
      queue.nextRelaySlot = random.nextInt(slotCount);
      queue.nextFallbackRelaySlot = queue.nextRelaySlot;
      queue.relayAttemptCount = 0;
    }
    boolean isPreferred = ++queue.relayAttemptCount % FALLBACK_RELAY_INTERVAL != 0;
    int slot = takeNextRelay(link, queue, isPreferred);
    return slot >= 0 ? slot : takeNextRelay(link, queue, !isPreferred);
  }

  /** Advances the search among the preferred relays or among the others; returns a slot or -1. */
  private int takeNextRelay(Link link, SendQueue queue, boolean isPreferred) {
    View view = table.getState().view();
    int nextSlot = isPreferred ? queue.nextRelaySlot : queue.nextFallbackRelaySlot;
    int relaySlot = -1;
    int candidateCount = Math.min(view.getSlotCount(), MAX_RELAY_CANDIDATE_COUNT);
    for (int i = 0; i < candidateCount && relaySlot < 0; i++) {
      int slot = nextSlot % view.getSlotCount();
      nextSlot = (slot + RELAY_STRIDE) % view.getSlotCount();
      if (isRelayCandidate(slot)
          && view.isPreferredRelay(slot, table.getState().selfSlot(), link.slot) == isPreferred) {
        relaySlot = slot;
      }
    }
    if (isPreferred) {
      queue.nextRelaySlot = nextSlot;
    } else {
      queue.nextFallbackRelaySlot = nextSlot;
    }
    return relaySlot;
  }

  private boolean isRelayCandidate(int slot) {
    if (slot == table.getState().selfSlot() || !table.getState().view().isOccupied(slot)) {
      return false;
    }
    Link link = table.findLink(slot);
    return (link == null || (!link.isStalled && !link.hasRelay()))
        && !table.getState().deadSlots().contains(slot);
  }

  private WireWriter writeEnvelope(WireWriter writer, int slot, DatagramKind kind) {
    ClusterState state = table.getState();
    DatagramHeader.write(
        writer.clear(),
        state.view().getWireVersion(),
        state.clusterId(),
        state.generation(),
        state.refutation());
    return writer.writeVarLong(state.view().getGeneration(slot)).writeByte(kind.ordinal());
  }

  private void transmitInBaseLength(int slot, WireWriter writer) {
    int length = writer.getLength();
    if (length <= Transport.BASE_DATAGRAM_LENGTH) {
      transmit(slot, writer);
      return;
    }
    for (int index = 0; index < 2; index++) {
      int start = length * index / 2;
      writeEnvelope(halfWriter, slot, DatagramKind.HALF).writeVarLong(halfCount++);
      halfWriter.writeRawBytes(writer.getBuffer(), start, length * (index + 1) / 2 - start);
      transmit(slot, halfWriter);
    }
  }

  private void transmit(int slot, WireWriter writer) {
    View view = table.getState().view();
    table.counters.sentDatagramCount++;
    table.transport.send(view.getAddress(slot), writer.getBuffer(), 0, writer.getLength());
  }
}
