package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A host's records by name. The table holds hash codes instead of keys, so a lookup reads no object
 * but the record that it finds and that record's key.
 */
public final class RegistrationMap<T extends Registration> {
  @SuppressWarnings("serial") // It is never serialized.
  private static final class Table<T> extends Int2ObjectOpenHashMap<T> {
    Object[] getEntries() {
      return value;
    }

    int prefetchEntry(int hashCode) {
      int index = HashCommon.mix(hashCode) & mask;
      return key[index] + (value[index] == this ? 1 : 0);
    }
  }

  private final Table<T> byHashCode = new Table<>();

  /** The records whose hash code another record had when they were added. */
  private final Object2ObjectOpenHashMap<ActorKey, T> collisions =
      new Object2ObjectOpenHashMap<>(0);

  int getCount() {
    return byHashCode.size() + collisions.size();
  }

  /** Loads the first entry that {@code hashCode} probes into the cache; returns a checksum. */
  public int prefetchEntry(int hashCode) {
    return byHashCode.prefetchEntry(hashCode);
  }

  /** Returns the record with {@code hashCode}, without reading it, as a cast would. */
  public @Nullable Object findCandidate(int hashCode) {
    return byHashCode.get(hashCode);
  }

  @Nullable T get(ActorKey key) {
    T candidate = byHashCode.get(key.hashCode());
    if (candidate != null && candidate.key.equals(key)) {
      return candidate;
    }
    return collisions.isEmpty() ? null : collisions.get(key);
  }

  /** Adds {@code record}, and returns the record of the same name that it replaces, or null. */
  @Nullable T put(T record) {
    T replaced = get(record.key);
    if (replaced != null) {
      remove(replaced);
    }
    if (byHashCode.putIfAbsent(record.key.hashCode(), record) != null) {
      collisions.put(record.key, record);
    }
    return replaced;
  }

  /** Removes {@code record}, but no other record of its name; returns whether it was present. */
  boolean remove(Registration record) {
    return byHashCode.remove(record.key.hashCode(), record)
        || collisions.remove(record.key, record);
  }

  List<T> listAll() {
    return listSome(0, getCount());
  }

  /** Returns up to {@code count} records, from the table position that {@code seed} selects. */
  @SuppressWarnings("unchecked") // The table is an array of objects.
  List<T> listSome(int seed, int count) {
    Object[] entries = byHashCode.getEntries();
    List<Object> records = new ArrayList<>(Math.min(count, getCount()));
    int index = Math.floorMod(seed, entries.length);
    for (int remaining = entries.length; remaining > 0 && records.size() < count; remaining--) {
      if (entries[index] != null) {
        records.add(entries[index]);
      }
      index = index + 1 == entries.length ? 0 : index + 1;
    }
    collisions.values().stream().limit(count - records.size()).forEach(records::add);
    return (List<T>) (List<?>) records;
  }
}
