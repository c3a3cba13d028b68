package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.SnapshotAssembler;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewRef;
import java.util.ArrayList;
import java.util.List;

/**
 * The last view of the stopped member at {@code address}. Its {@link FinalState}s are all that it
 * had in memory, so its next process counts as a survivor of a recovery from that view. No later
 * process may get it, because the next one can have held newer copies.
 *
 * @param pendingProofs those to which the states refer by {@link FinalState#proofIndex}
 */
public record FinalView(View view, NodeAddress address, List<PendingProof> pendingProofs) {
  public FinalView(View view, NodeAddress address) {
    this(view, address, List.of());
  }

  public static FinalView read(WireReader reader) {
    NodeAddress address = NodeAddress.read(reader);
    View view = readView(reader);
    List<PendingProof> proofs = new ArrayList<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      proofs.add(PendingProof.read(reader));
    }
    return new FinalView(view, address, proofs);
  }

  public void write(WireWriter writer) {
    writeView(view, address.write(writer));
    writer.writeVarLong(pendingProofs.size());
    pendingProofs.forEach(proof -> proof.write(writer));
  }

  static View readView(WireReader reader) {
    SnapshotAssembler assembler =
        new SnapshotAssembler(
            ViewRef.read(reader),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readLong(),
            reader.readVarInt(),
            StoreEpoch.read(reader),
            PauseSetting.read(reader));
    while (!assembler.isComplete()) {
      assembler.append(reader.readBytes());
    }
    return assembler.build();
  }

  static void writeView(View view, WireWriter writer) {
    view.getRef().write(writer);
    writer.writeVarLong(view.getSlotCount()).writeVarLong(view.getWireVersion());
    writer.writeLong(view.getStoreId()).writeVarLong(view.getDiscardViewNumber());
    view.getPauseSetting().write(view.getStoreEpoch().write(writer));
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      writer.writeBytes(view.encodeSlots(slot, 1));
    }
  }
}
