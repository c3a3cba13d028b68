package io.kinetra.core.actor;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.CodecInterceptor;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies those of an actor's own fields that are not final and whose type {@link Codecs#forType}
 * supports. They often hold what a move resets and a saved state therefore omits, such as the time
 * of the last message, which a replay from a snapshot must not reset.
 */
public final class ActorFields {
  /** A field, and the key that it has in every version of its class. */
  private record Slot(Field field, String key, Codec<Object> codec) {
    /** Returns no bytes for null, and otherwise a marker and the value. */
    byte[] encode(Object actor) {
      Object value = readField(field, actor);
      WireWriter writer = new WireWriter();
      return CodecInterceptor.runUnobserved(
          () -> {
            if (value != null) {
              codec.encode(value, writer.writeByte(1));
            }
            return writer.toByteArray();
          });
    }
  }

  private static final ClassValue<List<Slot>> SLOTS =
      new ClassValue<>() {
        @Override
        protected List<Slot> computeValue(Class<?> type) {
          return listInstanceFields(type).stream()
              .flatMap(field -> Stream.ofNullable(tryCreateSlot(field)))
              .toList();
        }
      };

  private ActorFields() {}

  /** Returns the readable fields that {@code type} declares or inherits; none of the JDK's are. */
  public static List<Field> listInstanceFields(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(declaring -> Stream.of(declaring.getDeclaredFields()))
        .filter(
            field ->
                !Modifier.isStatic(field.getModifiers())
                    && !field.isSynthetic()
                    && field.trySetAccessible())
        .toList();
  }

  /** Returns the value of a field from {@link #listInstanceFields}. */
  public static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("field=" + field + " is not accessible", e);
    }
  }

  /** Returns the fields of {@code type} that {@link #saveFields} leaves out. */
  public static List<Field> listOmittedFields(Class<?> type) {
    List<Field> saved = SLOTS.get(type).stream().map(Slot::field).toList();
    return listInstanceFields(type).stream().filter(field -> !saved.contains(field)).toList();
  }

  public static byte[] saveFields(Object actor) {
    WireWriter writer = new WireWriter();
    SLOTS
        .get(actor.getClass())
        .forEach(slot -> writer.writeString(slot.key()).writeBytes(slot.encode(actor)));
    return writer.toByteArray();
  }

  /**
   * Sets each field whose value differs from the saved one; another version may have other fields.
   */
  public static void restoreFields(Object actor, byte[] saved) {
    Map<String, byte[]> values = new TreeMap<>();
    for (WireReader reader = new WireReader().wrap(saved); reader.getRemaining() > 0; ) {
      values.put(reader.readString(), reader.readBytes());
    }
    for (Slot slot : SLOTS.get(actor.getClass())) {
      byte[] bytes = values.get(slot.key());
      try {
        if (bytes != null && !Arrays.equals(bytes, slot.encode(actor))) {
          slot.field()
              .set(
                  actor,
                  bytes.length == 0
                      ? null
                      : slot.codec().decode(new WireReader().wrap(bytes, 1, bytes.length - 1)));
        }
      } catch (IllegalAccessException e) {
        throw new LinkageError("field=" + slot.field() + " is not accessible", e);
      }
    }
  }

  @SuppressWarnings("unchecked") // The codec gets only the field's own values.
  private static @Nullable Slot tryCreateSlot(Field field) {
    try {
      return Modifier.isFinal(field.getModifiers())
          ? null
          : new Slot(
              field,
              field.getType().getName() + " " + field.getName(),
              (Codec<Object>) Codecs.forType(field.getType()));
    } catch (IllegalArgumentException unsupportedType) {
      return null;
    }
  }
}
