package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * A statement about one incarnation. The wire format has no status for death: an accusation, even
 * one that its sender holds as a verdict, is only a reason for the receiver to probe.
 */
public record MemberEntry(int slot, int generation, int refutation, boolean isAccused) {
  /** The limit on an encoded entry of a view's member. */
  public static final int MAX_LENGTH = 2 + 4 + 5 + 1;

  /** The limit on a refutation number; a node that reaches it stops refuting and is evicted. */
  public static final int MAX_REFUTATION = Integer.MAX_VALUE - 1;

  /** Returns the number of bytes that the entry takes on the wire. */
  public int getLength() {
    return getLength(slot) + getLength(generation) + getLength(refutation) + 1;
  }

  private static int getLength(int value) {
    return (Integer.SIZE - Integer.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  void write(WireWriter writer) {
    writer
        .writeVarLong(slot)
        .writeVarLong(generation)
        .writeVarLong(refutation)
        .writeBoolean(isAccused);
  }

  static MemberEntry read(WireReader reader) {
    int slot = reader.readVarInt();
    int generation = reader.readVarInt();
    int refutation = reader.readVarInt("refutation", MAX_REFUTATION);
    return new MemberEntry(slot, generation, refutation, reader.readBoolean());
  }
}
