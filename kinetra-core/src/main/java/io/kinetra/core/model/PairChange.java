package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/** Gives {@code host} its next pair. The revision makes a delayed request ineffective. */
public record PairChange(MemberRef host, BackupPair pair) {
  public static PairChange read(WireReader reader) {
    return new PairChange(MemberRef.read(reader), BackupPair.read(reader));
  }

  public void write(WireWriter writer) {
    pair.write(host.write(writer));
  }

  /** Returns whether {@code view} has the host, with the pair that this change replaces. */
  public boolean isNeededIn(View view) {
    return host.isIn(view) && view.getPair(host.slot()).revision() + 1 == pair.revision();
  }
}
