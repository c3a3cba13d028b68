package io.kinetra.testkit;

import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Random histories of a state type, as compiled records. A value is modelled without codecs: a
 * record is a map from component ids to the values that are not zero, null or empty.
 */
final class GeneratedTypes {
  static final int RELEASE_COUNT = 4;
  static final int NEVER = RELEASE_COUNT;

  enum Shape {
    NUMBER,
    TEXT,
    ENUM,
    RECORD,
    LIST,
    MAP,
    OPTIONAL
  }

  /** One component, with the first release that has each change of it. */
  static final class Component {
    final String id;
    final Shape shape;
    final List<Component> children = new ArrayList<>();
    int addedRelease;

    /** A wider integer, or a further enum constant. */
    int extendedRelease = NEVER;

    int renamedRelease = NEVER;

    /** When the first two children change places. */
    int reorderedRelease = NEVER;

    Component(String id, Shape shape) {
      this.id = id;
      this.shape = shape;
    }

    List<Component> listChildren(int release) {
      List<Component> known = new ArrayList<>(children);
      known.removeIf(child -> child.addedRelease > release);
      if (release >= reorderedRelease) {
        known.add(0, known.remove(1));
      }
      return known;
    }

    Stream<Component> streamAll() {
      return Stream.concat(Stream.of(this), children.stream().flatMap(Component::streamAll));
    }
  }

  private static final long WIDE_NUMBER = 1L << 40;

  private final Random random;
  private final String name;
  private final List<String> changes = new ArrayList<>();
  private int componentCount;
  private ClassLoader loader;
  final Component root;

  GeneratedTypes(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    name = "History" + seed;
    root = createComponent(Shape.RECORD, 0);
    root.children.add(createComponent(Shape.values()[3 + random.nextInt(4)], 1));
    for (int release = 1; release < RELEASE_COUNT; release++) {
      changeType(release);
    }
  }

  private Component createComponent(Shape shape, int depth) {
    Component component = new Component("c" + componentCount++, shape);
    for (int count = 0; shape.compareTo(Shape.RECORD) >= 0 && count < 2; count++) {
      component.children.add(
          createComponent(Shape.values()[random.nextInt(depth < 2 ? 7 : 3)], depth + 1));
    }
    return component;
  }

  private Component pickComponent(Stream<Component> candidates) {
    List<Component> all = candidates.toList();
    return all.isEmpty() ? root : all.get(random.nextInt(all.size()));
  }

  private void changeType(int release) {
    int choice = random.nextInt(12);
    Stream<Component> original = root.streamAll().skip(1).filter(part -> part.addedRelease == 0);
    if (choice < 8) {
      Component parent =
          choice < 3 ? root : pickComponent(original.filter(part -> !part.children.isEmpty()));
      Component added = createComponent(random.nextBoolean() ? Shape.NUMBER : Shape.TEXT, 0);
      added.addedRelease = release;
      parent.children.add(added);
      changes.add("append " + added.id + " to " + parent.id);
    } else if (choice < 10) {
      Component part =
          pickComponent(
              original.filter(any -> any.shape == Shape.NUMBER || any.shape == Shape.ENUM));
      part.extendedRelease = Math.min(part.extendedRelease, release);
      changes.add("extend " + part.id);
    } else if (choice == 10) {
      Component part = pickComponent(original);
      part.renamedRelease = Math.min(part.renamedRelease, release);
      changes.add("rename " + part.id);
    } else {
      root.reorderedRelease = Math.min(root.reorderedRelease, release);
      changes.add("reorder " + root.id);
    }
  }

  /** Compiles all releases of {@code histories} into {@code directory}. */
  static URLClassLoader compileAll(List<GeneratedTypes> histories, Path directory)
      throws IOException {
    Path source = directory.resolve("Histories.java");
    Files.writeString(
        source,
        histories.stream()
            .flatMap(history -> IntStream.range(0, RELEASE_COUNT).mapToObj(history::formatRelease))
            .collect(Collectors.joining("\n")));
    String classPath = System.getProperty("java.class.path");
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-proc:none", "-cp", classPath, source.toString())
        != 0) {
      throw new IllegalStateException(source + " does not compile");
    }
    URLClassLoader loader =
        new URLClassLoader(
            new URL[] {directory.toUri().toURL()}, GeneratedTypes.class.getClassLoader());
    histories.forEach(history -> history.loader = loader);
    return loader;
  }

  private String formatRelease(int release) {
    StringBuilder text = new StringBuilder("interface " + name + "R" + release + " {\n");
    for (Component part : root.streamAll().toList()) {
      if (part.shape == Shape.ENUM) {
        text.append(
            "enum T" + part.id + (release >= part.extendedRelease ? " {NEW, OLD}\n" : " {OLD}\n"));
      } else if (!part.children.isEmpty()) {
        text.append(
            part.listChildren(release).stream()
                .map(child -> formatComponent(child, release))
                .collect(Collectors.joining(", ", "record T" + part.id + "(", ") {}\n")));
      }
    }
    return text + "}";
  }

  private static String formatComponent(Component part, int release) {
    String type =
        switch (part.shape) {
          case NUMBER -> release >= part.extendedRelease ? "long" : "int";
          case TEXT -> "String";
          case ENUM, RECORD -> "T" + part.id;
          case LIST -> "java.util.List<T" + part.id + ">";
          case MAP -> "java.util.Map<String, T" + part.id + ">";
          case OPTIONAL -> "java.util.Optional<T" + part.id + ">";
        };
    return release >= part.renamedRelease
        ? "@io.kinetra.api.RenamedFrom(\"" + part.id + "\") " + type + " renamed" + part.id
        : type + " " + part.id;
  }

  Class<?> loadClass(Component part, int release) {
    try {
      return loader.loadClass(name + "R" + release + "$T" + part.id);
    } catch (ClassNotFoundException e) {
      throw new LinkageError(part.id + " has no class", e);
    }
  }

  /** Returns a random model of a record that {@code release} can hold. */
  Map<String, Object> createRecord(Component record, int release) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (Component part : record.listChildren(release)) {
      boolean isNew = release >= part.extendedRelease && random.nextBoolean();
      if (random.nextInt(4) > 0) {
        values.put(
            part.id,
            switch (part.shape) {
              case NUMBER -> isNew ? WIDE_NUMBER : 1L + random.nextInt(99);
              case TEXT -> "t" + random.nextInt(3);
              case ENUM -> isNew ? "NEW" : "OLD";
              case RECORD, OPTIONAL -> List.of(createRecord(part, release));
              case LIST, MAP ->
                  Stream.generate(() -> createRecord(part, release))
                      .limit(1 + random.nextInt(2))
                      .toList();
            });
      }
    }
    return values;
  }

  /** Returns whether {@code value} needs the wider integer or the further constant. */
  static boolean isExtended(Object value) {
    return value.equals(WIDE_NUMBER) || value.equals("NEW");
  }

  @SuppressWarnings("unchecked")
  static List<Map<String, Object>> listElements(Map<String, Object> values, Component part) {
    return part.children.isEmpty()
        ? List.of()
        : (List<Map<String, Object>>) values.getOrDefault(part.id, List.of());
  }

  /** Returns the Java record with the components of {@code values} that {@code release} has. */
  Object createInstance(Component record, Map<String, Object> values, int release) {
    Class<?> type = loadClass(record, release);
    try {
      var constructor =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(
          record.listChildren(release).stream()
              .map(part -> createArgument(part, values, release))
              .toArray());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " cannot be constructed", e);
    }
  }

  private Object createArgument(Component part, Map<String, Object> values, int release) {
    Object value = values.get(part.id);
    List<Object> elements =
        listElements(values, part).stream()
            .map(element -> createInstance(part, element, release))
            .toList();
    return switch (part.shape) {
      case NUMBER -> {
        Long number = value == null ? 0 : (Long) value;
        yield release >= part.extendedRelease ? (Object) number : (Object) number.intValue();
      }
      case TEXT -> value;
      case ENUM ->
          Stream.of(loadClass(part, release).getEnumConstants())
              .filter(constant -> constant.toString().equals(value))
              .findFirst()
              .orElse(null);
      case RECORD -> elements.isEmpty() ? null : elements.get(0);
      case OPTIONAL -> elements.isEmpty() ? Optional.empty() : Optional.of(elements.get(0));
      case LIST -> elements;
      case MAP -> {
        Map<String, Object> map = new LinkedHashMap<>();
        elements.forEach(element -> map.put("k" + map.size(), element));
        yield map;
      }
    };
  }

  @Override
  public String toString() {
    return name + " " + changes;
  }
}
