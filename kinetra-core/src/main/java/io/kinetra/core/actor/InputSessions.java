package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorLocal;
import io.kinetra.api.Codec;
import io.kinetra.core.codec.InputHeader;
import io.kinetra.core.codec.InputOutcome;
import io.kinetra.core.codec.StoredValues;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one actor knows of the streams that reach it: the sessions of numbered inputs, durable
 * messages and idempotency keys, and its clients' highest epochs. It moves and is written together
 * with the actor's state. This class is itself the table of the clients' sessions.
 */
public final class InputSessions implements ActorLocal, SessionTable {
  private static final int MAX_SESSION_COUNT = 4_096;
  private static final int MAX_CALLER_SESSION_COUNT = 16;
  private static final int MAX_WATERMARK_COUNT = 4_096;
  private static final int MAX_RETAINED_BYTES = 64 << 10;
  private static final long RETENTION_SECONDS = 600;

  /** The highest epoch of a stream. */
  public record Watermark(int epoch, long expirySeconds) {}

  /** By stream id, the least recently used first. */
  private final Long2ObjectLinkedOpenHashMap<InputSession> sessions =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** By stream id, the oldest first. */
  private final Long2ObjectLinkedOpenHashMap<Watermark> watermarks =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private int retainedBytes;
  private @Nullable SenderSessions senders;
  private @Nullable KeySessions keys;

  /** That of the retained replies, or empty. */
  private byte[] replySchema = StateTypes.NO_BYTES;

  /** Returns those of an actor that is not durable, or null if it has none. */
  public static @Nullable InputSessions find(ActorContext<?, ?> context) {
    if (context instanceof Activation<?, ?> activation) {
      for (ActorLocal local : activation.getExtras().locals) {
        if (local instanceof InputSessions found) {
          return found;
        }
      }
    }
    return null;
  }

  /** Returns whether {@code stamp} can affect what {@code activation} does. */
  public static boolean isChecked(Activation<?, ?> activation, StreamStamp stamp) {
    return stamp.input() != null
        || stamp.retentionSeconds() > 0
        || activation.hasStoreClaim()
        || activation.getActor() instanceof SessionKeeper;
  }

  private boolean hasSenders() {
    return senders != null && !senders.isEmpty();
  }

  public boolean hasOpenSenders() {
    return senders != null && senders.hasSession();
  }

  /**
   * Records that the checkpoints of senders may go back to before they closed their sessions here,
   * as they do on an accepted database.
   */
  public void markSendersInDoubt(long nowSeconds, long acceptedNumber) {
    getSenders().markInDoubt(nowSeconds, acceptedNumber);
  }

  SessionTable getTable(InputHeader.Origin origin) {
    return switch (origin) {
      case CLIENT -> this;
      case ACTOR -> getSenders();
      case KEY -> getKeys();
    };
  }

  SenderSessions getSenders() {
    senders = Objects.requireNonNullElseGet(senders, SenderSessions::new);
    return senders;
  }

  private KeySessions getKeys() {
    keys = Objects.requireNonNullElseGet(keys, KeySessions::new);
    return keys;
  }

  /**
   * Precedes each input. It forgets the replies of an earlier release that this one's schema does
   * not describe.
   */
  void setReplyCodec(Codec<?> codec) {
    byte[] previousSchema = replySchema;
    replySchema = StoredValues.getSchema(codec);
    if (previousSchema.length > 0 && !Arrays.equals(previousSchema, replySchema)) {
      Predicate<byte[]> isOutdated =
          reply -> !StoredValues.isFullyReadable(reply, previousSchema, codec);
      sessions.values().forEach(session -> retainedBytes -= session.removeReplies(isOutdated));
      getKeys().removeReplies(isOutdated);
    }
  }

  /** Ends the sessions of numbered inputs. All else outlives the actor's state. */
  public void endClientSessions() {
    sessions.clear();
    retainedBytes = 0;
  }

  /** Drops the watermarks and idempotency keys whose retention has ended. */
  public void removeExpired(long nowSeconds) {
    while (!watermarks.isEmpty()
        && watermarks.get(watermarks.firstLongKey()).expirySeconds() < nowSeconds) {
      watermarks.removeFirst();
    }
    if (keys != null) {
      keys.removeExpired(nowSeconds);
    }
  }

  /** Returns the number of the entries that {@link #removeExpired} may drop. */
  public int countExpirable() {
    return watermarks.size() + (keys == null ? 0 : keys.getCount());
  }

  public void removeKey(long streamId) {
    getKeys().removeSession(streamId);
  }

  public @Nullable Watermark findWatermark(long streamId) {
    return watermarks.get(streamId);
  }

  public void removeWatermark(long streamId) {
    watermarks.remove(streamId);
  }

  /** Raises each watermark to that in {@code bytes}, a result of {@link #toBytes}. */
  public void addWatermarks(byte[] bytes) {
    InputSessions stored = new InputSessions();
    stored.replaceAll(bytes);
    for (long streamId : stored.watermarks.keySet().toLongArray()) {
      watermarks.merge(
          streamId,
          stored.watermarks.get(streamId),
          (own, other) -> own.epoch() >= other.epoch() ? own : other);
    }
    while (watermarks.size() > MAX_WATERMARK_COUNT) {
      watermarks.removeFirst();
    }
  }

  /** Like {@link #toBytes}, without any session. */
  public byte[] encodeWatermarks(long nowSeconds) {
    removeExpired(nowSeconds);
    InputSessions copy = new InputSessions();
    copy.watermarks.putAll(watermarks);
    return copy.toBytes();
  }

  /**
   * Returns false if a later connection of the stream has reached this actor's state, and else
   * records {@code stamp}.
   */
  public boolean tryAdvanceEpoch(StreamStamp stamp, long nowSeconds) {
    removeExpired(nowSeconds);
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

  @Override
  public @Nullable InputSession openSession(
      long streamId, InputHeader header, long newId, long nowSeconds) {
    int callerId = (int) header.sessionId();
    InputSession session = sessions.getAndMoveToLast(streamId);
    if (session == null) {
      removeUnusedSessions(callerId, nowSeconds);
      if (sessions.size() >= MAX_SESSION_COUNT) {
        return null;
      }
      session = new InputSession(newId, callerId);
      sessions.put(streamId, session);
    }
    session.lastSequence = Math.max(session.lastSequence, header.sequence() - 1);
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

  @Override
  public @Nullable InputSession findSession(long streamId, InputHeader header, long nowSeconds) {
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

  @Override
  public void addOutcome(long streamId, InputSession session, long sequence, InputOutcome outcome) {
    if (sessions.get(streamId) == session) {
      retainedBytes -= session.getRetainedBytes();
      session.addOutcome(sequence, outcome, MAX_RETAINED_BYTES - retainedBytes);
      retainedBytes += session.getRetainedBytes();
    }
  }

  @Override
  public void removeSession(long streamId) {
    retainedBytes -= sessions.remove(streamId).getRetainedBytes();
  }

  /** Returns no bytes if there is nothing to keep. */
  public byte[] toBytes() {
    boolean hasKeys = keys != null && !keys.isEmpty();
    if (sessions.isEmpty() && watermarks.isEmpty() && !hasSenders() && !hasKeys) {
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
    boolean hasOutcome = retainedBytes > 0 || (keys != null && keys.hasOutcome());
    if (hasSenders() || hasKeys || hasOutcome) {
      getSenders().write(writer);
      getKeys().write(writer);
    }
    boolean hasMinimalHash = keys != null && keys.hasMinimalHash();
    if (hasOutcome || hasMinimalHash) {
      writer.writeBytes(hasOutcome ? replySchema : StateTypes.NO_BYTES);
    }
    if (hasMinimalHash) {
      getKeys().writeMinimalHashes(writer);
    }
    return writer.toByteArray();
  }

  /** Reverses {@link #toBytes}. */
  public void replaceAll(byte[] bytes) {
    endClientSessions();
    watermarks.clear();
    senders = null;
    keys = null;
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
    if (reader.getRemaining() > 0) {
      senders = SenderSessions.read(reader);
      keys = KeySessions.read(reader);
    }
    replySchema = reader.getRemaining() > 0 ? reader.readBytes() : StateTypes.NO_BYTES;
    if (reader.getRemaining() > 0) {
      getKeys().readMinimalHashes(reader);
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
