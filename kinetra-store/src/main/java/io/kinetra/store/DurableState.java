package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.codec.ArrayPool;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state, reminders, input sessions and outbox of a durable actor, with a version that counts
 * their changes.
 */
final class DurableState<S> {
  private static final ThreadLocal<WireWriter> THREAD_WRITERS =
      ThreadLocal.withInitial(WireWriter::new);
  private static final ThreadLocal<ArrayPool> THREAD_POOLS =
      ThreadLocal.withInitial(ArrayPool::new);
  private static final int MAX_BUFFER_LENGTH = 128 << 10;

  final Reminders reminders;

  private final Codec<S> codec;
  private final Supplier<S> initialState;

  /** Null until a client's stream needs it, which spares most actors half a kilobyte. */
  private @Nullable InputSessions sessions;

  /** The last encoding of {@link #sessions}, until anything may have changed them. */
  private byte @Nullable [] encodedSessions;

  /** Null until the first durable message. */
  private @Nullable Outbox outbox;

  /** The checkpoint of the restore, until {@link #takeRestored}. */
  private @Nullable StoredState restored;

  private StopState stopState = StopState.RUNNING;

  private S value;
  private boolean isAbsent;
  private long version;

  /** The version at which the reminders, or anything else that the wake-up depends on, changed. */
  private long wakeUpVersion;

  /** The version of the last change of the sessions that an acknowledgement depends on. */
  private long sessionsVersion;

  /** {@code storedBytes} is null for an absent checkpoint. */
  DurableState(Codec<S> codec, Supplier<S> initialState, byte @Nullable [] storedBytes) {
    this.codec = codec;
    this.initialState = initialState;
    StoredState stored = storedBytes == null ? null : StoredState.fromBytes(storedBytes);
    isAbsent = stored == null || stored.streams().isDeleted();
    value =
        stored == null || isAbsent ? initialState.get() : Codecs.fromBytes(codec, stored.value());
    reminders = new Reminders(stored == null ? new byte[0] : stored.reminders());
    setStreams(stored == null ? StoredStreams.NONE : stored.streams());
    restored = stored;
  }

  /** Returns the checkpoint of the restore once, and null if there was none. */
  @Nullable StoredState takeRestored() {
    StoredState taken = restored;
    restored = null;
    return taken;
  }

  /** Returns whether {@code stored} has this value and reminders with these names. */
  boolean hasSameContent(@Nullable StoredState stored) {
    Reminders storedReminders = new Reminders(stored == null ? new byte[0] : stored.reminders());
    return storedReminders.copyDueTimes().keySet().equals(reminders.copyDueTimes().keySet())
        && (stored == null || stored.streams().isDeleted()
            ? isAbsent
            : !isAbsent && Arrays.equals(stored.value(), encodeInThreadBuffer()));
  }

  S getValue() {
    return value;
  }

  long getVersion() {
    return version;
  }

  long getWakeUpVersion() {
    return wakeUpVersion;
  }

  void setValue(S newValue) {
    value = Objects.requireNonNull(newValue, "state");
    isAbsent = false;
    version++;
  }

  void markWakeUpChanged() {
    wakeUpVersion = ++version;
  }

  /** The caller may change them until the next encoding, or {@link #markSessionsChanged}. */
  InputSessions getSessions() {
    encodedSessions = null;
    sessions = Objects.requireNonNullElseGet(sessions, InputSessions::new);
    return sessions;
  }

  /** See {@link InputSessions#tryAdvanceEpoch}. */
  boolean tryAdvanceEpoch(StreamStamp stamp, long nowSeconds) {
    if (sessions == null && stamp.retentionSeconds() == 0) {
      return true;
    }
    InputSessions table = sessions == null ? getSessions() : sessions;
    int count = table.countExpirable();
    InputSessions.Watermark watermark = table.findWatermark(stamp.streamId());
    boolean isCurrent = table.tryAdvanceEpoch(stamp, nowSeconds);
    if (table.countExpirable() != count
        || !Objects.equals(table.findWatermark(stamp.streamId()), watermark)) {
      encodedSessions = null;
    }
    return isCurrent;
  }

  InputSessions.@Nullable Watermark findWatermark(long streamId) {
    return sessions == null ? null : sessions.findWatermark(streamId);
  }

  void endClientSessions() {
    if (sessions != null) {
      sessions.endClientSessions();
    }
    markSessionsChanged();
  }

  void removeExpired(long nowSeconds) {
    if (sessions != null) {
      getSessions().removeExpired(nowSeconds);
    }
  }

  Outbox getOutbox() {
    outbox = Objects.requireNonNullElseGet(outbox, Outbox::new);
    return outbox;
  }

  boolean hasOutbox() {
    return outbox != null && !outbox.isEmpty();
  }

  /** Returns whether a durable message from or to this actor may start it without a new message. */
  private boolean hasOpenStream() {
    return hasOutbox() || (sessions != null && sessions.hasOpenSenders());
  }

  /** Returns whether the actor has called {@code stop}, and has had no {@code onStart} since. */
  boolean isStopped() {
    return stopState != StopState.RUNNING;
  }

  /** Returns whether at most keys and watermarks are stored, as after a finished deletion. */
  boolean isBlank() {
    return isAbsent && !isStopped() && !hasOpenStream() && reminders.findEarliest() == null;
  }

  /** Returns whether the activation has found no checkpoint, and has changed nothing. */
  boolean isUnused() {
    return version == 0 && sessions == null && isBlank();
  }

  /** See {@link InputSessions#markSendersInDoubt}. It counts no change. */
  void markSendersInDoubt(long nowSeconds, long acceptedNumber) {
    if (!isUnused()) {
      getSessions().markSendersInDoubt(nowSeconds, acceptedNumber);
    }
  }

  /** Counts a change if the checkpoint shows the transition. */
  void setStopState(StopState next) {
    boolean wasStored = isStopStored();
    stopState = next;
    version += wasStored == isStopStored() ? 0 : 1;
  }

  private boolean isStopStored() {
    return stopState == StopState.DORMANT || (stopState == StopState.STOPPED && hasOpenStream());
  }

  /** Counts a change of the outbox. */
  void markStreamsChanged() {
    version++;
  }

  private StoredStreams encodeStreams() {
    if (sessions == null && outbox == null && !isStopStored()) {
      return StoredStreams.NONE;
    }
    if (encodedSessions == null && sessions != null) {
      encodedSessions = sessions.toBytes();
    }
    return new StoredStreams(
        encodedSessions == null ? new byte[0] : encodedSessions,
        outbox == null ? new byte[0] : outbox.toBytes(),
        false,
        isStopStored());
  }

  private void setStreams(StoredStreams streams) {
    sessions = null;
    encodedSessions = null;
    if (streams.sessions().length > 0) {
      getSessions().replaceAll(streams.sessions());
    }
    outbox = streams.outbox().length == 0 ? null : Outbox.fromBytes(streams.outbox());
    stopState = streams.isStopped() ? StopState.DORMANT : StopState.RUNNING;
  }

  long getSessionsVersion() {
    return sessionsVersion;
  }

  void markSessionsChanged() {
    encodedSessions = null;
    sessionsVersion = ++version;
  }

  /** The outbox and all that removes duplicates stay, except for the sessions of clients. */
  void delete(long nowSeconds) {
    value = initialState.get();
    isAbsent = true;
    endClientSessions();
    removeExpired(nowSeconds);
    if (reminders.findEarliest() != null) {
      reminders.clear();
      markWakeUpChanged();
    }
  }

  /** Returns the checkpoint, or null if there should be none. */
  @Nullable StoredState encode() {
    return isAbsent && reminders.findEarliest() == null
        ? encodeStreams().toDeletedState()
        : encodeValue();
  }

  /** Like {@link #encode}, with the initial state for an absent checkpoint. */
  StoredState encodeValue() {
    return new StoredState(
        encodeInThreadBuffer(),
        StoredState.getSchema(codec),
        reminders.toBytes(),
        0,
        null,
        encodeStreams());
  }

  /** A writer of its own would grow to the value's length each time, and so double the garbage. */
  byte[] encodeInThreadBuffer() {
    WireWriter writer = THREAD_WRITERS.get().clear();
    codec.encode(value, writer);
    if (writer.getBuffer().length > MAX_BUFFER_LENGTH) {
      THREAD_WRITERS.remove();
    }
    byte[] bytes = THREAD_POOLS.get().take(writer.getLength());
    System.arraycopy(writer.getBuffer(), 0, bytes, 0, bytes.length);
    return bytes;
  }

  /**
   * Reuses the value's array of {@code encoded}, a result of {@link #encode} that nothing reads.
   */
  static void recycle(@Nullable StoredState encoded) {
    if (encoded != null) {
      THREAD_POOLS.get().add(encoded.value());
    }
  }

  StoredState encodeInitialValue() {
    return StoredState.encode(codec, initialState.get());
  }

  /** Takes the value, the reminders and the streams from a result of {@link #encodeValue}. */
  void revertTo(StoredState stored) {
    value = Codecs.fromBytes(codec, stored.value());
    isAbsent = false;
    reminders.replaceAll(stored.reminders());
    setStreams(stored.streams());
  }

  void writeSnapshot(WireWriter snapshot) {
    snapshot
        .writeBytes(encodeValue().toBytes())
        .writeBoolean(isAbsent)
        .writeVarLong(version)
        .writeVarLong(wakeUpVersion);
  }

  /** Reverses {@link #writeSnapshot}. */
  void readSnapshot(WireReader snapshot) {
    revertTo(StoredState.fromBytes(snapshot.readBytes()));
    isAbsent = snapshot.readBoolean();
    version = snapshot.readVarLong();
    wakeUpVersion = snapshot.readVarLong();
    sessionsVersion = 0;
  }
}
