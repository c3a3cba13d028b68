package io.kinetra.system;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.system.TypePair.Leaf;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Generates and compiles a record type, and a second one that differs by one or two changes. */
final class RecordPairs {
  /** The changes up to {@code RENAME_WITH_ANNOTATION} are compatible. */
  enum Change {
    APPEND_COMPONENT,
    WIDEN_INTEGER,
    ADD_CONSTANT,
    ADD_SUBTYPE,
    RENAME_WITH_ANNOTATION,
    SWAP_COMPONENTS,
    INSERT_COMPONENT,
    REPLACE_COMPONENT,
    CHANGE_TYPE,
    BOX_PRIMITIVE
  }

  /** A component {@code aRenamed} means what {@code a} did. */
  private static final String RENAMED_SUFFIX = "Renamed";

  private final Random random;
  private final String name;
  private final List<Change> changes = new ArrayList<>();
  private final boolean isRollback;
  private final List<String> root = new ArrayList<>();
  private final List<String> item = new ArrayList<>(List.of("int count", "int weight"));
  private final List<String> constants = new ArrayList<>(List.of("RED", "BLUE"));
  private final List<String> subtypes = new ArrayList<>(List.of("Buy"));
  private final String source;

  /** Consecutive seeds begin with each change in turn, first as a deploy and then as a rollback. */
  RecordPairs(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    name = "Pair" + seed;
    Change[] all = Change.values();
    isRollback = seed / all.length % 2 == 1;
    root.addAll(List.of("int coins", "int gems", "Color color", "Order order"));
    root.add(random.nextBoolean() ? "Item item" : "java.util.List<Item> items");
    Collections.shuffle(root, random);
    String first = formatRelease("First");
    changes.add(all[(int) (seed % all.length)]);
    if (random.nextInt(3) == 0) {
      changes.add(all[random.nextInt(all.length)]);
    }
    changes.stream().distinct().forEach(this::applyChange);
    source = first + formatRelease("Second");
  }

  private void applyChange(Change change) {
    List<String> components = random.nextBoolean() ? root : item;
    List<String> integers = components.stream().filter(text -> text.startsWith("int ")).toList();
    int index = components.indexOf(integers.get(random.nextInt(integers.size())));
    String component = components.get(index).substring("int ".length());
    switch (change) {
      case APPEND_COMPONENT -> components.add("long appended");
      case WIDEN_INTEGER -> components.set(index, "long " + component);
      case ADD_CONSTANT -> constants.add(0, "GREEN");
      case ADD_SUBTYPE -> subtypes.add("Refund");
      case RENAME_WITH_ANNOTATION ->
          components.set(
              index,
              "@io.kinetra.api.RenamedFrom(\"%s\") int %s%s"
                  .formatted(component, component, RENAMED_SUFFIX));
      case SWAP_COMPONENTS -> Collections.swap(components, index, (index + 1) % components.size());
      case INSERT_COMPONENT -> components.add(index, "int inserted");
      case REPLACE_COMPONENT -> components.set(index, "int debt");
      case CHANGE_TYPE -> components.set(index, "char " + component);
      case BOX_PRIMITIVE -> components.set(index, "Integer " + component);
    }
  }

  private String formatRelease(String release) {
    return """
        interface %s%s {
          record Root(%s) {}
          record Item(%s) {}
          enum Color {%s}
          sealed interface Order {}
          %s
        }
        """
        .formatted(
            name,
            release,
            String.join(", ", root),
            String.join(", ", item),
            String.join(", ", constants),
            subtypes.stream()
                .map(subtype -> "record " + subtype + "(int amount) implements Order {}")
                .collect(Collectors.joining(" ")));
  }

  static URLClassLoader compileAll(List<RecordPairs> generators, Path directory)
      throws IOException {
    Path file = directory.resolve("Pairs.java");
    Files.write(file, generators.stream().map(generator -> generator.source).toList());
    String classPath = System.getProperty("java.class.path");
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, "-proc:none", "-cp", classPath, file.toString())
        != 0) {
      throw new IllegalStateException(file + " does not compile");
    }
    return new URLClassLoader(
        new URL[] {directory.toUri().toURL()}, RecordPairs.class.getClassLoader());
  }

  @SuppressWarnings("unchecked")
  TypePair createPair(ClassLoader loader) throws ReflectiveOperationException {
    Class<?> writer = loader.loadClass(name + (isRollback ? "Second" : "First") + "$Root");
    Class<?> reader = loader.loadClass(name + (isRollback ? "First" : "Second") + "$Root");
    return new TypePair(
        name + " " + changes + (isRollback ? " rolled back" : ""),
        (Codec<Object>) Codecs.forType(writer),
        (Codec<Object>) Codecs.forType(reader),
        createValue(writer),
        !isRollback && Collections.max(changes).compareTo(Change.RENAME_WITH_ANNOTATION) <= 0,
        value -> {
          Map<String, Leaf> leaves = new TreeMap<>();
          addLeaves(value, "", leaves);
          return leaves;
        });
  }

  private Object createValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list) {
      Type element = list.getActualTypeArguments()[0];
      return List.of(createValue(element), createValue(element));
    }
    Class<?> rawType = (Class<?>) type;
    if (rawType.isEnum()) {
      return rawType.getEnumConstants()[random.nextInt(2)];
    }
    if (rawType.isSealed()) {
      Class<?>[] permitted = rawType.getPermittedSubclasses();
      return createValue(permitted[random.nextInt(permitted.length)]);
    }
    if (rawType.isRecord()) {
      List<Object> arguments = new ArrayList<>();
      for (RecordComponent component : rawType.getRecordComponents()) {
        arguments.add(createValue(component.getGenericType()));
      }
      var constructor = rawType.getDeclaredConstructors()[0];
      constructor.setAccessible(true);
      return constructor.newInstance(arguments.toArray());
    }
    int number = random.nextInt(100);
    if (rawType == long.class) {
      return (long) number << (random.nextBoolean() ? 0 : 40);
    }
    return rawType == char.class ? (Object) (char) number : (Object) number;
  }

  private static void addLeaves(Object value, String path, Map<String, Leaf> leaves) {
    if (value instanceof List<?> list) {
      leaves.put(path + ".size", new Leaf(Integer.toString(list.size()), true));
      for (int index = 0; index < list.size(); index++) {
        addLeaves(list.get(index), path + "[" + index + "]", leaves);
      }
    } else if (value instanceof Record) {
      leaves.put(path, new Leaf(value.getClass().getSimpleName(), true));
      Stream.of(value.getClass().getRecordComponents())
          .forEach(
              component ->
                  addLeaves(
                      getComponent(value, component),
                      path + "." + component.getName().replace(RENAMED_SUFFIX, ""),
                      leaves));
    } else {
      String text = String.valueOf(value);
      leaves.put(path, new Leaf(text, value != null && !text.equals("0")));
    }
  }

  private static Object getComponent(Object record, RecordComponent component) {
    try {
      component.getAccessor().setAccessible(true);
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(component + " is not accessible", e);
    }
  }
}
