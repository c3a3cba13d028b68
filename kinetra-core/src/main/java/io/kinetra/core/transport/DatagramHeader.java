package io.kinetra.core.transport;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The first fields of every datagram on both channels, as a reusable decoder. Layout: wire version
 * (uint8), cluster id (int64), the sender's generation and refutation (varints). The cluster id is
 * 0 until the sender knows a cluster, and the generation is 0 while it is not a member.
 */
public final class DatagramHeader {
  public static final int WIRE_VERSION = 2;
  public static final int MAX_LENGTH = 1 + Long.BYTES + 5 + 5;

  private long clusterId;
  private int generation;
  private int refutation;

  public static void write(WireWriter writer, long clusterId, int generation, int refutation) {
    writer
        .writeByte(WIRE_VERSION)
        .writeLong(clusterId)
        .writeVarLong(generation)
        .writeVarLong(refutation);
  }

  /** Reads a header; returns false, with the fields unchanged, if the wire version differs. */
  public boolean tryRead(WireReader reader) {
    if (reader.readUnsignedByte() != WIRE_VERSION) {
      return false;
    }
    clusterId = reader.readLong();
    generation = reader.readVarInt();
    refutation = reader.readVarInt();
    return true;
  }

  public long getClusterId() {
    return clusterId;
  }

  public int getGeneration() {
    return generation;
  }

  public int getRefutation() {
    return refutation;
  }
}
