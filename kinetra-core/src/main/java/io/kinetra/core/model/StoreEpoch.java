package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Comparator;

/**
 * What a view records of the checkpoint store: the one epoch in which members may use it. The store
 * keeps the same number and id, with the server and the founding that they stand for.
 *
 * @param storeId the id of that store, or 0 if it has none
 * @param number rises with each founding, recovery and change of the server; 0 if none is known
 * @param id tells apart epochs with the same number, as two copies of a store can begin
 * @param parentNumber the {@code number} in the view of the member that began this epoch
 * @param foundingId the founding or recovery from which the view descends. It is ordered by the
 *     number of its first view, and 0 if that preceded wire version 6
 * @param isCommanded whether an operator has commanded that founding, and it has yet to begin an
 *     epoch
 */
public record StoreEpoch(
    long storeId, long number, long id, long parentNumber, long foundingId, boolean isCommanded) {
  public static final StoreEpoch NONE = new StoreEpoch(0, 0, 0, 0, 0, false);

  /** Orders the epochs that the disks of one cluster remember. */
  public static final Comparator<StoreEpoch> RECENCY =
      Comparator.comparingLong(StoreEpoch::number).thenComparingLong(StoreEpoch::foundingId);

  private static final int FOUNDING_NONCE_BITS = 36;

  public static StoreEpoch read(WireReader reader) {
    return new StoreEpoch(
        reader.readLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readUnsignedByte() != 0);
  }

  public WireWriter write(WireWriter writer) {
    writer.writeLong(storeId).writeVarLong(number).writeLong(id).writeVarLong(parentNumber);
    return writer.writeLong(foundingId).writeByte(isCommanded ? 1 : 0);
  }

  /** Returns this epoch as the first view of a founding or recovery inherits it. */
  public StoreEpoch withFounding(int viewNumber, long nonce, boolean isNewCommand) {
    return new StoreEpoch(
        storeId,
        number,
        id,
        parentNumber,
        (long) viewNumber << FOUNDING_NONCE_BITS | nonce >>> (Long.SIZE - FOUNDING_NONCE_BITS),
        isCommanded || isNewCommand);
  }

  /** Returns the number of the first view of the founding. */
  public int getFoundingViewNumber() {
    return (int) (foundingId >>> FOUNDING_NONCE_BITS);
  }

  /** The view's compare-and-set: of two epochs that follow this one, only the first counts. */
  public boolean canBeReplacedBy(StoreEpoch next) {
    return next.foundingId == foundingId && next.number > number && next.parentNumber >= number;
  }
}
