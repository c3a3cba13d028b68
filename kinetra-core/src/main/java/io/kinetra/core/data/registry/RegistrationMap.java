package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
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

  /** Returns up to {@code count} records, from the table position that {@code seed} selects. */
  @SuppressWarnings("unchecked") // The table is an array of objects.
  List<T> listSome(int seed, int count) {
    List<T> records = new ArrayList<>();
    for (int i = 0; i <= mask && records.size() < count; i++) {
      Object record = ((Object[]) value)[(seed + i) & mask];
      if (record != null) {
        records.add((T) record);
      }
    }
    return records;
  }

  private @Nullable Object getElement(Object[] table, long keyHash, int probeCount) {
    return table[(HashCommon.mix((int) keyHash) + probeCount) & mask];
  }
}
