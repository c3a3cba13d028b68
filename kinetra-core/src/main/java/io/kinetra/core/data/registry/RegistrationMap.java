package io.kinetra.core.data.registry;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ShardTable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A host's records by name, in an extendible hash table. A name's position is its shard and some
 * further bits of its hash. Each segment holds one range of positions and splits when it is full,
 * so no operation reads more than a segment, and a small node has only one.
 *
 * <p>A segment holds hash codes instead of keys, so a lookup reads no object but the record that it
 * finds and that record's key.
 */
public final class RegistrationMap<T extends Registration> {
  private static final int POSITION_BITS = 20;
  static final int POSITION_COUNT = 1 << POSITION_BITS;

  /** What fits into a table of 4,096 entries. */
  static final int MAX_SEGMENT_SIZE = 3_072;

  @SuppressWarnings("serial") // It is never serialized.
  private static final class Segment<T extends Registration> extends Int2ObjectOpenHashMap<T> {
    final int startPosition;
    final int positionCount;

    /** The records whose hash code another record had when they were added. */
    @Nullable Map<ActorKey, T> collisions;

    Segment(int startPosition, int positionCount) {
      this.startPosition = startPosition;
      this.positionCount = positionCount;
    }

    int prefetchEntry(int hashCode) {
      int index = HashCommon.mix(hashCode) & mask;
      return key[index] + (((Object[]) value)[index] == this ? 1 : 0);
    }

    void add(T record) {
      if (putIfAbsent(record.key.hashCode(), record) != null) {
        collisions = collisions == null ? new Object2ObjectOpenHashMap<>(1) : collisions;
        collisions.put(record.key, record);
      }
    }

    /** Fills {@code records} up to {@code limit}, from the entry that {@code seed} selects. */
    @SuppressWarnings("unchecked") // The table is an array of objects.
    void copyRecords(int seed, int limit, List<T> records) {
      Object[] entries = value;
      int index = Math.floorMod(seed, entries.length);
      for (int remaining = entries.length; remaining > 0 && records.size() < limit; remaining--) {
        if (entries[index] != null) {
          ((List<Object>) (List<?>) records).add(entries[index]);
        }
        index = index + 1 == entries.length ? 0 : index + 1;
      }
      if (collisions != null) {
        collisions.values().stream().limit(limit - records.size()).forEach(records::add);
      }
    }
  }

  /** By the leading bits of a position; a segment with a longer range has several elements. */
  @SuppressWarnings("unchecked")
  private Segment<T>[] segments =
      (Segment<T>[]) new Segment<?>[] {new Segment<T>(0, POSITION_COUNT)};

  private int indexShift = POSITION_BITS;
  private int count;

  /** Keeps the compiler from removing the loads of {@link #prefetchKeys}. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  int getCount() {
    return count;
  }

  /** Loads the first entry that {@code keyHash} probes into the cache; returns a checksum. */
  public int prefetchEntry(long keyHash) {
    return getSegment(keyHash).prefetchEntry((int) keyHash);
  }

  /** Loads {@code records} and their keys in a loop so short that their cache misses overlap. */
  void prefetchKeys(List<? extends Registration> records) {
    long sum = 0;
    for (int index = 0; index < records.size(); index++) {
      Registration record = records.get(index);
      sum += record.appliedChangeCount + record.key.getHash();
    }
    checksum = sum;
  }

  /** Returns the likely record of {@code keyHash}, without reading it, as a cast would. */
  public @Nullable Object findCandidate(long keyHash) {
    return ((Int2ObjectOpenHashMap<?>) getSegment(keyHash)).get((int) keyHash);
  }

  @Nullable T get(ActorKey key) {
    Segment<T> segment = getSegment(key.getHash());
    T candidate = segment.get(key.hashCode());
    if (candidate != null && candidate.key.equals(key)) {
      return candidate;
    }
    return segment.collisions == null ? null : segment.collisions.get(key);
  }

  /** Adds {@code record}, and returns the record of the same name that it replaces, or null. */
  @Nullable T put(T record) {
    T replaced = get(record.key);
    if (replaced != null) {
      remove(replaced);
    }
    Segment<T> segment = getSegment(record.key.getHash());
    while (segment.size() >= MAX_SEGMENT_SIZE && segment.positionCount > 1) {
      split(segment);
      segment = getSegment(record.key.getHash());
    }
    segment.add(record);
    count++;
    return replaced;
  }

  /** Removes {@code record}, but no other record of its name; returns whether it was present. */
  boolean remove(Registration record) {
    Segment<T> segment = getSegment(record.key.getHash());
    boolean wasPresent =
        segment.remove(record.key.hashCode(), record)
            || (segment.collisions != null && segment.collisions.remove(record.key, record));
    count -= wasPresent ? 1 : 0;
    return wasPresent;
  }

  /** Returns a copy of the records of the segment that has {@code position}. */
  List<T> listSegment(int position) {
    Segment<T> segment = segments[position >>> indexShift];
    List<T> records = new ArrayList<>(segment.size());
    segment.copyRecords(0, Integer.MAX_VALUE, records);
    return records;
  }

  /** Returns the size of the range of the segment that has {@code position}. */
  int getPositionCount(int position) {
    return segments[position >>> indexShift].positionCount;
  }

  /** Returns up to {@code limit} records, from the position that {@code seed} selects. */
  List<T> listSome(int seed, int limit) {
    List<T> records = new ArrayList<>(Math.min(limit, count));
    int position = segments[(seed >>> Integer.SIZE - POSITION_BITS) >>> indexShift].startPosition;
    for (int remaining = POSITION_COUNT;
        remaining > 0 && records.size() < Math.min(limit, count); ) {
      Segment<T> segment = segments[position >>> indexShift];
      segment.copyRecords(seed, limit, records);
      remaining -= segment.positionCount;
      position = (position + segment.positionCount) % POSITION_COUNT;
    }
    return records;
  }

  private Segment<T> getSegment(long keyHash) {
    return segments[ShardTable.getPosition(keyHash, POSITION_BITS) >>> indexShift];
  }

  private void split(Segment<T> segment) {
    List<T> records = listSegment(segment.startPosition);
    int halfCount = segment.positionCount / 2;
    if (halfCount < 1 << indexShift) {
      Segment<T>[] previous = segments;
      segments = Arrays.copyOf(previous, 2 * previous.length);
      Arrays.setAll(segments, index -> previous[index / 2]);
      indexShift--;
    }
    for (int half = 0; half < 2; half++) {
      int start = segment.startPosition + half * halfCount;
      Arrays.fill(
          segments,
          start >>> indexShift,
          (start + halfCount) >>> indexShift,
          new Segment<T>(start, halfCount));
    }
    records.forEach(record -> getSegment(record.key.getHash()).add(record));
  }
}
