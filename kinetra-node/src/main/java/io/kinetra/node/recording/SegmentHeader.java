package io.kinetra.node.recording;

import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.view.MemberProfile;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The description at the beginning of every segment file.
 *
 * @param identity its address and random seed together identify the process
 * @param settings the configuration keys that were set
 * @param hasInputs whether the segment holds inputs and outputs as well as events
 * @param firstEntryIndex the number of entries that the loop produced before this segment; a value
 *     above the count in the earlier segments marks a gap
 * @param startNanos the process's monotonic time at which the segment begins
 * @param startEpochMillis the wall clock at {@code startNanos}, which may be wrong
 */
public record SegmentHeader(
    NodeIdentity identity,
    SortedMap<String, String> settings,
    Channel channel,
    boolean hasInputs,
    long firstEntryIndex,
    long startNanos,
    long startEpochMillis) {

  void write(WireWriter writer) {
    writer.writeVarLong(identity.address()).writeInt(identity.machineId());
    StateCodec.writeAddresses(writer, identity.seeds());
    writer
        .writeBoolean(identity.isSeedListComplete())
        .writeLong(identity.randomSeed())
        .writeVarLong(settings.size());
    settings.forEach((key, text) -> writer.writeString(key).writeString(text));
    writer
        .writeString(channel.name())
        .writeBoolean(hasInputs)
        .writeVarLong(firstEntryIndex)
        .writeLong(startNanos)
        .writeLong(startEpochMillis);
    identity.profile().write(writer);
  }

  static SegmentHeader read(WireReader reader) {
    long address = reader.readVarLong();
    int machineId = reader.readInt();

    NodeIdentity identity =
        new NodeIdentity(
            address,
            machineId,
            StateCodec.readAddresses(reader),
            reader.readBoolean(),
            reader.readLong());
    SortedMap<String, String> settings = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      settings.put(reader.readString(), reader.readString());
    }
    Channel channel = EventDecoder.readConstant(reader, Channel.class);
    boolean hasInputs = reader.readBoolean();
    long firstEntryIndex = reader.readVarLong();
    long startNanos = reader.readLong();
    long startEpochMillis = reader.readLong();
    // The header of a release 0.1.0 recording ends here.
    if (reader.getRemaining() > 0) {
      identity = identity.withProfile(MemberProfile.read(reader));
    }
    return new SegmentHeader(
        identity, settings, channel, hasInputs, firstEntryIndex, startNanos, startEpochMillis);
  }
}
