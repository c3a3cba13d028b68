package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** Encodes membership messages, one per datagram, and sends them to slots of the current view. */
final class MessageSender {
  private final MemberTable table;
  private final Transport transport;
  private final WireWriter writer = new WireWriter();
  private long clusterId;

  MessageSender(MemberTable table, Transport transport) {
    this.table = table;
    this.transport = transport;
  }

  void setClusterId(long clusterId) {
    this.clusterId = clusterId;
  }

  /** Starts a datagram and returns the writer for its body. */
  WireWriter begin(MessageType type) {
    int selfSlot = table.getSelfSlot();
    DatagramHeader.write(
        writer.clear(),
        table.getView().getWireVersion(),
        clusterId,
        table.getView().getGeneration(selfSlot),
        table.getRefutation(selfSlot));
    return writer.writeByte(type.getCode());
  }

  /** Sends the datagram that {@link #begin} started; it can be sent again. */
  void send(int slot) {
    sendToAddress(table.getView().getAddress(slot));
  }

  void sendToAll(IntList slots) {
    for (int i = 0; i < slots.size(); i++) {
      send(slots.getInt(i));
    }
  }

  void sendPing(Ping ping) {
    ping.write(begin(MessageType.PING));
    send(ping.target().slot());
  }

  /** Path probes carry no incarnation, so that neither verdicts nor evictions affect them. */
  void sendPathProbe(NodeAddress address, PathProbe probe) {
    DatagramHeader.write(writer.clear(), clusterId, 0, 0);
    probe.write(writer.writeByte(MessageType.PATH_PROBE.getCode()));
    sendPadded(address, probe);
  }

  void sendPathProbeAck(NodeAddress address, PathProbeAck ack) {
    DatagramHeader.write(writer.clear(), clusterId, 0, 0);
    ack.write(writer.writeByte(MessageType.PATH_PROBE_ACK.getCode()));
    sendPadded(address, ack.probe());
  }

  void sendAck(int slot, Envelope envelope) {
    sendAckToAddress(table.getView().getAddress(slot), envelope);
  }

  void sendAckToAddress(NodeAddress address, Envelope envelope) {
    envelope.write(begin(MessageType.ACK));
    sendToAddress(address);
  }

  void sendAckAsJoiner(
      long joinedClusterId, int generation, NodeAddress address, Envelope envelope) {
    DatagramHeader.write(writer.clear(), joinedClusterId, generation, 0);
    envelope.write(writer.writeByte(MessageType.ACK.getCode()));
    sendToAddress(address);
  }

  /** Tells {@code slot} that this node has marked its current incarnation dead. */
  void sendNotice(int slot, boolean isReply) {
    table.getEntry(slot, true).write(begin(MessageType.NOTICE).writeBoolean(isReply));
    send(slot);
  }

  void sendIndirectAck(Envelope envelope, Entry target) {
    envelope.withOrigin(-1).write(begin(MessageType.INDIRECT_ACK));
    target.write(writer);
    send(envelope.originSlot());
  }

  void sendProbeRequests(IntList helperSlots, Envelope envelope, List<Entry> targets) {
    envelope.write(begin(MessageType.PROBE_REQUEST));
    sendEntries(helperSlots, targets);
  }

  /** Appends {@code entries} to the started datagram, repeating it as often as they require. */
  void sendEntries(IntList slots, List<Entry> entries) {
    int prefixLength = writer.getLength();
    for (Entry entry : entries) {
      if (writer.getLength() + Entry.MAX_LENGTH > Transport.BASE_DATAGRAM_LENGTH) {
        sendToAll(slots);
        writer.truncate(prefixLength);
      }
      entry.write(writer);
    }
    if (writer.getLength() > prefixLength) {
      sendToAll(slots);
    }
  }

  private void sendToAddress(NodeAddress address) {
    transport.send(address, writer.getBuffer(), 0, writer.getLength());
  }

  private void sendPadded(NodeAddress address, PathProbe probe) {
    if (probe.isFullSize()) {
      while (writer.getLength() < Transport.BASE_DATAGRAM_LENGTH) {
        writer.writeLong(0);
      }
      writer.truncate(Transport.BASE_DATAGRAM_LENGTH);
    }
    sendToAddress(address);
  }
}
