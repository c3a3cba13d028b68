package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** Names one generation of a member. A restarted process is another one. */
public record MemberRef(int slot, int generation) {
  /** Returns the occupant of {@code slot}. */
  public static MemberRef of(View view, int slot) {
    return new MemberRef(slot, view.getGeneration(slot));
  }

  public static MemberRef read(WireReader reader) {
    return new MemberRef(ViewRef.readSlot(reader), ViewRef.readNumber(reader));
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeVarLong(slot).writeVarLong(generation);
  }

  public boolean isIn(View view) {
    return generation != 0 && view.getGeneration(slot) == generation;
  }
}
