package io.kinetra.core.codec;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives the {@link ValueFormat} of a declared type. No class name is ever read from the wire. */
public final class ValueFormats {
  private record Scalar<T>(
      Class<T> type,
      BiConsumer<WireWriter, T> encoder,
      Function<WireReader, T> decoder,
      @Nullable T zero)
      implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      encoder.accept(writer, type.cast(value));
    }

    @Override
    public Object read(WireReader reader, int depth) {
      return decoder.apply(reader);
    }

    @Override
    public @Nullable Object getDefault() {
      return zero;
    }
  }

  private static final List<Scalar<?>> SCALARS =
      List.of(
          new Scalar<>(Boolean.class, WireWriter::writeBoolean, WireReader::readBoolean, false),
          createInteger(Byte.class, value -> (byte) (long) value),
          createInteger(Short.class, value -> (short) (long) value),
          createInteger(Integer.class, value -> (int) (long) value),
          createInteger(Long.class, value -> value),
          new Scalar<>(
              Character.class,
              (writer, value) -> writer.writeVarLong(value),
              reader -> (char) reader.readVarInt(),
              '\0'),
          new Scalar<>(
              Float.class,
              (writer, value) -> writer.writeInt(Float.floatToIntBits(value)),
              reader -> Float.intBitsToFloat(reader.readInt()),
              0f),
          new Scalar<>(Double.class, WireWriter::writeDouble, WireReader::readDouble, 0d),
          new Scalar<>(String.class, WireWriter::writeString, WireReader::readString, null),
          new Scalar<>(byte[].class, WireWriter::writeBytes, WireReader::readBytes, null));

  private final Map<String, ValueFormat> formatsByClassName = new TreeMap<>();

  private ValueFormats() {}

  /** Returns the format of {@code type}, or throws {@link IllegalArgumentException}. */
  public static ValueFormat createFormat(Class<?> type) {
    try {
      return new ValueFormats().getFormat(type, type.getName());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " is not accessible by reflection", e);
    }
  }

  private static <T extends Number> Scalar<T> createInteger(
      Class<T> type, Function<Long, T> narrower) {
    return new Scalar<>(
        type,
        (writer, value) -> writer.writeSignedVarLong(value.longValue()),
        reader -> narrower.apply(reader.readSignedVarLong()),
        narrower.apply(0L));
  }

  private ValueFormat getFormat(Type type, String location) throws ReflectiveOperationException {
    ValueFormat format = null;
    if (type instanceof Class<?> rawType) {
      format = findClassFormat(rawType);
    } else if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        format = ContainerFormat.createList(getFormat(arguments[0], location));
      } else if (generic.getRawType().equals(Optional.class)) {
        format = ContainerFormat.createOptional(getFormat(arguments[0], location));
      } else if (generic.getRawType().equals(Map.class)) {
        format =
            ContainerFormat.createMap(
                getFormat(arguments[0], location), getFormat(arguments[1], location));
      }
    }
    if (format == null) {
      throw new IllegalArgumentException(
          location
              + " has the unsupported type "
              + type.getTypeName()
              + "; supported are primitives, String, byte[], enums, records, sealed interfaces, List,"
              + " Map and Optional");
    }
    return format;
  }

  private @Nullable ValueFormat findClassFormat(Class<?> type) throws ReflectiveOperationException {
    ValueFormat known = formatsByClassName.get(type.getName());
    if (known != null) {
      return known;
    }
    if (type.isRecord()) {
      RecordFormat format = new RecordFormat(type);
      formatsByClassName.put(type.getName(), format);
      for (RecordComponent component : type.getRecordComponents()) {
        String location = type.getName() + "." + component.getName();
        format.addComponent(component, getFormat(component.getGenericType(), location));
      }
      return format;
    }
    if (type.isEnum()) {
      ChoiceFormat format = new ChoiceFormat(type, value -> ((Enum<?>) value).name());
      formatsByClassName.put(type.getName(), format);
      for (Object constant : type.getEnumConstants()) {
        format.addAlternative(
            ((Enum<?>) constant).name(),
            new Scalar<>(Object.class, (writer, value) -> {}, reader -> constant, null));
      }
      return format;
    }
    if (type.isSealed() && type.isInterface()) {
      ChoiceFormat format = new ChoiceFormat(type, ValueFormats::getSubtypeName);
      formatsByClassName.put(type.getName(), format);
      addSubtypes(format, type);
      return format;
    }
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    return SCALARS.stream().filter(scalar -> scalar.type() == boxedType).findFirst().orElse(null);
  }

  private void addSubtypes(ChoiceFormat format, Class<?> sealedType)
      throws ReflectiveOperationException {
    for (Class<?> subtype : sealedType.getPermittedSubclasses()) {
      if (subtype.isSealed() && subtype.isInterface()) {
        addSubtypes(format, subtype);
      } else {
        format.addAlternative(subtype.getSimpleName(), getFormat(subtype, sealedType.getName()));
      }
    }
  }

  private static String getSubtypeName(Object value) {
    return (value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass())
        .getSimpleName();
  }
}
