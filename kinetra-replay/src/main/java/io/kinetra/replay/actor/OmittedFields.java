package io.kinetra.replay.actor;

import io.kinetra.api.Actor;
import io.kinetra.core.actor.ActorFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Finds the fields of an actor that may have changed since its start, and that no snapshot has. */
final class OmittedFields {
  private static final int MAX_DEPTH = 4;
  private static final String STORE_PACKAGE = "io.kinetra.store";
  private static final List<String> LIBRARY_PREFIXES =
      List.of("io.kinetra.api.", "io.kinetra.core.", STORE_PACKAGE + ".");

  private OmittedFields() {}

  /** Returns the contents of each such field by its name. */
  static Map<String, Map<String, String>> readValues(Actor<?, ?> actor) {
    Map<String, Map<String, String>> values = new TreeMap<>();
    Object owner = findApplicationActor(actor);
    if (owner != null) {
      for (Field field : ActorFields.listOmittedFields(owner.getClass())) {
        Object value = ActorFields.readField(field, owner);
        if (isReplaceable(field) || isMutable(value, 0)) {
          values.put(field.getName(), ValueText.flatten(value));
        }
      }
    }
    return values;
  }

  /** The store library wraps a durable actor, and shows it in its state view. */
  private static @Nullable Object findApplicationActor(Actor<?, ?> actor) {
    if (!actor.getClass().getPackageName().equals(STORE_PACKAGE)) {
      return actor;
    }
    Object view = actor.getStateView();
    return ActorFields.listInstanceFields(view.getClass()).stream()
        .filter(field -> field.getName().equals("fields"))
        .map(field -> ActorFields.readField(field, view))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static boolean isReplaceable(Field field) {
    return !Modifier.isFinal(field.getModifiers()) && !isLibraryType(field.getType());
  }

  private static boolean isLibraryType(Class<?> type) {
    return LIBRARY_PREFIXES.stream().anyMatch(type.getName()::startsWith);
  }

  private static boolean isMutable(@Nullable Object value, int depth) {
    if (value == null || value instanceof Enum || isLibraryType(value.getClass())) {
      return false;
    }
    String typeName = value.getClass().getName();
    if (value instanceof Collection || value instanceof Map) {
      Collection<?> elements =
          value instanceof Map<?, ?> map ? map.values() : (Collection<?>) value;
      return !typeName.startsWith("java.util.ImmutableCollections")
          || (depth < MAX_DEPTH && elements.stream().anyMatch(each -> isMutable(each, depth + 1)));
    }
    return value.getClass().isArray()
        || value instanceof BitSet
        || value instanceof RandomGenerator
        || value instanceof Appendable
        || typeName.startsWith("java.util.concurrent.atomic.")
        || (depth < MAX_DEPTH
            && ActorFields.listInstanceFields(value.getClass()).stream()
                .anyMatch(
                    field ->
                        isReplaceable(field)
                            || isMutable(ActorFields.readField(field, value), depth + 1)));
  }
}
