package io.kinetra.core.control.membership;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A statement about one incarnation. The wire format has no status for death: an accusation, even
 * one that its sender holds as a verdict, is only a reason for the receiver to probe.
 *
 * @param firstReporter the slot of a member that itself found the subject silent, or -1
 * @param secondReporter another such slot, or -1
 */
record Entry(
    int slot,
    int generation,
    int refutation,
    boolean isAccused,
    int firstReporter,
    int secondReporter) {
  /** The limit on an encoded entry of a view's member. */
  static final int MAX_LENGTH = 2 + 4 + 5 + 1 + 2 + 2;

  /** The limit on a refutation number; a node that reaches it stops refuting and is evicted. */
  static final int MAX_REFUTATION = Integer.MAX_VALUE - 1;

  Entry(int slot, int generation, int refutation, boolean isAccused) {
    this(slot, generation, refutation, isAccused, -1, -1);
  }

  void write(WireWriter writer) {
    writer
        .writeVarLong(slot)
        .writeVarLong(generation)
        .writeVarLong(refutation)
        .writeBoolean(isAccused);
    if (isAccused) {
      writer.writeVarLong(firstReporter + 1L).writeVarLong(secondReporter + 1L);
    }
  }

  static Entry read(WireReader reader) {
    int slot = reader.readVarInt();
    int generation = reader.readVarInt();
    int refutation = reader.readVarInt();
    if (refutation > MAX_REFUTATION) {
      throw new MalformedMessageException(
          "refutation=" + refutation + " must be <= " + MAX_REFUTATION);
    }
    return reader.readBoolean()
        ? new Entry(
            slot, generation, refutation, true, reader.readVarInt() - 1, reader.readVarInt() - 1)
        : new Entry(slot, generation, refutation, false);
  }

  /** Reads entries up to the end of the datagram, so no count can overflow. */
  static List<Entry> readAll(WireReader reader) {
    List<Entry> entries = new ArrayList<>();
    while (reader.getRemaining() > 0) {
      entries.add(read(reader));
    }
    return entries;
  }
}
