package io.kinetra.core.wire;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The stopped activation whose name a claim takes over. Its host keeps the name until the claim is
 * decided, so the primary can grant it even while the shard is not ready.
 *
 * @param offerViewNumber if its state was offered in this view to a member that was evicted before
 *     it answered, the claim succeeds only on proof that that member was never granted the name;
 *     otherwise 0
 */
public record Predecessor(int slot, int generation, long token, int offerViewNumber) {

  static void write(@Nullable Predecessor predecessor, WireWriter writer) {
    writer.writeBoolean(predecessor != null);
    if (predecessor != null) {
      writer.writeVarLong(predecessor.slot).writeVarLong(predecessor.generation);
      writer.writeVarLong(predecessor.token).writeVarLong(predecessor.offerViewNumber);
    }
  }

  static @Nullable Predecessor read(WireReader reader) {
    return reader.readBoolean()
        ? new Predecessor(
            reader.readVarInt(), reader.readVarInt(), reader.readVarLong(), reader.readVarInt())
        : null;
  }
}
