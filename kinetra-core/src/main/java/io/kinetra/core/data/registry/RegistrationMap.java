package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A host's records by name, with the steps of a lookup exposed for {@link RegistrationPrefetcher}.
 */
@SuppressWarnings("serial") // It is never serialized.
final class RegistrationMap<T extends Registration> extends Object2ObjectOpenHashMap<ActorKey, T> {
  /** Returns the key that a lookup of {@code keyHash} compares after {@code probeCount} others. */
  @Nullable Object getProbedKey(long keyHash, int probeCount) {
    return getElement(key, keyHash, probeCount);
  }

  /** Returns the record of {@link #getProbedKey}. */
  @Nullable Object getProbedValue(long keyHash, int probeCount) {
    return getElement(value, keyHash, probeCount);
  }

  private @Nullable Object getElement(Object[] table, long keyHash, int probeCount) {
    return table[(HashCommon.mix((int) keyHash) + probeCount) & mask];
  }
}
