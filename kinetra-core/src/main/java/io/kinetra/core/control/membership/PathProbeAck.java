package io.kinetra.core.control.membership;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import it.unimi.dsi.fastutil.objects.ObjectList;

/** Answers {@code probe}; {@code members} is a sample of the sender's view, if it asked for one. */
record PathProbeAck(PathProbe probe, ObjectList<NodeAddress> members) {
  void write(WireWriter writer) {
    probe.write(writer);
    writer.writeVarLong(members.size());
    members.forEach(member -> member.write(writer));
  }

  static PathProbeAck read(WireReader reader) {
    PathProbeAck ack = new PathProbeAck(PathProbe.read(reader), new ObjectArrayList<>());
    for (int count = reader.readVarInt(); count > 0; count--) {
      ack.members.add(NodeAddress.read(reader));
    }
    return ack;
  }
}
