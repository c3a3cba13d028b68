package io.kinetra.store;

import io.kinetra.api.Outcome;
import io.kinetra.core.actor.InputSessions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Lets an exception free the idempotency keys of unanswered calls that have certainly had no
 * effect. Any later callback may act for such a call, so that requires that no callback has changed
 * the state since the first of them, and that each output was a lookup or a refused call.
 */
final class KeyRollback {
  /** The encoded value before the first handler, which may have changed it in place. */
  private final byte[] value;

  private final LongArrayList streamIds = new LongArrayList(1);

  /** The state after the latest keyed handler, or null during the first. */
  private @Nullable EncodedVersion snapshot;

  /** The outputs of completed callbacks that are not known to be without an effect. */
  private int effectCount;

  /** The same for the running callback, whose exception discards them. */
  private int unsealedEffectCount;

  private boolean hasEffect;
  private int unsealedCallCount;

  KeyRollback(byte[] value) {
    this.value = value;
  }

  /** Records an unanswered call; {@code current} has no other change since the previous one. */
  void addKey(long streamId, EncodedVersion current) {
    streamIds.add(streamId);
    snapshot = current;
  }

  /** Returns whether a further keyed call that begins at {@code version} can share this. */
  boolean canAddKey(long version) {
    return !hasEffect && snapshot != null && snapshot.version() == version;
  }

  /** Counts an output of the running callback that is a lookup. */
  void addLookup() {
    unsealedCallCount++;
  }

  /** Counts an output of the running callback whose outcome {@link #handleOutcome} will get. */
  void addCall() {
    unsealedCallCount++;
    unsealedEffectCount++;
  }

  void handleOutcome(Outcome<?> outcome) {
    effectCount--;
    hasEffect |= !(outcome instanceof Outcome.Refused);
  }

  /** Ends a callback with {@code outputCount} outputs; returns false if no key can be freed. */
  boolean completeCallback(long version, int outputCount) {
    hasEffect |= snapshot == null || snapshot.version() != version;
    hasEffect |= outputCount != unsealedCallCount;
    effectCount += unsealedEffectCount;
    unsealedEffectCount = 0;
    unsealedCallCount = 0;
    return !hasEffect;
  }

  /**
   * Returns the state without the keys as {@code version}, or null if they must stay. A failing
   * callback can have raised {@code requiredVersion}, as a reminder does for its next attempt.
   */
  @Nullable EncodedVersion encodeWithoutKeys(long requiredVersion, long version) {
    StoredState stored = snapshot == null ? null : snapshot.state();
    if (snapshot == null
        || stored == null
        || hasEffect
        || effectCount > 0
        || requiredVersion > snapshot.version()) {
      return null;
    }
    StoredStreams old = stored.streams();
    InputSessions sessions = new InputSessions();
    sessions.replaceAll(old.sessions());
    streamIds.forEach(sessions::removeKey);
    StoredStreams streams =
        new StoredStreams(sessions.toBytes(), old.outbox(), false, old.isStopped());
    return new EncodedVersion(
        version,
        old.isDeleted()
            ? streams.toDeletedState()
            : new StoredState(value, stored.schema(), stored.reminders()).withStreams(streams),
        snapshot.wakeUp());
  }
}
