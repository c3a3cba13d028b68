package io.kinetra.core.codec;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodType.methodType;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Composes a record's accessors, constructor and component formats into a {@link RecordFormat}. */
final class RecordCompiler {
  private static final int MAX_DEPTH = 64;
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final MethodType WRITER_TYPE =
      methodType(void.class, Object.class, WireWriter.class, int.class);
  private static final MethodType READER_TYPE =
      methodType(Object.class, WireReader.class, int.class);
  private static final byte[] TEMPLATE = readTemplate();

  private RecordCompiler() {}

  /** Returns the format of {@code type}; {@code formats} has one element for each component. */
  static ValueFormat compileFormat(Class<?> type, List<ValueFormat> formats)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    MethodHandle constructor = LOOKUP.unreflectConstructor(canonical);
    MethodHandle reader =
        dropArguments(
            constructor.asType(constructor.type().erase()),
            components.length,
            READER_TYPE.parameterList());
    MethodHandle writer = MethodHandles.empty(WRITER_TYPE);
    // The outermost fold runs first, so the last component is folded in first.
    for (int index = components.length - 1; index >= 0; index--) {
      writer = foldArguments(writer, createWriter(components[index], formats.get(index)));
      reader = foldArguments(reader, index, createReader(components[index], formats.get(index)));
    }
    return (ValueFormat)
        LOOKUP
            .defineHiddenClassWithClassData(TEMPLATE, List.of(type.getName(), writer, reader), true)
            .lookupClass()
            .getDeclaredConstructor()
            .newInstance();
  }

  static List<?> getClassData(MethodHandles.Lookup templateLookup) {
    try {
      return MethodHandles.classData(templateLookup, ConstantDescs.DEFAULT_NAME, List.class);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("the lookup is not the template's own", e);
    }
  }

  static void checkDepth(String typeName, int depth) {
    if (depth >= MAX_DEPTH) {
      throw new MalformedMessageException(typeName + " is nested deeper than " + MAX_DEPTH);
    }
  }

  private static MethodHandle createWriter(RecordComponent component, ValueFormat format)
      throws ReflectiveOperationException {
    Method method = component.getAccessor();
    method.setAccessible(true);
    MethodHandle accessor = LOOKUP.unreflect(method);
    accessor = accessor.asType(accessor.type().erase());
    if (component.getType().isPrimitive()) {
      return MethodHandles.permuteArguments(
          filterArguments(Primitives.findWriter(component.getType()), 1, accessor),
          WRITER_TYPE,
          1,
          0);
    }
    return filterArguments(bindFormat("writeReference", WRITER_TYPE, format), 0, accessor);
  }

  private static MethodHandle createReader(RecordComponent component, ValueFormat format)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    if (!type.isPrimitive()) {
      return bindFormat("readReference", READER_TYPE.insertParameterTypes(0, String.class), format)
          .bindTo(component.getDeclaringRecord().getSimpleName() + "." + component.getName());
    }
    return dropArguments(
        MethodHandles.guardWithTest(
            LOOKUP.findStatic(
                RecordCompiler.class, "hasRemaining", methodType(boolean.class, WireReader.class)),
            Primitives.findReader(type),
            MethodHandles.empty(methodType(type, WireReader.class))),
        1,
        int.class);
  }

  private static MethodHandle bindFormat(String methodName, MethodType type, ValueFormat format)
      throws ReflectiveOperationException {
    return LOOKUP
        .findStatic(
            RecordCompiler.class, methodName, type.insertParameterTypes(0, ValueFormat.class))
        .bindTo(format);
  }

  static boolean hasRemaining(WireReader reader) {
    return reader.getRemaining() > 0;
  }

  static void writeReference(
      ValueFormat format, @Nullable Object value, WireWriter writer, int depth) {
    writer.writeBoolean(value != null);
    if (value != null) {
      format.write(value, writer, depth);
    }
  }

  static @Nullable Object readReference(
      ValueFormat format, String name, WireReader reader, int depth) {
    if (!hasRemaining(reader)) {
      return format.getDefault();
    }
    try {
      return reader.readBoolean() ? format.read(reader, depth) : null;
    } catch (UnsupportedValueException e) {
      throw new UnsupportedValueException(e.getMessage() + " in " + name);
    }
  }

  private static byte[] readTemplate() {
    try (InputStream input = RecordCompiler.class.getResourceAsStream("RecordFormat.class")) {
      return Objects.requireNonNull(input, "RecordFormat.class is not readable").readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
