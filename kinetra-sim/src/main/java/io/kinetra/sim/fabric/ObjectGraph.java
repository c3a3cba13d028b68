package io.kinetra.sim.fabric;

import io.kinetra.core.DataPrefetcher;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a loop consists of, in a flat array. A pass reaches them through chains of
 * references, one cache miss at a time, whereas the reads from this array all overlap.
 */
final class ObjectGraph {
  private static final int MAX_OBJECT_COUNT = 256;
  private static final long FIRST_REFRESH_NANOS = 5_000_000_000L;

  /** A loop that ran this recently is still in the cache. */
  private static final long CACHED_NANOS = 1_500_000;

  private static final List<String> TRAVERSED_PACKAGES =
      List.of("io.kinetra.core.", "io.kinetra.workload.");

  /** The reference fields of the project's own classes; other objects are leaves. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return listReferenceFields(type);
        }
      };

  private final List<Object> roots = new ArrayList<>();
  private Object[] knownObjects = {};
  private long lastPassNanos;
  private long refreshNanos;
  private long refreshIntervalNanos = FIRST_REFRESH_NANOS;

  void addRoots(List<?> newRoots) {
    roots.addAll(newRoots);
  }

  /** Reads each object's header for a pass at {@code timeNanos}; returns a checksum to store. */
  int prefetchObjects(long timeNanos) {
    boolean isCached = Math.abs(timeNanos - lastPassNanos) < CACHED_NANOS;
    lastPassNanos = timeNanos;
    if (isCached) {
      return 0;
    }
    // Few objects are ever replaced, and one that is missing here only costs its cache miss.
    if (timeNanos >= refreshNanos) {
      refreshNanos = timeNanos + refreshIntervalNanos;
      refreshIntervalNanos *= 2;
      knownObjects = collectObjects();
    }
    int checksum = 0;
    for (Object object : knownObjects) {
      checksum += object.getClass() == Object.class ? 1 : 0;
    }
    return checksum;
  }

  /** Returns the nearest objects that fields lead to from the roots, in breadth-first order. */
  private Object[] collectObjects() {
    List<Object> objects = new ArrayList<>(roots);
    for (int index = 0; index < objects.size() && objects.size() < MAX_OBJECT_COUNT; index++) {
      for (Field field : FIELDS.get(objects.get(index).getClass())) {
        Object value = readField(field, objects.get(index));
        if (value != null && isUsedByPasses(value) && !containsInstance(objects, value)) {
          objects.add(value);
        }
      }
    }
    return objects.toArray();
  }

  /** Constants are cached anyway, and a loop's own prefetcher serves dense traffic only. */
  private static boolean isUsedByPasses(Object object) {
    return !(object instanceof Enum<?> || object instanceof DataPrefetcher);
  }

  @SuppressWarnings("ReferenceEquality") // Equal objects occupy different cache lines.
  private static boolean containsInstance(List<Object> objects, Object instance) {
    for (Object object : objects) {
      if (object == instance) {
        return true;
      }
    }
    return false;
  }

  private static List<Field> listReferenceFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    if (TRAVERSED_PACKAGES.stream().anyMatch(type.getName()::startsWith)) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("field=" + field + " was made accessible", e);
    }
  }
}
