package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What every segment says about the process that wrote it.
 *
 * @param id a random number, which tells the processes at one address apart
 * @param settings the configuration keys that were set
 * @param systemClock stored at the end of a {@link SegmentHeader}, where earlier releases skip it
 */
public record ProcessHeader(
    NodeAddress address,
    int machineId,
    List<NodeAddress> seeds,
    long id,
    SortedMap<String, String> settings,
    SystemClock systemClock) {
  static ProcessHeader of(NodeIdentity identity, Config config, SystemClock systemClock) {
    return new ProcessHeader(
        identity.address(),
        identity.machineId(),
        identity.seeds(),
        identity.randomSeed(),
        config.getOverrides(),
        systemClock);
  }

  ProcessHeader withSystemClock(SystemClock newClock) {
    return new ProcessHeader(address, machineId, seeds, id, settings, newClock);
  }

  void write(WireWriter writer) {
    address.write(writer).writeInt(machineId).writeVarLong(seeds.size());
    seeds.forEach(seed -> seed.write(writer));
    // Format versions 1 and 2 have a flag here, which no reader needs.
    writer.writeByte(0).writeLong(id).writeVarLong(settings.size());
    settings.forEach((key, text) -> writer.writeString(key).writeString(text));
  }

  static ProcessHeader read(WireReader reader) {
    NodeAddress address = NodeAddress.read(reader);
    int machineId = reader.readInt();
    List<NodeAddress> seeds =
        Stream.generate(() -> NodeAddress.read(reader)).limit(reader.readVarInt()).toList();
    reader.skip(1);
    long id = reader.readLong();
    SortedMap<String, String> settings = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      settings.put(reader.readString(), reader.readString());
    }
    return new ProcessHeader(address, machineId, seeds, id, settings, SystemClock.UNKNOWN);
  }
}
