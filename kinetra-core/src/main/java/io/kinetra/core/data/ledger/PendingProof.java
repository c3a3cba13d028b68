package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.SlotLists;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The proof of an earlier recovery, whose copies had not reached their rows at a stop. It holds
 * again after the next recovery if too few of its hosts have failed in both.
 *
 * @param view the one by which the proof judges the failures
 * @param survivingSlots its hosts that are members of the {@link FinalView}, with their memory
 * @param leftSlots its hosts that have left since, which they do only without copies
 */
public record PendingProof(View view, IntList survivingSlots, IntList leftSlots) {
  static PendingProof read(WireReader reader) {
    return new PendingProof(
        FinalView.readView(reader), SlotLists.read(reader), SlotLists.read(reader));
  }

  void write(WireWriter writer) {
    FinalView.writeView(view, writer);
    SlotLists.write(survivingSlots, writer);
    SlotLists.write(leftSlots, writer);
  }
}
