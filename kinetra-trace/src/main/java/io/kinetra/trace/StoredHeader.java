package io.kinetra.trace;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.DatagramHeader;
import io.kinetra.trace.legacy.LegacyDatagrams;

/** The sender's incarnation in a stored datagram of any wire version, as a reusable decoder. */
public final class StoredHeader {
  private final DatagramHeader current = new DatagramHeader();
  private int generation;
  private int refutation;

  /** Reads a header; returns false, with the fields unchanged, if the wire version is unknown. */
  boolean tryRead(WireReader reader) {
    if (isLegacy(reader)) {
      reader.skip(LegacyDatagrams.INCARNATION_OFFSET);
      generation = reader.readVarInt();
      refutation = reader.readVarInt();
      return true;
    } else if (current.tryRead(reader)) {
      generation = current.getGeneration();
      refutation = current.getRefutation();
      return true;
    }
    return false;
  }

  /** Returns whether the datagram at {@code reader}, which is not empty, has wire version 1. */
  static boolean isLegacy(WireReader reader) {
    return reader.getBuffer()[reader.getPosition()] == LegacyDatagrams.WIRE_VERSION;
  }

  public int getGeneration() {
    return generation;
  }

  public int getRefutation() {
    return refutation;
  }
}
