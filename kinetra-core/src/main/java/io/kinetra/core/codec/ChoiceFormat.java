package io.kinetra.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/** A sealed type or an enum: the hash of the alternative's name (int32), then its content. */
final class ChoiceFormat implements ValueFormat {
  /** {@code key} is the constant of an enum, or the subtype of a sealed interface. */
  private record Alternative(Object key, int tag, ValueFormat format) {}

  private final Class<?> type;
  private final boolean isEnum;
  private final Int2ObjectOpenHashMap<Alternative> alternativesByTag =
      new Int2ObjectOpenHashMap<>();
  private Alternative[] alternatives = {};

  /** Creates a format without alternatives, because an alternative may contain {@code type}. */
  ChoiceFormat(Class<?> type) {
    this.type = type;
    isEnum = type.isEnum();
  }

  /** Adds an alternative; an enum's constants must be added in order. */
  void addAlternative(String name, Object key, ValueFormat format) {
    Alternative alternative = new Alternative(key, name.hashCode(), format);
    if (alternativesByTag.put(alternative.tag(), alternative) != null) {
      throw new IllegalArgumentException(
          name + " has the same tag as another alternative of " + type.getName() + "; rename it");
    }
    alternatives = Arrays.copyOf(alternatives, alternatives.length + 1);
    alternatives[alternatives.length - 1] = alternative;
  }

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    if (isEnum) {
      writer.writeInt(alternatives[((Enum<?>) value).ordinal()].tag());
      return;
    }
    Class<?> subtype =
        value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
    for (Alternative alternative : alternatives) {
      if (alternative.key() == subtype) {
        alternative.format().write(value, writer.writeInt(alternative.tag()), depth);
        return;
      }
    }
    throw new IllegalArgumentException(subtype.getName() + " is no subtype of " + type.getName());
  }

  @Override
  public Object read(WireReader reader, int depth) {
    int tag = reader.readInt();
    Alternative alternative = alternativesByTag.get(tag);
    if (alternative == null) {
      throw new UnsupportedValueException("tag=" + tag + " is no alternative of " + type.getName());
    }
    return isEnum ? alternative.key() : alternative.format().read(reader, depth);
  }
}
