package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * The metadata of a copy.
 *
 * @param isSufficient whether heirs may continue from it without asking the store. That requires an
 *     open row, and that no holder of an older copy can start the actor
 * @param isFinished whether the actor has stopped by itself, so that heirs only complete its row
 * @param groupHash equal for the actors that should continue on the same heir
 */
public record CopyHeader(boolean isSufficient, boolean isFinished, int groupHash) {
  private static final int LENGTH = 2 + Integer.BYTES;

  public static CopyHeader decode(byte[] metadata) {
    WireReader reader = new WireReader().wrap(metadata);
    return new CopyHeader(reader.readBoolean(), reader.readBoolean(), reader.readInt());
  }

  byte[] encode() {
    return new WireWriter(LENGTH)
        .writeBoolean(isSufficient)
        .writeBoolean(isFinished)
        .writeInt(groupHash)
        .toByteArray();
  }
}
