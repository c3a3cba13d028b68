package io.kinetra.store;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.InputSessions;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state, reminders and input sessions of a durable actor, with a version that counts their
 * changes.
 */
final class DurableState<S> {
  final Reminders reminders;

  private final Codec<S> codec;
  private final Supplier<S> initialState;

  /** Null until a client's stream needs it, which spares most actors half a kilobyte. */
  private @Nullable InputSessions sessions;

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
    isAbsent = stored == null;
    value = stored == null ? initialState.get() : Codecs.fromBytes(codec, stored.value());
    reminders = new Reminders(stored == null ? new byte[0] : stored.reminders());
    if (stored != null) {
      setSessions(stored.sessions());
    }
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

  InputSessions getSessions() {
    sessions = Objects.requireNonNullElseGet(sessions, InputSessions::new);
    return sessions;
  }

  /** See {@link InputSessions#tryAdvanceEpoch}. */
  boolean tryAdvanceEpoch(StreamStamp stamp, long nowSeconds) {
    return (sessions == null && stamp.retentionSeconds() == 0)
        || getSessions().tryAdvanceEpoch(stamp, nowSeconds);
  }

  void endSessions() {
    sessions = null;
    markSessionsChanged();
  }

  private void setSessions(byte[] bytes) {
    sessions = null;
    if (bytes.length > 0) {
      getSessions().replaceAll(bytes);
    }
  }

  long getSessionsVersion() {
    return sessionsVersion;
  }

  void markSessionsChanged() {
    sessionsVersion = ++version;
  }

  /** The sessions end too, because nothing would ever remove a row that only they kept. */
  void delete() {
    value = initialState.get();
    isAbsent = true;
    endSessions();
    if (reminders.findEarliest() != null) {
      reminders.clear();
      markWakeUpChanged();
    }
  }

  /** Returns the checkpoint, or null if there should be none. */
  @Nullable StoredState encode() {
    return isAbsent
            && reminders.findEarliest() == null
            && (sessions == null || !sessions.hasSession())
        ? null
        : encodeValue();
  }

  /** Like {@link #encode}, with the initial state for an absent checkpoint. */
  StoredState encodeValue() {
    return new StoredState(
        Codecs.toBytes(codec, value),
        StoredState.getSchema(codec),
        reminders.toBytes(),
        0,
        null,
        sessions == null ? new byte[0] : sessions.toBytes());
  }

  StoredState encodeInitialValue() {
    return StoredState.encode(codec, initialState.get());
  }

  /** Takes the value, the reminders and the sessions from a result of {@link #encodeValue}. */
  void revertTo(StoredState stored) {
    value = Codecs.fromBytes(codec, stored.value());
    isAbsent = false;
    reminders.replaceAll(stored.reminders());
    setSessions(stored.sessions());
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
