package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;

/** The destinations of one actor's output from some moment on, for a barrier over these alone. */
public final class OutputLog {
  /** With more names than this, the barrier covers the output of the whole node. */
  private static final int MAX_NAME_COUNT = 1_024;

  /** The id of the first message that the node submitted after the log began. */
  final long sinceId;

  final ObjectOpenHashSet<ActorKey> names = new ObjectOpenHashSet<>(0);
  final IntOpenHashSet slots = new IntOpenHashSet(0);

  OutputLog(long sinceId) {
    this.sinceId = sinceId;
  }

  /** Adds the target of a message or request. */
  public void addName(ActorKey key) {
    if (isComplete()) {
      names.add(key);
    }
  }

  /** Adds the receiver of a reply or an update. */
  public void addSlot(int slot) {
    slots.add(slot);
  }

  boolean isComplete() {
    return names.size() <= MAX_NAME_COUNT;
  }
}
