package io.kinetra.core.data.ledger;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * The metadata of a copy.
 *
 * @param groupHash equal for the actors that should continue on the same heir
 */
public record CopyHeader(Use use, int groupHash) {
  /** What heirs do with a copy that is the newest of its name. */
  public enum Use {
    /**
     * They continue from it without asking the store. That requires an open row, and that no holder
     * of an older copy can start the actor.
     */
    CONTINUE,
    /** They continue from it unless the row is complete, or tells of a later activation. */
    ASK_STORE,
    /** The actor has stopped by itself, so they only complete its row. */
    FINISH,
    /**
     * The actor has moved, and its successor has copies of its own; or its row is all it leaves.
     */
    DISCARD,
    /** The record has no state, for lack of room. They start the actor from its complete row. */
    IN_STORE
  }

  private static final List<Use> USES = List.of(Use.values());

  public static CopyHeader decode(byte[] metadata) {
    WireReader reader = new WireReader().wrap(metadata);
    return new CopyHeader(reader.readChoice(USES), reader.readInt());
  }

  public boolean isSufficient() {
    return use == Use.CONTINUE;
  }

  /** Returns whether the holder with the lower slot should start the actor. */
  public boolean prefersLowerHolder() {
    return (groupHash & 1) == 0;
  }

  public byte[] encode() {
    return new WireWriter(1 + Integer.BYTES)
        .writeByte(USES.indexOf(use))
        .writeInt(groupHash)
        .toByteArray();
  }
}
