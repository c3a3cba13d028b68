package io.kinetra.core.data.migration;

import io.kinetra.core.codec.ActorKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map by actor name in segments, so that no insertion rehashes all names of a large node. */
final class NameMap<V> {
  private static final int SEGMENT_SHIFT = Long.SIZE - Byte.SIZE;

  private final Int2ObjectOpenHashMap<Map<ActorKey, V>> segments = new Int2ObjectOpenHashMap<>(0);

  @Nullable V get(ActorKey key) {
    if (segments.isEmpty()) {
      return null;
    }
    Map<ActorKey, V> segment = segments.get(getSegmentIndex(key));
    return segment == null ? null : segment.get(key);
  }

  V getOrDefault(ActorKey key, V defaultValue) {
    V value = get(key);
    return value == null ? defaultValue : value;
  }

  void put(ActorKey key, V value) {
    segments
        .computeIfAbsent(getSegmentIndex(key), unused -> new Object2ObjectOpenHashMap<>())
        .put(key, value);
  }

  void remove(ActorKey key) {
    if (segments.isEmpty()) {
      return;
    }
    Map<ActorKey, V> segment = segments.get(getSegmentIndex(key));
    if (segment != null && segment.remove(key) != null && segment.isEmpty()) {
      segments.remove(getSegmentIndex(key));
    }
  }

  void clear() {
    segments.clear();
  }

  private static int getSegmentIndex(ActorKey key) {
    return (int) (key.getHash() >>> SEGMENT_SHIFT);
  }
}
