package io.kinetra.core.actor;

import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of the durable actors that send messages to this one. A session that has taken a
 * message lasts until its sender closes it, which the sender does only when it can never repeat
 * one. So a sender whose session is missing knows that the session has applied nothing, and opens
 * another. No clock is involved in that.
 */
final class SenderSessions implements SessionTable {
  private static final int MAX_COUNT = 4_096;

  /** For a session without a message, such as that of a stale open. */
  private static final long UNUSED_RETENTION_SECONDS = 600;

  /** In a full table, for a session whose sender has lost its outbox. */
  private static final long USED_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(30);

  /** By how much the wall clock of an earlier host may have been ahead. */
  private static final long CLOCK_MARGIN_SECONDS = 60;

  private static final int MAX_DETAIL_BYTES = 200;

  /** The least recently used first. */
  private final Long2ObjectLinkedOpenHashMap<InputSession> sessions =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /**
   * The highest id of a session that may have ended without its sender knowing, or 0. After an
   * acceptance, its lower half is twice that epoch's number; that of a session's id is odd.
   */
  private long highestEvictedId;

  boolean isEmpty() {
    return sessions.isEmpty() && highestEvictedId == 0;
  }

  boolean hasSession() {
    return !sessions.isEmpty();
  }

  /**
   * Treats each session that has been opened so far, and is missing, as evicted, because the
   * store's epoch {@code acceptedNumber} has begun with an acceptance. A repetition leaves the
   * sessions alone that have been opened since.
   */
  void markInDoubt(long nowSeconds, long acceptedNumber) {
    if (acceptedNumber == 0 || acceptedNumber != getAcceptedNumber()) {
      setMark(getIdSeconds(nowSeconds + CLOCK_MARGIN_SECONDS) + 1, acceptedNumber);
    }
  }

  private void setMark(long idSeconds, long acceptedNumber) {
    highestEvictedId =
        idSeconds << Integer.SIZE | Integer.toUnsignedLong((int) acceptedNumber << 1);
  }

  /** Returns the latest acceptance through which this actor has kept its state, or 0. */
  long getAcceptedNumber() {
    return (highestEvictedId & 1) == 0 ? (int) highestEvictedId >>> 1 : 0;
  }

  /** Returns the upper half of a new session's id, which exceeds {@link #highestEvictedId}. */
  private long getIdSeconds(long nowSeconds) {
    return Math.max(nowSeconds, (highestEvictedId >>> Integer.SIZE) + 1);
  }

  /** Returns whether a session that is missing may have applied messages. */
  boolean mayBeEvicted(long sessionId) {
    return Long.compareUnsigned(sessionId, highestEvictedId) <= 0;
  }

  /** Returns whether the handler would get the input with {@code header}. */
  boolean isNextInput(long streamId, InputHeader header) {
    InputSession session = sessions.get(streamId);
    return (header.type() == InputHeader.Type.INPUT
            || header.type() == InputHeader.Type.STORED_INPUT)
        && session != null
        && header.sequence() > session.lastSequence;
  }

  @Override
  public @Nullable InputSession openSession(
      long streamId, InputHeader header, long newId, long nowSeconds) {
    InputSession session = sessions.getAndMoveToLast(streamId);
    if (session == null) {
      sessions
          .values()
          .removeIf(
              other ->
                  !other.isUsed && other.lastUseSeconds + UNUSED_RETENTION_SECONDS < nowSeconds);
      if (sessions.size() >= MAX_COUNT && !tryEvictOldest(nowSeconds)) {
        return null;
      }
      long id = getIdSeconds(nowSeconds) << Integer.SIZE | Integer.toUnsignedLong((int) newId);
      session = new InputSession(id, 0);
      sessions.put(streamId, session);
    }
    session.lastUseSeconds = nowSeconds;
    return session;
  }

  private boolean tryEvictOldest(long nowSeconds) {
    if (sessions.get(sessions.firstLongKey()).lastUseSeconds + USED_RETENTION_SECONDS
        >= nowSeconds) {
      return false;
    }
    long evictedId = sessions.removeFirst().id;
    if (!mayBeEvicted(evictedId)) {
      setMark((evictedId >>> Integer.SIZE) + 1, getAcceptedNumber());
    }
    return true;
  }

  @Override
  public @Nullable InputSession findSession(long streamId, InputHeader header, long nowSeconds) {
    InputSession session = sessions.getAndMoveToLast(streamId);
    if (session == null
        || (session.id != header.sessionId() && header.type() != InputHeader.Type.CLOSE)) {
      return null;
    }
    session.lastUseSeconds = nowSeconds;
    session.lastSequence = Math.max(session.lastSequence, header.firstUnconfirmed() - 1);
    session.confirmOutcomes(header.firstUnconfirmed());
    return session;
  }

  /**
   * A session has at most one outcome, because it takes no message until its sender confirms that.
   */
  @Override
  public void addOutcome(long streamId, InputSession session, long sequence, InputOutcome outcome) {
    byte[] detail =
        Arrays.copyOf(outcome.body(), Math.min(outcome.body().length, MAX_DETAIL_BYTES));
    session.addOutcome(
        sequence, new InputOutcome(outcome.type(), outcome.reason(), detail), Integer.MAX_VALUE);
  }

  @Override
  public void removeSession(long streamId) {
    sessions.remove(streamId);
  }

  void write(WireWriter writer) {
    writer.writeLong(highestEvictedId).writeVarLong(sessions.size());
    for (var entry : sessions.long2ObjectEntrySet()) {
      entry
          .getValue()
          .write(writer.writeLong(entry.getLongKey()).writeBoolean(entry.getValue().isUsed));
    }
  }

  static SenderSessions read(WireReader reader) {
    SenderSessions table = new SenderSessions();
    table.highestEvictedId = reader.readLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      long streamId = reader.readLong();
      boolean isUsed = reader.readBoolean();
      InputSession session = InputSession.read(reader);
      session.isUsed = isUsed;
      table.sessions.put(streamId, session);
    }
    return table;
  }
}
