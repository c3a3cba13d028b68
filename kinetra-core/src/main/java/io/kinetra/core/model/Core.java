package io.kinetra.core.model;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * A member's position among the {@code count} members of its process, one for each core. They have
 * consecutive pairs of ports, and the address of the first identifies the process. So processes
 * with equal settings share their profiles, and a view holds {@code count} of them.
 */
public record Core(int index, int count) {
  /** The limit on the members of one process. */
  public static final int MAX_COUNT = 64;

  /** The only member of its process. */
  public static final Core SINGLE = new Core(0, 1);

  /** The control port and the data port. */
  public static final int PORT_COUNT = 2;

  public Core {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "expected 0 <= index=" + index + " < count=" + count + " <= " + MAX_COUNT);
    }
  }

  static Core read(WireReader reader) {
    int count = reader.readVarInt("core count", MAX_COUNT);
    if (count == 0) {
      throw new MalformedMessageException("core count=0 must be positive");
    }
    return new Core(reader.readVarInt("core index", count - 1), count);
  }

  WireWriter write(WireWriter writer) {
    return writer.writeVarLong(count).writeVarLong(index);
  }

  /** Returns the address of this member of the process at {@code processAddress}. */
  public NodeAddress getMemberAddress(NodeAddress processAddress) {
    return processAddress.withPort(processAddress.port() + PORT_COUNT * index);
  }

  /** Reverses {@link #getMemberAddress}. */
  public NodeAddress getProcessAddress(NodeAddress memberAddress) {
    return index == 0
        ? memberAddress
        : memberAddress.withPort(memberAddress.port() - PORT_COUNT * index);
  }
}
