package io.kinetra.core.model;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;

/**
 * The members that hold the copies of one host's replicated actors, and are its heirs when a view
 * removes it. Only that host's request changes a pair, so it can name removed members.
 *
 * @param revision the number of changes in the host's generation
 * @param holders at most two members; none if only the store holds the states
 */
public record BackupPair(int revision, List<MemberRef> holders) {
  public static final int MAX_HOLDER_COUNT = 2;

  /** The pair of a new member. */
  public static final BackupPair INITIAL = new BackupPair(0, List.of());

  public BackupPair {
    holders = List.copyOf(holders);
  }

  public static BackupPair read(WireReader reader) {
    int revision = reader.readVarInt();
    MemberRef[] holders = new MemberRef[reader.readVarInt("holderCount", MAX_HOLDER_COUNT)];
    for (int index = 0; index < holders.length; index++) {
      holders[index] = MemberRef.read(reader);
    }
    return new BackupPair(revision, List.of(holders));
  }

  public WireWriter write(WireWriter writer) {
    return writer.writeVarLong(revision).writeList(holders, MemberRef::write);
  }

  public boolean isEmpty() {
    return holders.isEmpty();
  }

  /** Returns whether there is a holder, and {@code view} has every one. */
  public boolean isWholeIn(View view) {
    for (int index = 0; index < holders.size(); index++) {
      if (!holders.get(index).isIn(view)) {
        return false;
      }
    }
    return !isEmpty();
  }
}
