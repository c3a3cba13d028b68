package io.kinetra.store;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The part of a checkpoint that belongs to its actor's streams, and can outlive its value. Layout:
 * the flags (uint8), and the sessions and the outbox with length prefixes.
 *
 * @param sessions the encoded {@link InputSessions}, or empty
 * @param outbox the encoded {@link Outbox}, or empty
 * @param isDeleted whether the checkpoint counts as absent, and has neither a value nor reminders
 * @param isStopped whether the actor has called {@code stop}, so that only its streams need it
 *     started
 * @param isPartial whether a save of {@link Checkpoints} has yet to get the stored reminders and
 *     streams; see {@link StateRewriter#rewrite}. It is not encoded
 */
record StoredStreams(
    byte[] sessions, byte[] outbox, boolean isDeleted, boolean isStopped, boolean isPartial) {
  static final StoredStreams NONE = ofSessions(new byte[0]);

  private static final int DELETED_FLAG = 1;
  private static final int STOPPED_FLAG = 2;

  StoredStreams(byte[] sessions, byte[] outbox, boolean isDeleted, boolean isStopped) {
    this(sessions, outbox, isDeleted, isStopped, /* isPartial= */ false);
  }

  StoredStreams toPartial() {
    return new StoredStreams(sessions, outbox, isDeleted, isStopped, /* isPartial= */ true);
  }

  static StoredStreams ofSessions(byte[] sessions) {
    return new StoredStreams(sessions, new byte[0], false, false);
  }

  static StoredStreams read(WireReader reader) {
    int flags = reader.readUnsignedByte();
    return new StoredStreams(
        reader.readBytes(),
        reader.readBytes(),
        (flags & DELETED_FLAG) != 0,
        (flags & STOPPED_FLAG) != 0);
  }

  WireWriter write(WireWriter writer) {
    return writer
        .writeByte((isDeleted ? DELETED_FLAG : 0) | (isStopped ? STOPPED_FLAG : 0))
        .writeBytes(sessions)
        .writeBytes(outbox);
  }

  int getLength() {
    return sessions.length + outbox.length;
  }

  /** Returns whether a checkpoint needs this part. */
  boolean hasContent() {
    return getLength() > 0 || isStopped;
  }

  /** Returns the checkpoint that keeps only these streams, or null if there is nothing to keep. */
  @Nullable StoredState toDeletedState() {
    return !hasContent()
        ? null
        : new StoredState(new byte[0], new byte[0], new byte[0])
            .withStreams(new StoredStreams(sessions, outbox, true, isStopped));
  }
}
