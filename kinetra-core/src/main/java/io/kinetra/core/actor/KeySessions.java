package io.kinetra.core.actor;

import io.kinetra.api.Refusal;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys that an actor has handled. Each is a session of one input, which lasts a
 * day.
 */
final class KeySessions implements SessionTable {
  private static final int MAX_COUNT = 4_096;
  private static final int MAX_CALLER_COUNT = 1_024;
  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final long RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(1);

  /** The oldest first. */
  private final Long2ObjectLinkedOpenHashMap<InputSession> sessions =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private int retainedBytes;

  boolean isEmpty() {
    return sessions.isEmpty();
  }

  int getCount() {
    return sessions.size();
  }

  void removeExpired(long nowSeconds) {
    while (!sessions.isEmpty()
        && sessions.get(sessions.firstLongKey()).lastUseSeconds + RETENTION_SECONDS < nowSeconds) {
      removeSession(sessions.firstLongKey());
    }
  }

  @Override
  public @Nullable InputSession openSession(
      long streamId, InputHeader header, long newId, long nowSeconds) {
    InputSession session = findSession(streamId, header, nowSeconds);
    int callerId = (int) header.sessionId();
    if (session == null && hasRoom(callerId)) {
      session = new InputSession(newId, callerId);
      session.lastUseSeconds = nowSeconds;
      sessions.put(streamId, session);
    }
    return session;
  }

  private boolean hasRoom(int callerId) {
    return sessions.size() < (callerId == 0 ? MAX_COUNT : MAX_CALLER_COUNT)
        || (sessions.size() < MAX_COUNT
            && sessions.values().stream().filter(session -> session.callerId == callerId).count()
                < MAX_CALLER_COUNT);
  }

  @Override
  public @Nullable InputSession findSession(long streamId, InputHeader header, long nowSeconds) {
    removeExpired(nowSeconds);
    return sessions.get(streamId);
  }

  /** Past the limit, the oldest keys stay without their outcomes. */
  @Override
  public void addOutcome(long streamId, InputSession session, long sequence, InputOutcome outcome) {
    if (sessions.get(streamId) != session) {
      return;
    }
    if (outcome.reason().equals(Refusal.OVERLOADED.name())
        || outcome.reason().equals(Refusal.UNAVAILABLE.name())
        || outcome.reason().equals(Refusal.START_FAILED.name())) {
      removeSession(streamId); // Such a refusal invites a repeat.
      return;
    }
    session.addOutcome(sequence, outcome, MAX_RETAINED_BYTES);
    retainedBytes += session.getRetainedBytes();
    for (var oldest = sessions.values().iterator(); retainedBytes > MAX_RETAINED_BYTES; ) {
      InputSession forgotten = oldest.next();
      if (forgotten.getRetainedBytes() > 0) {
        retainedBytes -= forgotten.getRetainedBytes();
        forgotten.confirmOutcomes(Long.MAX_VALUE);
      }
    }
  }

  @Override
  public void removeSession(long streamId) {
    retainedBytes -= sessions.remove(streamId).getRetainedBytes();
  }

  boolean hasOutcome() {
    return retainedBytes > 0;
  }

  void removeReplies(Predicate<byte[]> filter) {
    sessions.values().forEach(session -> retainedBytes -= session.removeReplies(filter));
  }

  void write(WireWriter writer) {
    writer.writeVarLong(sessions.size());
    for (var entry : sessions.long2ObjectEntrySet()) {
      entry.getValue().write(writer.writeLong(entry.getLongKey()));
    }
  }

  boolean hasMinimalHash() {
    return sessions.values().stream().anyMatch(session -> session.minimalHash != 0);
  }

  /** Must be the end of the sessions' bytes, which release 0.4.0 ignores. */
  void writeMinimalHashes(WireWriter writer) {
    for (InputSession session : sessions.values()) {
      writer.writeBoolean(session.minimalHash != 0);
      if (session.minimalHash != 0) {
        writer.writeLong(session.minimalHash);
      }
    }
  }

  void readMinimalHashes(WireReader reader) {
    for (InputSession session : sessions.values()) {
      session.minimalHash = reader.readBoolean() ? reader.readLong() : 0;
    }
  }

  static KeySessions read(WireReader reader) {
    KeySessions table = new KeySessions();
    for (int count = reader.readVarInt(); count > 0; count--) {
      long streamId = reader.readLong();
      InputSession session = InputSession.read(reader);
      table.sessions.put(streamId, session);
      table.retainedBytes += session.getRetainedBytes();
    }
    return table;
  }
}
