package io.kinetra.core.data.replica;

import org.jspecify.annotations.Nullable;

/**
 * One version of a name's state. Versions are ordered by token, then by sequence. The arrays are
 * shared, and change only after {@link CopyListener#onReplaced}, or on a holder that applies a
 * delta.
 *
 * @param metadata what an heir needs without decoding the state; it is opaque to the copying
 */
public record ReplicaRecord(long token, long sequence, byte[] metadata, byte[] state) {
  public static final int MAX_STATE_LENGTH = 1 << 20;
  public static final int MAX_METADATA_LENGTH = 4 << 10;

  /** The heap for a record's key, headers and table entry. */
  private static final int OVERHEAD_BYTES = 300;

  public boolean isNewerThan(@Nullable ReplicaRecord other) {
    return other == null
        || token > other.token
        || (token == other.token && sequence > other.sequence);
  }

  @SuppressWarnings("ReferenceEquality") // It asks for the same array.
  boolean sharesStateWith(ReplicaRecord other) {
    return state == other.state;
  }

  /** Returns the bytes that {@code record} takes of a holder's budget; 0 for null. */
  static int estimateSize(@Nullable ReplicaRecord record) {
    return record == null ? 0 : OVERHEAD_BYTES + record.metadata.length + record.state.length;
  }
}
