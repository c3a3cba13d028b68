package io.kinetra.core.codec;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A list, optional or map: a count, then the elements, which cycle through {@code formats}. */
record ContainerFormat(
    List<ValueFormat> formats,
    Function<Object, Collection<?>> flattener,
    Function<List<Object>, Object> builder)
    implements ValueFormat {

  static ValueFormat createList(ValueFormat element) {
    return new ContainerFormat(
        List.of(element), value -> (List<?>) value, Collections::unmodifiableList);
  }

  static ValueFormat createOptional(ValueFormat element) {
    return new ContainerFormat(
        List.of(element),
        value -> ((Optional<?>) value).stream().toList(),
        elements -> elements.stream().findFirst());
  }

  /** Keeps the iteration order of the sender's map. */
  static ValueFormat createMap(ValueFormat key, ValueFormat value) {
    return new ContainerFormat(
        List.of(key, value), ContainerFormat::flattenMap, ContainerFormat::buildMap);
  }

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    Collection<?> elements = flattener.apply(value);
    writer.writeVarLong(elements.size() / formats.size());
    int index = 0;
    for (Object element : elements) {
      if (element == null) {
        throw new IllegalArgumentException("element index=" + index + " of a collection is null");
      }
      formats.get(index++ % formats.size()).write(element, writer, depth);
    }
  }

  @Override
  public Object read(WireReader reader, int depth) {
    // Every element takes at least one byte, so a false count fails before it allocates much.
    List<Object> elements = new ArrayList<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      for (ValueFormat format : formats) {
        elements.add(format.read(reader, depth));
      }
    }
    return builder.apply(elements);
  }

  @Override
  public Object getDefault() {
    return builder.apply(List.of());
  }

  private static Collection<?> flattenMap(Object map) {
    List<Object> elements = new ArrayList<>();
    ((Map<?, ?>) map).forEach((key, value) -> Collections.addAll(elements, key, value));
    return elements;
  }

  private static Object buildMap(List<Object> elements) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (int i = 0; i < elements.size(); i += 2) {
      map.put(elements.get(i), elements.get(i + 1));
    }
    return Collections.unmodifiableMap(map);
  }
}
