package io.kinetra.verify.model;

import io.kinetra.core.config.Timeouts;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;

/**
 * The {@code cluster.max_pause} for which the promises hold: the lowest in the views that the
 * running processes have installed. So a decrease counts from its first installation, and an
 * increase from its last.
 */
public final class PauseBound {
  private final long[] nanosByNode;
  private final Long2IntSortedMap nodeCounts = new Long2IntAVLTreeMap();

  public PauseBound(int nodeCount) {
    nanosByNode = new long[nodeCount];
  }

  public long getNanos() {
    return nodeCounts.isEmpty() ? Timeouts.DEFAULT_MAX_PAUSE_NANOS : nodeCounts.firstLongKey();
  }

  /** Sets the value of a node, or 0 if it has no view; returns whether the bound has changed. */
  public boolean setValue(int node, long nanos) {
    long previousNanos = getNanos();
    if (nanosByNode[node] != 0 && nodeCounts.mergeInt(nanosByNode[node], -1, Math::addExact) == 0) {
      nodeCounts.remove(nanosByNode[node]);
    }
    if (nanos != 0) {
      nodeCounts.mergeInt(nanos, 1, Math::addExact);
    }
    nanosByNode[node] = nanos;
    return getNanos() != previousNanos;
  }
}
