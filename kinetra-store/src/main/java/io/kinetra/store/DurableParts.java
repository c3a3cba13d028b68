package io.kinetra.store;

import io.kinetra.core.actor.InputSessions;
import org.jspecify.annotations.Nullable;

/** What only a durable kind uses of a checkpoint, and a save of {@link Checkpoints} keeps. */
record DurableParts(byte[] reminders, StoredStreams streams) {
  /** Returns null if {@code stored} has only a value and watermarks. */
  static @Nullable DurableParts find(StoredState stored) {
    StoredStreams streams = stored.streams();
    InputSessions sessions = new InputSessions();
    sessions.replaceAll(streams.sessions());
    return stored.reminders().length == 0
            && streams.outbox().length == 0
            && sessions.encodeWatermarks(Long.MIN_VALUE).length == streams.sessions().length
        ? null
        : new DurableParts(stored.reminders(), streams);
  }

  /** Returns {@code state} with these parts, and with the higher watermarks of both. */
  StoredState addTo(StoredState state) {
    InputSessions sessions = new InputSessions();
    sessions.replaceAll(streams.sessions());
    sessions.addWatermarks(state.streams().sessions());
    return new StoredState(
        state.value(),
        state.schema(),
        reminders,
        state.keeperHash(),
        state.decision(),
        new StoredStreams(sessions.toBytes(), streams.outbox(), false, streams.isStopped()));
  }
}
