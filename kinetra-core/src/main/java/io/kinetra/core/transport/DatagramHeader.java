package io.kinetra.core.transport;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.codec.WireWriter;

/**
 * The first fields of every datagram on both channels, as a reusable decoder. Layout: wire version
 * (uint8), cluster id (int64), the sender's generation and refutation (varints). The cluster id is
 * 0 until the sender knows a cluster, and the generation is 0 while it is not a member.
 *
 * <p>A member sends in the active version of its view, and any other process in the oldest. Every
 * supported version is accepted at all times.
 */
public final class DatagramHeader {
  public static final int MAX_LENGTH = 1 + Long.BYTES + 5 + 5;

  private int version;
  private long clusterId;
  private int generation;
  private int refutation;

  /** Writes a header of the oldest version. */
  public static void write(WireWriter writer, long clusterId, int generation, int refutation) {
    write(writer, WireVersions.OLDEST, clusterId, generation, refutation);
  }

  public static void write(
      WireWriter writer, int version, long clusterId, int generation, int refutation) {
    writer.writeByte(version);
    if (version == WireVersions.V5) {
      writer.writeVarLong(generation).writeVarLong(refutation).writeLong(clusterId);
    } else {
      writer.writeLong(clusterId).writeVarLong(generation).writeVarLong(refutation);
    }
  }

  /** Reads a header; returns false, with the fields unchanged, if its wire version is unknown. */
  public boolean tryRead(WireReader reader) {
    int readVersion = reader.readUnsignedByte();
    if (readVersion < WireVersions.OLDEST || readVersion > WireVersions.NEWEST) {
      return false;
    }
    if (readVersion != WireVersions.V5) {
      clusterId = reader.readLong();
    }
    version = readVersion;
    generation = reader.readVarInt();
    refutation = reader.readVarInt();
    if (readVersion == WireVersions.V5) {
      clusterId = reader.readLong();
    }
    return true;
  }

  public int getVersion() {
    return version;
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
