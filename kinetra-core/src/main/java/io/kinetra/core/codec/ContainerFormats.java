package io.kinetra.core.codec;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collections, arrays and optionals: a count, then the elements, none of which is null. */
final class ContainerFormats {
  /** Bounds what a false count allocates at each level of nesting. */
  private static final int MAX_INITIAL_CAPACITY = 256;

  private ContainerFormats() {}

  record ListFormat(ValueFormat element) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      Collection<?> elements = (Collection<?>) value;
      writer.writeVarLong(elements.size());
      for (Object item : elements) {
        element.write(checkElement(item), writer, depth);
      }
    }

    @Override
    public List<Object> read(WireReader reader, int depth) {
      int count = readCount(reader);
      List<Object> elements = new ArrayList<>(Math.min(count, MAX_INITIAL_CAPACITY));
      for (int index = 0; index < count; index++) {
        elements.add(element.read(reader, depth));
      }
      return Collections.unmodifiableList(elements);
    }

    @Override
    public Object getDefault() {
      return List.of();
    }
  }

  /**
   * Sorts the elements by their encodings, because the order of {@code Set.of} changes with each
   * JVM start, and equal sets must give equal bytes.
   */
  record SetFormat(ListFormat list) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      List<byte[]> encodings = new ArrayList<>();
      int start = writer.getLength();
      for (Object item : (Set<?>) value) {
        list.element().write(checkElement(item), writer, depth);
        encodings.add(Arrays.copyOfRange(writer.getBuffer(), start, writer.getLength()));
        writer.truncate(start);
      }
      encodings.sort(Arrays::compareUnsigned);
      writer.writeVarLong(encodings.size());
      encodings.forEach(bytes -> writer.writeRawBytes(bytes, 0, bytes.length));
    }

    @Override
    public Object read(WireReader reader, int depth) {
      return Collections.unmodifiableSet(new LinkedHashSet<>(list.read(reader, depth)));
    }

    @Override
    public Object getDefault() {
      return Collections.emptySet();
    }
  }

  record OptionalFormat(ValueFormat element) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      Optional<?> optional = (Optional<?>) value;
      writer.writeBoolean(optional.isPresent());
      if (optional.isPresent()) {
        element.write(optional.get(), writer, depth);
      }
    }

    @Override
    public Object read(WireReader reader, int depth) {
      return reader.readBoolean() ? Optional.of(element.read(reader, depth)) : Optional.empty();
    }

    @Override
    public Object getDefault() {
      return Optional.empty();
    }
  }

  /** Keeps the iteration order of the sender's map. */
  record MapFormat(ValueFormat keyFormat, ValueFormat valueFormat) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      Map<?, ?> map = (Map<?, ?>) value;
      writer.writeVarLong(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyFormat.write(checkElement(entry.getKey()), writer, depth);
        valueFormat.write(checkElement(entry.getValue()), writer, depth);
      }
    }

    @Override
    public Object read(WireReader reader, int depth) {
      Map<Object, Object> map = new LinkedHashMap<>();
      for (int count = readCount(reader); count > 0; count--) {
        map.put(keyFormat.read(reader, depth), valueFormat.read(reader, depth));
      }
      return Collections.unmodifiableMap(map);
    }

    @Override
    public Object getDefault() {
      return Collections.emptyMap();
    }
  }

  /** An array of primitives other than bytes, encoded like a list of them. */
  record ArrayFormat(Class<?> elementType) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      int length = Array.getLength(value);
      writer.writeVarLong(length);
      for (int index = 0; index < length; index++) {
        writeElement(value, index, writer);
      }
    }

    @Override
    public Object read(WireReader reader, int depth) {
      int length = readCount(reader);
      Object array = Array.newInstance(elementType, length);
      for (int index = 0; index < length; index++) {
        readElement(array, index, reader);
      }
      return array;
    }

    @Override
    public Object getDefault() {
      return Array.newInstance(elementType, 0);
    }

    private static void writeElement(Object array, int index, WireWriter writer) {
      if (array instanceof int[] values) {
        Primitives.write(writer, values[index]);
      } else if (array instanceof long[] values) {
        Primitives.write(writer, values[index]);
      } else if (array instanceof float[] values) {
        Primitives.write(writer, values[index]);
      } else if (array instanceof double[] values) {
        Primitives.write(writer, values[index]);
      } else if (array instanceof short[] values) {
        Primitives.write(writer, values[index]);
      } else if (array instanceof char[] values) {
        Primitives.write(writer, values[index]);
      } else {
        Primitives.write(writer, ((boolean[]) array)[index]);
      }
    }

    private static void readElement(Object array, int index, WireReader reader) {
      if (array instanceof int[] values) {
        values[index] = Primitives.readInt(reader);
      } else if (array instanceof long[] values) {
        values[index] = Primitives.readLong(reader);
      } else if (array instanceof float[] values) {
        values[index] = Primitives.readFloat(reader);
      } else if (array instanceof double[] values) {
        values[index] = Primitives.readDouble(reader);
      } else if (array instanceof short[] values) {
        values[index] = Primitives.readShort(reader);
      } else if (array instanceof char[] values) {
        values[index] = Primitives.readChar(reader);
      } else {
        ((boolean[]) array)[index] = Primitives.readBoolean(reader);
      }
    }
  }

  /** Reads a count of elements, each of which takes at least one byte. */
  private static int readCount(WireReader reader) {
    int count = reader.readVarInt();
    if (count > reader.getRemaining()) {
      throw new MalformedMessageException(
          "count=" + count + " exceeds remaining=" + reader.getRemaining());
    }
    return count;
  }

  private static Object checkElement(@Nullable Object element) {
    if (element == null) {
      throw new IllegalArgumentException("an element of a collection is null");
    }
    return element;
  }
}
