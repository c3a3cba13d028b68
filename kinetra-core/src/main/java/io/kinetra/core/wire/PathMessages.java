package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import java.util.ArrayList;
import java.util.List;

/** The round trips with which a node tests its paths. They are valid between any processes. */
public final class PathMessages {
  private PathMessages() {}

  /**
   * Asks for a {@link PathProbeAck} of the same size.
   *
   * @param number one of the two constants, or a higher number that names a trial
   */
  public record PathProbe(int number, boolean isPadded) implements ControlMessage {
    /** Asks for a sample of the receiver's view. */
    public static final int SAMPLE_NUMBER = 0;

    public static final int CENSUS_NUMBER = 1;

    static PathProbe read(WireReader reader) {
      return new PathProbe(reader.readVarInt(), Padding.read(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.PATH_PROBE;
    }

    @Override
    public void write(WireWriter writer) {
      Padding.write(isPadded, writer.writeVarLong(number));
    }
  }

  /** Answers a probe; {@code members} is a sample of the sender's view if it asked for one. */
  public record PathProbeAck(int number, List<NodeAddress> members, boolean isPadded)
      implements ControlMessage {
    static PathProbeAck read(WireReader reader) {
      int number = reader.readVarInt();
      List<NodeAddress> members = new ArrayList<>();
      for (int count = reader.readVarInt(); count > 0; count--) {
        members.add(NodeAddress.read(reader));
      }
      return new PathProbeAck(number, members, Padding.read(reader));
    }

    @Override
    public ControlMessageType getType() {
      return ControlMessageType.PATH_PROBE_ACK;
    }

    @Override
    public void write(WireWriter writer) {
      writer.writeVarLong(number).writeVarLong(members.size());
      members.forEach(member -> member.write(writer));
      Padding.write(isPadded, writer);
    }
  }
}
