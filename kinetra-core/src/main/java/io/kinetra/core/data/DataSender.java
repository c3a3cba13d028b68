package io.kinetra.core.data;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.QueueTime;
import io.kinetra.core.wire.RoutingMessages;

/** Encodes the data loop's messages and queues them on their links. */
public final class DataSender {

  private final ClusterContext cluster;
  private final LinkLayer links;
  private final LoopTime time;
  private final WireWriter writer = new WireWriter();

  public DataSender(ClusterContext cluster, LinkLayer links, LoopTime time) {
    this.time = time;
    this.cluster = cluster;
    this.links = links;
  }

  /** Queues {@code message} for {@code slot}; returns its encoded length. */
  public int send(int slot, DataMessage message) {
    int length = encode(message);
    links.send(slot, writer.getBuffer(), 0, length);
    return length;
  }

  /** Queues a new message to a name if the link admits it. */
  public boolean trySendRequest(int slot, Envelope envelope) {
    if (trySendInPlace(slot, envelope, envelope.payload(), envelope.payload().length)) {
      return true;
    }
    int length = encode(envelope);
    boolean isAdmitted =
        envelope.type() == DataMessageType.TELL
            ? links.tryAdmitOneWay(slot, length)
            : links.tryAdmitRequest(slot, length, envelope.key().getHash());
    if (isAdmitted) {
      links.send(slot, writer.getBuffer(), 0, length);
    }
    return isAdmitted;
  }

  /**
   * Like {@link #trySendRequest}, but a creation needs only room in the link, and another request
   * gets the larger admit share of one-way messages.
   */
  public boolean trySendWithPriority(int slot, Envelope envelope) {
    int length = encode(envelope);
    boolean isAdmitted =
        envelope.type() == DataMessageType.CREATE
            ? links.hasCapacity(slot, length)
            : links.tryAdmitOneWay(slot, length);
    if (isAdmitted) {
      links.send(slot, writer.getBuffer(), 0, length);
    }
    return isAdmitted;
  }

  /**
   * Encodes a new message straight into its link's queue, if that is clear; {@code header}'s
   * payload is ignored.
   */
  public boolean trySendInPlace(int slot, Envelope header, byte[] payload, int length) {
    WireWriter target = links.tryBeginMessage(slot, header.getMaxHeaderLength() + length);
    if (target == null) {
      return false;
    }
    header.writeHeader(writeType(header.type(), target)).writeRawBytes(payload, 0, length);
    links.endMessage(slot, /* isReply= */ false);
    return true;
  }

  /** The same for the reply to request {@code id}. */
  public boolean tryReplyInPlace(
      int slot, long id, long token, byte[] payload, int offset, int length) {
    WireWriter target =
        links.tryBeginMessage(slot, RoutingMessages.Reply.MAX_HEADER_LENGTH + length);
    if (target == null) {
      return false;
    }
    RoutingMessages.Reply.writeHeader(writeType(DataMessageType.REPLY, target), id, token)
        .writeRawBytes(payload, offset, length);
    links.endMessage(slot, /* isReply= */ true);
    return true;
  }

  /**
   * Returns whether a message to {@code slot} may skip the link, because it would overtake none.
   */
  public boolean canDeliverDirectly(int slot) {
    return slot == cluster.getSelfSlot() && !links.hasLocalMessages();
  }

  private int encode(DataMessage message) {
    message.write(writeType(message.type(), writer.clear()));
    return writer.getLength();
  }

  /** Writes what precedes the body of a message. */
  private WireWriter writeType(DataMessageType type, WireWriter target) {
    target.setWireVersion(type.selectWireVersion(cluster.getView().getWireVersion()));
    if (type == DataMessageType.ASK) {
      QueueTime.writeWithType(target, time.getNowNanos());
      return target;
    }
    type.write(target);
    return type.isViewStamped() ? target.writeVarLong(cluster.getView().getNumber()) : target;
  }
}
