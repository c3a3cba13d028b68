package io.kinetra.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * The origin of a message whose sender reaches the cluster through one node after another, such as
 * a client through its gateways. Routing orders the messages of one epoch.
 *
 * @param streamId identifies the sender
 * @param epoch increases each time that the sender changes its node or connection
 * @param retentionSeconds for how long messages of lower epochs may still arrive; with 0, this
 *     stamp is only checked, and sets no watermark
 * @param input present for a numbered input, which its session orders in place of the epoch
 */
public record StreamStamp(
    long streamId, int epoch, int retentionSeconds, @Nullable InputHeader input) {
  public static final String SUPERSEDED_DETAIL =
      "a later connection of the client has overtaken it";

  public StreamStamp(long streamId, int epoch, int retentionSeconds) {
    this(streamId, epoch, retentionSeconds, null);
  }

  public StreamStamp(long streamId, InputHeader input) {
    this(streamId, 0, 0, input);
  }

  public static StreamStamp read(WireReader reader) {
    long streamId = reader.readLong();
    long bits = reader.readVarLong();
    return (bits & 1) == 0
        ? new StreamStamp(streamId, (int) (bits >>> 1), reader.readVarInt())
        : new StreamStamp(streamId, InputHeader.read(reader));
  }

  public void write(WireWriter writer) {
    writer.writeLong(streamId);
    if (input == null) {
      writer.writeVarLong((long) epoch << 1).writeVarLong(retentionSeconds);
    } else {
      input.write(writer.writeVarLong(1));
    }
  }
}
