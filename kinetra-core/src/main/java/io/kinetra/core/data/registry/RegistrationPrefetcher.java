package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Loads the records of a batch of names into the cache, one level of references at a time. */
public final class RegistrationPrefetcher {
  private static final int MAX_PROBE_COUNT = 6;

  private final RegistrationMap<?>[] maps;
  private final long[] keyHashes;
  private final @Nullable Object[] objects;
  private int count;

  /** Creates an empty batch, which ignores names beyond {@code capacity}. */
  public RegistrationPrefetcher(int capacity) {
    maps = new RegistrationMap<?>[capacity];
    keyHashes = new long[capacity];
    objects = new Object[2 * capacity];
  }

  /** Adds the name with {@code keyHash}, which need not be hosted. */
  public void addName(Registrar<?> registrar, long keyHash) {
    if (count < maps.length) {
      maps[count] = registrar.getRegistrations();
      keyHashes[count++] = keyHash;
    }
  }

  /** Loads and empties the batch; returns a checksum that keeps the reads from being removed. */
  public int prefetchAll() {
    for (int i = 0; i < count; i++) {
      objects[i] = maps[i].getProbedKey(keyHashes[i], 0);
      objects[count + i] = maps[i].getProbedValue(keyHashes[i], 0);
    }
    int checksum = prefetchKeys();
    for (int i = 0; i < count; i++) {
      objects[i] = findRecord(maps[i], keyHashes[i]);
    }
    for (int i = 0; i < count; i++) {
      checksum += objects[i] instanceof Registration found ? found.prefetchFields() : 0;
    }

    Arrays.fill(objects, 0, 2 * count, null);
    count = 0;
    return checksum;
  }

  /** Most lookups end at the first or second key. */
  private int prefetchKeys() {
    int checksum = 0;
    for (int i = 0; i < count; i++) {
      checksum += objects[i] instanceof ActorKey key ? key.prefetchFields() : 0;
      checksum +=
          maps[i].getProbedKey(keyHashes[i], 1) instanceof ActorKey key ? key.prefetchFields() : 0;
    }
    return checksum;
  }

  private static @Nullable Object findRecord(RegistrationMap<?> map, long keyHash) {
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      if (!(map.getProbedKey(keyHash, probeCount) instanceof ActorKey key)) {
        return null;
      }
      if (key.getHash() == keyHash) {
        return map.getProbedValue(keyHash, probeCount);
      }
    }
    return null;
  }
}
