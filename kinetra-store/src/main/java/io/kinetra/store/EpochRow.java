package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.model.StoreEpoch;

/**
 * The store's record of who may use it, and on which server. Its encoding is a stored format.
 *
 * @param number see {@link StoreEpoch}, also for {@code id}, {@code parentNumber} and {@code
 *     foundingId}
 * @param acceptedNumber the latest epoch that began without the saves of those before it
 * @param clusterId 0 while an operator's takeover waits for the former user to notice it
 * @param memberId the data directory of the node that began this epoch
 */
record EpochRow(
    long number,
    long id,
    long parentNumber,
    long acceptedNumber,
    long clusterId,
    long foundingId,
    long memberId,
    StoreServer server) {
  static final String KIND = "kinetra.store_epoch";

  private static final Codec<EpochRow> CODEC = Codecs.forType(EpochRow.class);

  static EpochRow fromBytes(byte[] bytes) {
    return Codecs.fromBytes(CODEC, bytes);
  }

  byte[] toBytes() {
    return Codecs.toBytes(CODEC, this);
  }

  /** Returns this epoch for a view of the founding {@code viewFoundingId}. */
  StoreEpoch toViewEpoch(long storeId, long viewFoundingId) {
    return new StoreEpoch(storeId, number, id, parentNumber, viewFoundingId, false);
  }
}
