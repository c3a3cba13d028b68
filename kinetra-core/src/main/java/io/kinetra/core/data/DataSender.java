package io.kinetra.core.data;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.link.LinkLayer;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.QueueTime;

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

  /**
   * Queues a new message to a name if the link admits it.
   *
   * @param hasPriority whether a request gets the larger admit share of one-way messages
   */
  public boolean trySendRequest(int slot, Envelope envelope, boolean hasPriority) {
    int length = encode(envelope);
    boolean isAdmitted =
        hasPriority || envelope.type() == DataMessageType.TELL
            ? links.tryAdmitOneWay(slot, length)
            : links.tryAdmitRequest(slot, length, envelope.key().getHash());
    if (isAdmitted) {
      links.send(slot, writer.getBuffer(), 0, length);
    }
    return isAdmitted;
  }

  /**
   * Returns whether a message to {@code slot} may skip the link, because it would overtake none.
   */
  public boolean canDeliverDirectly(int slot) {
    return slot == cluster.getSelfSlot() && !links.hasLocalMessages();
  }

  private int encode(DataMessage message) {
    DataMessageType type = message.type();
    writer.clear().setWireVersion(cluster.getView().getWireVersion());
    if (type == DataMessageType.ASK) {
      QueueTime.writeWithType(writer, time.getNowNanos());
    } else {
      type.write(writer);
    }
    message.write(
        type.isViewStamped() ? writer.writeVarLong(cluster.getView().getNumber()) : writer);
    return writer.getLength();
  }
}
