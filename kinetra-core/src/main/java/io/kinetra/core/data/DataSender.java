package io.kinetra.core.data;

import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkLayer;

/** Encodes the data loop's messages and queues them on their links. */
public final class DataSender {
  private final ClusterContext cluster;
  private final LinkLayer links;
  private final WireWriter writer = new WireWriter();
  private final long maxPayloadBytes;

  public DataSender(Config config, ClusterContext cluster, LinkLayer links) {
    this.cluster = cluster;
    this.links = links;
    maxPayloadBytes = config.get(DataConfig.MAX_MESSAGE_SIZE);
  }

  public LinkLayer getLinks() {
    return links;
  }

  /** Starts a message in the one shared buffer, discarding the previous message. */
  public WireWriter beginMessage(MessageType type) {
    writer.clear().writeByte(type.getCode());
    return type.isViewStamped() ? writer.writeVarLong(cluster.getView().getNumber()) : writer;
  }

  /** Returns the message that {@link #beginMessage} started. */
  public WireWriter getMessage() {
    return writer;
  }

  /** Queues the current message, which stays available for further sends. */
  public void sendMessage(int slot) {
    links.send(slot, writer.getBuffer(), 0, writer.getLength());
  }

  /**
   * Returns whether a message to {@code slot} may skip the link, because it would overtake none.
   */
  public boolean canDeliverDirectly(int slot) {
    return slot == cluster.getSelfSlot() && !links.hasLocalMessages();
  }

  public boolean isOversized(int payloadLength) {
    return payloadLength > maxPayloadBytes;
  }
}
