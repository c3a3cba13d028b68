package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * Tells the databases of one store apart. Each component is 0 if the store does not report it.
 *
 * @param dataHash is kept by a restart, a standby and a physical copy, but not by a dump
 * @param timeline rises with each promotion
 */
public record StoreIdentity(long dataHash, long timeline) {
  public static final StoreIdentity NONE = new StoreIdentity(0, 0);

  public static StoreIdentity read(WireReader reader) {
    return new StoreIdentity(reader.readLong(), reader.readVarLong());
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeLong(dataHash).writeVarLong(timeline);
  }

  public boolean isPromotedFrom(StoreIdentity earlier) {
    return dataHash == earlier.dataHash && earlier.timeline != 0 && timeline > earlier.timeline;
  }
}
