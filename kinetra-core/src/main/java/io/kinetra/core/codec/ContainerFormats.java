package io.kinetra.core.codec;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collections, arrays and optionals: a {@link ContainerHeader}, then the elements. */
final class ContainerFormats {
  /** Bounds what a false count allocates at each level of nesting. */
  private static final int MAX_INITIAL_CAPACITY = 256;

  private ContainerFormats() {}

  record ListFormat(ValueFormat element) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      Collection<?> elements = (Collection<?>) value;
      ContainerHeader header =
          new ContainerHeader(elements.size(), containsNull(elements)).write(writer);
      for (Object item : elements) {
        header.writeElement(element, item, writer, depth);
      }
    }

    @Override
    public List<@Nullable Object> read(WireReader reader, int depth) {
      ContainerHeader header = ContainerHeader.read(reader);
      List<@Nullable Object> elements =
          new ArrayList<>(Math.min(header.count(), MAX_INITIAL_CAPACITY));
      for (int index = 0; index < header.count(); index++) {
        elements.add(header.readElement(element, reader, depth));
      }
      return elements;
    }

    @Override
    public Object getDefault() {
      return new ArrayList<>();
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
      Set<?> elements = (Set<?>) value;
      ContainerHeader header =
          new ContainerHeader(elements.size(), containsNull(elements)).write(writer);
      int start = writer.getLength();
      for (Object item : elements) {
        header.writeElement(list.element(), item, writer, depth);
        encodings.add(takeEncoding(writer, start));
      }
      writeSorted(encodings, writer);
    }

    @Override
    public Object read(WireReader reader, int depth) {
      int start = reader.getPosition();
      List<@Nullable Object> elements = list.read(reader, depth);
      Set<@Nullable Object> set = new LinkedHashSet<>(elements);
      if (set.size() < elements.size()) {
        checkDistinctCount(reader, start, set.size(), List.of(list.element()));
      }
      return set;
    }

    @Override
    public Object getDefault() {
      return new LinkedHashSet<>();
    }
  }

  /** A deque or an array of references, encoded like a list. */
  record SequenceFormat(ListFormat list, Class<?> type) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      list.write(value instanceof Object[] array ? Arrays.asList(array) : value, writer, depth);
    }

    @Override
    public Object read(WireReader reader, int depth) {
      return convertList(list.read(reader, depth));
    }

    @Override
    public Object getDefault() {
      return convertList(new ArrayList<>());
    }

    @SuppressWarnings("JdkObsolete") // No other deque holds null.
    private Object convertList(List<@Nullable Object> elements) {
      if (type.isArray()) {
        return elements.toArray(
            (Object[]) Array.newInstance(type.componentType(), elements.size()));
      }
      return containsNull(elements) ? new LinkedList<>(elements) : new ArrayDeque<>(elements);
    }
  }

  /** Removes the bytes from offset {@code start} on, and returns them. */
  private static byte[] takeEncoding(WireWriter writer, int start) {
    byte[] bytes = Arrays.copyOfRange(writer.getBuffer(), start, writer.getLength());
    writer.truncate(start);
    return bytes;
  }

  private static void writeSorted(List<byte[]> encodings, WireWriter writer) {
    encodings.sort(Arrays::compareUnsigned);
    encodings.forEach(bytes -> writer.writeRawBytes(bytes, 0, bytes.length));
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

  /** Keeps the iteration order of the sender's map, unless that changes with each JVM. */
  record MapFormat(ValueFormat keyFormat, ValueFormat valueFormat) implements ValueFormat {
    /**
     * The class behind {@code Map.of} and {@code Map.copyOf}, whose entries are sorted like a
     * set's.
     */
    private static final String RANDOMIZED_MAP_CLASS = "java.util.ImmutableCollections$MapN";

    @Override
    public void write(Object value, WireWriter writer, int depth) {
      Map<?, ?> map = (Map<?, ?>) value;
      boolean hasNulls = containsNull(map.keySet()) || containsNull(map.values());
      ContainerHeader header = new ContainerHeader(map.size(), hasNulls).write(writer);
      List<byte[]> encodings =
          map.getClass().getName().equals(RANDOMIZED_MAP_CLASS) ? new ArrayList<>() : null;
      int start = writer.getLength();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        header.writeElement(keyFormat, entry.getKey(), writer, depth);
        header.writeElement(valueFormat, entry.getValue(), writer, depth);
        if (encodings != null) {
          encodings.add(takeEncoding(writer, start));
        }
      }
      if (encodings != null) {
        writeSorted(encodings, writer);
      }
    }

    @Override
    public Object read(WireReader reader, int depth) {
      int start = reader.getPosition();
      ContainerHeader header = ContainerHeader.read(reader);
      Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
      for (int index = 0; index < header.count(); index++) {
        map.put(
            header.readElement(keyFormat, reader, depth),
            header.readElement(valueFormat, reader, depth));
      }
      if (map.size() < header.count()) {
        checkDistinctCount(reader, start, map.size(), List.of(keyFormat, valueFormat));
      }
      return map;
    }

    @Override
    public Object getDefault() {
      return new LinkedHashMap<>();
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
      ContainerHeader header = ContainerHeader.read(reader);
      if (header.hasNulls()) {
        throw new UnsupportedValueException("an array of " + elementType + " cannot hold null");
      }
      int length = header.count();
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

  /** The immutable collections throw on {@code contains(null)}. */
  private static boolean containsNull(Collection<?> elements) {
    for (Object element : elements) {
      if (element == null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Throws if the container that {@code source} has read from {@code start} has more distinct
   * encoded keys than {@code decodedCount}. Equal encodings are accepted, because 0.2.0 has stored
   * such.
   */
  private static void checkDistinctCount(
      WireReader source, int start, int decodedCount, List<ValueFormat> entryFormats) {
    byte[] bytes = source.getBuffer();
    WireReader reader = new WireReader().wrap(bytes, start, source.getPosition() - start);
    ContainerHeader header = ContainerHeader.read(reader);
    Set<byte[]> encodings = new TreeSet<>(Arrays::compare);
    for (int index = 0; index < header.count() * entryFormats.size(); index++) {
      int offset = reader.getPosition();
      header.readElement(entryFormats.get(index % entryFormats.size()), reader, 0);
      if (index % entryFormats.size() == 0) {
        encodings.add(Arrays.copyOfRange(bytes, offset, reader.getPosition()));
      }
    }
    if (encodings.size() > decodedCount) {
      throw new UnsupportedValueException(
          "this release would merge "
              + encodings.size()
              + " distinct elements or keys into "
              + decodedCount);
    }
  }
}
