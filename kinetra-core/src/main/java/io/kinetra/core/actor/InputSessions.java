package io.kinetra.core.actor;

import io.kinetra.api.ActorLocal;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one actor knows of its clients' streams: the sessions of numbered inputs and, for a durable
 * actor, the highest epochs. It moves and is written together with the actor's state, and ends with
 * that.
 */
public final class InputSessions implements ActorLocal {
  private static final int MAX_SESSION_COUNT = 4_096;
  private static final int MAX_CALLER_SESSION_COUNT = 16;
  private static final int MAX_WATERMARK_COUNT = 4_096;
  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final long RETENTION_SECONDS = 600;

  private record Watermark(int epoch, long expirySeconds) {}

  /** By stream id, the least recently used first. */
  private final Long2ObjectLinkedOpenHashMap<InputSession> sessions =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** By stream id, the oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Watermark> watermarks =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private int retainedBytes;

  public boolean hasSession() {
    return !sessions.isEmpty();
  }

  /**
   * Returns false if a later connection of the stream has reached this actor's state, and else
   * records {@code stamp}.
   */
  public boolean tryAdvanceEpoch(StreamStamp stamp, long nowSeconds) {
    while (!watermarks.isEmpty()
        && watermarks.get(watermarks.firstLongKey()).expirySeconds() < nowSeconds) {
      watermarks.removeFirst();
    }
    Watermark current = watermarks.get(stamp.streamId());
    if (current != null && stamp.epoch() <= current.epoch()) {
      return stamp.epoch() == current.epoch();
    }
    if (stamp.retentionSeconds() > 0) {
      watermarks.putAndMoveToLast(
          stamp.streamId(), new Watermark(stamp.epoch(), nowSeconds + stamp.retentionSeconds()));
      if (watermarks.size() > MAX_WATERMARK_COUNT) {
        watermarks.removeFirst();
      }
    }
    return true;
  }

  /**
   * Returns the session of the stream, which then takes no input below {@code firstSequence}, or
   * null if there is no room. A repeated or stale open so changes nothing.
   */
  @Nullable InputSession openSession(
      long streamId, int callerId, long firstSequence, long newId, long nowSeconds) {
    InputSession session = sessions.getAndMoveToLast(streamId);
    if (session == null) {
      removeUnusedSessions(callerId, nowSeconds);
      if (sessions.size() >= MAX_SESSION_COUNT) {
        return null;
      }
      session = new InputSession(newId, callerId);
      sessions.put(streamId, session);
    }
    session.lastSequence = Math.max(session.lastSequence, firstSequence - 1);
    session.lastUseSeconds = nowSeconds;
    return session;
  }

  private void removeUnusedSessions(int callerId, long nowSeconds) {
    while (!sessions.isEmpty()
        && sessions.get(sessions.firstLongKey()).lastUseSeconds + RETENTION_SECONDS < nowSeconds) {
      removeSession(sessions.firstLongKey());
    }
    long[] callerStreamIds =
        sessions
            .keySet()
            .longStream()
            .filter(streamId -> sessions.get(streamId).callerId == callerId)
            .toArray();
    if (callerStreamIds.length >= MAX_CALLER_SESSION_COUNT) {
      removeSession(callerStreamIds[0]);
    }
  }

  /** Returns the session that {@code header} names, or null if it has ended. */
  @Nullable InputSession findSession(long streamId, InputHeader header, long nowSeconds) {
    InputSession session = sessions.get(streamId);
    if (session == null || session.id != header.sessionId()) {
      return null;
    }
    sessions.getAndMoveToLast(streamId).lastUseSeconds = nowSeconds;
    retainedBytes -= session.getRetainedBytes();
    session.confirmOutcomes(header.firstUnconfirmed());
    retainedBytes += session.getRetainedBytes();
    return session;
  }

  /** Retains {@code outcome}, unless {@code session} has ended meanwhile. */
  void addOutcome(long streamId, InputSession session, long sequence, InputOutcome outcome) {
    if (sessions.get(streamId) == session) {
      retainedBytes -= session.getRetainedBytes();
      session.addOutcome(sequence, outcome, MAX_RETAINED_BYTES - retainedBytes);
      retainedBytes += session.getRetainedBytes();
    }
  }

  void removeSession(long streamId) {
    retainedBytes -= sessions.remove(streamId).getRetainedBytes();
  }

  /** Returns no bytes if there is nothing to keep. */
  public byte[] toBytes() {
    if (sessions.isEmpty() && watermarks.isEmpty()) {
      return new byte[0];
    }
    WireWriter writer = new WireWriter(16 + 32 * sessions.size()).writeVarLong(sessions.size());
    for (var entry : sessions.long2ObjectEntrySet()) {
      entry.getValue().write(writer.writeLong(entry.getLongKey()));
    }
    writer.writeVarLong(watermarks.size());
    for (var entry : watermarks.long2ObjectEntrySet()) {
      writer
          .writeLong(entry.getLongKey())
          .writeVarLong(entry.getValue().epoch())
          .writeSignedVarLong(entry.getValue().expirySeconds());
    }
    return writer.toByteArray();
  }

  /** Reverses {@link #toBytes}. */
  public void replaceAll(byte[] bytes) {
    sessions.clear();
    watermarks.clear();
    retainedBytes = 0;
    if (bytes.length == 0) {
      return;
    }
    WireReader reader = new WireReader().wrap(bytes);
    for (int count = reader.readVarInt(); count > 0; count--) {
      long streamId = reader.readLong();
      InputSession session = InputSession.read(reader);
      sessions.put(streamId, session);
      retainedBytes += session.getRetainedBytes();
    }
    for (int count = reader.readVarInt(); count > 0; count--) {
      watermarks.put(
          reader.readLong(), new Watermark(reader.readVarInt(), reader.readSignedVarLong()));
    }
  }

  @Override
  public byte[] saveSnapshot() {
    return toBytes();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    replaceAll(snapshot);
  }
}
