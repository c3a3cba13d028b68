package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.DecidedEpochs;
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
    StoreServer server,
    DecidedEpochs decidedEpochs) {
  static final String KIND = "kinetra.store_epoch";

  /** The part that release 0.4.0 reads. It drops the rest when it begins an epoch. */
  private record Prefix(
      long number,
      long id,
      long parentNumber,
      long acceptedNumber,
      long clusterId,
      long foundingId,
      long memberId,
      StoreServer server) {}

  private static final Codec<Prefix> PREFIX_CODEC = Codecs.forType(Prefix.class);

  static EpochRow fromBytes(byte[] bytes) {
    WireReader reader = new WireReader().wrap(bytes);
    Prefix prefix = PREFIX_CODEC.decode(reader);
    return new EpochRow(
        prefix.number(),
        prefix.id(),
        prefix.parentNumber(),
        prefix.acceptedNumber(),
        prefix.clusterId(),
        prefix.foundingId(),
        prefix.memberId(),
        prefix.server(),
        DecidedEpochs.read(reader));
  }

  byte[] toBytes() {
    WireWriter writer = new WireWriter();
    PREFIX_CODEC.encode(
        new Prefix(
            number, id, parentNumber, acceptedNumber, clusterId, foundingId, memberId, server),
        writer);
    return decidedEpochs.write(writer).toByteArray();
  }

  EpochRow withDecidedEpochs(DecidedEpochs decided) {
    return new EpochRow(
        number, id, parentNumber, acceptedNumber, clusterId, foundingId, memberId, server, decided);
  }

  /** Returns this epoch for a view of the founding {@code viewFoundingId}. */
  StoreEpoch toViewEpoch(long storeId, long viewFoundingId) {
    return new StoreEpoch(storeId, number, id, parentNumber, viewFoundingId, false);
  }
}
