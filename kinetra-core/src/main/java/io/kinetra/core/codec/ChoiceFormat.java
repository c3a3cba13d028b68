package io.kinetra.core.codec;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Function;

/** A sealed type or an enum: the hash of the alternative's name (int32), then its content. */
final class ChoiceFormat implements ValueFormat {
  private final Class<?> type;
  private final Function<Object, String> namer;
  private final Int2ObjectOpenHashMap<ValueFormat> alternatives = new Int2ObjectOpenHashMap<>();

  /**
   * Creates a format without alternatives; {@code namer} gives the name of a value's alternative.
   */
  ChoiceFormat(Class<?> type, Function<Object, String> namer) {
    this.type = type;
    this.namer = namer;
  }

  void addAlternative(String name, ValueFormat format) {
    ValueFormat existing = alternatives.put(name.hashCode(), format);
    if (existing != null && !existing.equals(format)) {
      throw new IllegalArgumentException(
          name + " has the same tag as another alternative of " + type.getName() + "; rename it");
    }
  }

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    int tag = namer.apply(value).hashCode();
    getAlternative(tag).write(value, writer.writeInt(tag), depth);
  }

  @Override
  public Object read(WireReader reader, int depth) {
    return getAlternative(reader.readInt()).read(reader, depth);
  }

  private ValueFormat getAlternative(int tag) {
    ValueFormat format = alternatives.get(tag);
    if (format == null) {
      throw new MalformedMessageException("tag=" + tag + " is no alternative of " + type.getName());
    }
    return format;
  }
}
