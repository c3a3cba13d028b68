package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.model.SnapshotAssembler;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewRef;

/**
 * The last view of the stopped member at {@code address}. Its {@link FinalState}s are all that it
 * had in memory, so its next process counts as a survivor of a recovery from that view. No later
 * process may get it, because the next one can have held newer copies.
 */
public record FinalView(View view, NodeAddress address) {
  public static FinalView read(WireReader reader) {
    NodeAddress address = NodeAddress.read(reader);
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
    return new FinalView(assembler.build(), address);
  }

  public void write(WireWriter writer) {
    view.getRef().write(address.write(writer));
    writer.writeVarLong(view.getSlotCount()).writeVarLong(view.getWireVersion());
    writer.writeLong(view.getStoreId()).writeVarLong(view.getDiscardViewNumber());
    view.getPauseSetting().write(view.getStoreEpoch().write(writer));
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      writer.writeBytes(view.encodeSlots(slot, 1));
    }
  }
}
