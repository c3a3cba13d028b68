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
    if (LegacyDatagrams.isLegacy(reader)) {
      LegacyDatagrams.Header header = LegacyDatagrams.readHeader(reader);
      generation = header.generation();
      refutation = header.refutation();
      return true;
    } else if (current.tryRead(reader)) {
      generation = current.getGeneration();
      refutation = current.getRefutation();
      return true;
    }
    return false;
  }

  public int getGeneration() {
    return generation;
  }

  public int getRefutation() {
    return refutation;
  }
}
