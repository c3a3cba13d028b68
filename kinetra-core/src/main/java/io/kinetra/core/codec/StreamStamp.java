package io.kinetra.core.codec;

/**
 * The origin of a message whose sender reaches the cluster through one node after another, such as
 * a client through its gateways. Routing orders the messages of one epoch.
 *
 * @param streamId identifies the sender
 * @param epoch increases each time that the sender changes its node or connection
 * @param retentionSeconds for how long messages of lower epochs may still arrive; with 0, this
 *     stamp is only checked, and sets no watermark
 */
public record StreamStamp(long streamId, int epoch, int retentionSeconds) {
  public static StreamStamp read(WireReader reader) {
    return new StreamStamp(reader.readLong(), reader.readVarInt(), reader.readVarInt());
  }

  public void write(WireWriter writer) {
    writer.writeLong(streamId).writeVarLong(epoch).writeVarLong(retentionSeconds);
  }
}
