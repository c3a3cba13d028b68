package io.kinetra.core.data.replica;

import io.kinetra.core.codec.DeltaCodec;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/** Keeps the last delta, because the holders of a pair usually need the same one in turn. */
final class DeltaCache {
  private final WireWriter buffer = new WireWriter();
  private @Nullable ReplicaRecord base;
  private @Nullable ReplicaRecord next;
  private byte @Nullable [] delta;

  /** Returns what {@link DeltaCodec#encode} returns for the records' states. */
  byte @Nullable [] getDelta(ReplicaRecord newBase, ReplicaRecord newNext) {
    if (!newBase.equals(base) || !newNext.equals(next)) {
      base = newBase;
      next = newNext;
      delta = DeltaCodec.encode(newBase.state(), newNext.state(), buffer);
    }
    return delta;
  }
}
