package io.kinetra.core.wire;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * Encodes clock readings in units of about a millisecond. Rounding down only ever shortens a lease.
 */
public final class Timestamps {
  private static final int SHIFT = 20;

  public static final long UNIT_NANOS = 1L << SHIFT;

  private Timestamps() {}

  /** Returns the value that a receiver decodes for {@code nanos}. */
  public static long roundDown(long nanos) {
    return nanos >> SHIFT << SHIFT;
  }

  /** Writes a reading; one before the clock's origin becomes 0, which means none. */
  static void write(long nanos, WireWriter writer) {
    writer.writeVarLong(Math.max(0, nanos) >> SHIFT);
  }

  static void writeRoundedUp(long nanos, WireWriter writer) {
    write(nanos + UNIT_NANOS - 1, writer);
  }

  static long read(WireReader reader) {
    long units = reader.readVarLong();
    if (units >>> (Long.SIZE - 2 - SHIFT) != 0) {
      throw new MalformedMessageException("timestamp=" + units + " exceeds 2^62 ns");
    }
    return units << SHIFT;
  }
}
