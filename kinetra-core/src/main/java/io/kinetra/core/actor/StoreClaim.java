package io.kinetra.core.actor;

import io.kinetra.api.ActorLocal;
import io.kinetra.api.Codecs;

/** The claim in a store that an actor's state in memory continues. It moves with that state. */
public final class StoreClaim implements ActorLocal {
  /** The token of this or an earlier activation whose claim the store has confirmed, or 0. */
  public long fencingToken;

  @Override
  public byte[] saveSnapshot() {
    return Codecs.toBytes(Codecs.LONG, fencingToken);
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    fencingToken = Codecs.fromBytes(Codecs.LONG, snapshot);
  }
}
