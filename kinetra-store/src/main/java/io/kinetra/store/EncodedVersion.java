package io.kinetra.store;

import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.store.CheckpointStore.WakeUp;
import org.jspecify.annotations.Nullable;

/** One encoded version; null components mean what they do in {@link CheckpointStore.Write}. */
record EncodedVersion(long version, @Nullable StoredState state, @Nullable WakeUp wakeUp) {
  /** Returns false for a state that is too large, or that this release must not rewrite. */
  boolean isWritable(CheckpointSession session) {
    try {
      checkWritable(session);
      return true;
    } catch (IllegalArgumentException | IncompatibleSchemaException e) {
      return false;
    }
  }

  void checkWritable(CheckpointSession session) {
    if (state != null) {
      session.checkWritable(state, wakeUp);
    }
  }
}
