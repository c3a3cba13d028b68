package io.kinetra.core.data.routing;

import io.kinetra.core.codec.ActorKey;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from names to nonzero routes, with linear probing. A lookup waits for one cache miss
 * where a general map waits for three: each route lies beside its name's hash, and the stored key
 * is usually the caller's own object, so it need not be read.
 */
final class RouteMap {
  private static final int MIN_CAPACITY = 16;
  private static final ActorKey ABSENT_KEY = ActorKey.of("absent", "absent");

  /** Marks an entry whose key came from a sender, and not from a decoded bounce. */
  private static final long HAS_SENDERS_KEY = Long.MIN_VALUE;

  /** For each index, the hash and then the route, which is 0 for a free entry. */
  private long[] entries = new long[2 * MIN_CAPACITY];

  private @Nullable ActorKey[] keys = new ActorKey[MIN_CAPACITY];
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the route of {@code key}, or 0. */
  @SuppressWarnings("ReferenceEquality") // Identity is the fast case of equality.
  long getLong(ActorKey key) {
    int index = findIndex(key);
    long route = entries[2 * index + 1];
    if (route > 0 && keys[index] != key) {
      keys[index] = key;
      entries[2 * index + 1] = route | HAS_SENDERS_KEY;
    }
    return route & ~HAS_SENDERS_KEY;
  }

  int prefetchEntry(long hash) {
    ActorKey key = keys[getHome(hash)];
    return (int) entries[2 * getHome(hash) + 1] + (key == null ? ABSENT_KEY : key).prefetchFields();
  }

  /** Sets the route of {@code key}; {@code route} must be positive. */
  void put(ActorKey key, long route) {
    if (2 * (size + 1) > keys.length) {
      grow();
    }
    int index = findIndex(key);
    size += keys[index] == null ? 1 : 0;
    setEntry(index, key, key.getHash(), route);
  }

  /** Removes and returns the route of {@code key}, or returns 0. */
  long removeLong(ActorKey key) {
    int vacant = findIndex(key);
    long route = entries[2 * vacant + 1];
    if (route == 0) {
      return 0;
    }
    int mask = keys.length - 1;
    for (int index = (vacant + 1) & mask; keys[index] != null; index = (index + 1) & mask) {
      // An entry moves back unless that would put it before the start of its probes.
      if (((index - getHome(entries[2 * index])) & mask) >= ((index - vacant) & mask)) {
        setEntry(vacant, keys[index], entries[2 * index], entries[2 * index + 1]);
        vacant = index;
      }
    }
    setEntry(vacant, null, 0, 0);
    size--;
    return route & ~HAS_SENDERS_KEY;
  }

  /** Returns the index of {@code key}, or of the free entry that it would take. */
  @SuppressWarnings("ReferenceEquality") // Identity is the fast case of equality.
  private int findIndex(ActorKey key) {
    long hash = key.getHash();
    int index = getHome(hash);
    while (entries[2 * index + 1] != 0
        && !(entries[2 * index] == hash && (keys[index] == key || key.equals(keys[index])))) {
      index = (index + 1) & (keys.length - 1);
    }
    return index;
  }

  private int getHome(long hash) {
    return (int) hash & (keys.length - 1);
  }

  private void setEntry(int index, @Nullable ActorKey key, long hash, long route) {
    keys[index] = key;
    entries[2 * index] = hash;
    entries[2 * index + 1] = route;
  }

  private void grow() {
    @Nullable ActorKey[] oldKeys = keys;
    long[] oldEntries = entries;
    keys = new ActorKey[2 * oldKeys.length];
    entries = new long[2 * keys.length];
    for (int index = 0; index < oldKeys.length; index++) {
      ActorKey key = oldKeys[index];
      if (key != null) {
        setEntry(findIndex(key), key, oldEntries[2 * index], oldEntries[2 * index + 1]);
      }
    }
  }
}
