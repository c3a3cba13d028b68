package io.kinetra.core.data.ledger;

import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/**
 * Limits the states that are on their way to the store. Each is copied several times on that way,
 * and a takeover or a lost pair writes every row of a node at once.
 */
final class RowWriteBudget {
  private final long maxBytes;
  private final ObjectLinkedOpenHashSet<Replica> awaited = new ObjectLinkedOpenHashSet<>(0);
  private final ObjectLinkedOpenHashSet<Replica> background = new ObjectLinkedOpenHashSet<>(0);
  private long byteCount;

  RowWriteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether {@code replica} may start a write; if not, it is advanced once it may. */
  boolean tryAdmit(Replica replica, boolean isAwaited) {
    if (byteCount >= maxBytes) {
      (isAwaited ? awaited : background).add(replica);
    }
    return byteCount < maxBytes;
  }

  void acquire(int length) {
    byteCount += length;
  }

  void release(int length) {
    byteCount -= length;
    while (byteCount < maxBytes && !(awaited.isEmpty() && background.isEmpty())) {
      (awaited.isEmpty() ? background : awaited).removeFirst().advance();
    }
  }
}
