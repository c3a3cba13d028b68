package io.kinetra.core.codec;

import io.kinetra.core.codec.ContainerFormats.ArrayFormat;
import io.kinetra.core.codec.ContainerFormats.ListFormat;
import io.kinetra.core.codec.ContainerFormats.MapFormat;
import io.kinetra.core.codec.ContainerFormats.OptionalFormat;
import io.kinetra.core.codec.ContainerFormats.SetFormat;
import io.kinetra.core.codec.Schema.Kind;
import io.kinetra.core.codec.Schema.Member;
import io.kinetra.core.codec.Schema.Node;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link ValueFormat} and the {@link Schema} of a declared type. No value contains a
 * class name.
 */
public final class ValueFormats {
  /** Implemented by a derived codec. */
  public interface Provider extends Schema.Provider {
    ValueFormats getFormats();
  }

  /** The format of a type that contains itself, while that format is being derived. */
  private record ForwardReference(List<ValueFormat> formats, int index) implements ValueFormat {
    @Override
    public void write(Object value, WireWriter writer, int depth) {
      formats.get(index).write(value, writer, depth);
    }

    @Override
    public Object read(WireReader reader, int depth) {
      return formats.get(index).read(reader, depth);
    }
  }

  private final List<ScalarFormat<?>> scalars;
  private final Function<RecordComponent, String> formerNames;
  private final Map<Class<?>, Integer> indexesByClass = new LinkedHashMap<>();

  /** Both lists have one element for each type, at the index that the schema uses. */
  private final List<ValueFormat> formats = new ArrayList<>();

  private final List<Node> nodes = new ArrayList<>();
  private final String className;

  private record CachedComparison(byte[] writerSchema, SchemaComparison comparison) {}

  /** Most actors of a deploy compare the same two schemas, on any thread, and share the result. */
  private volatile @Nullable CachedComparison lastComparison;

  /**
   * Derives the format of {@code type}.
   *
   * @param extraScalars formats of types beyond the built-in ones
   * @param formerNames gives a component's name in earlier releases, or an empty string
   * @throws IllegalArgumentException naming the first component of an unsupported type
   */
  public ValueFormats(
      Class<?> type,
      List<ScalarFormat<?>> extraScalars,
      Function<RecordComponent, String> formerNames) {
    scalars = Stream.concat(ScalarFormat.BUILT_IN.stream(), extraScalars.stream()).toList();
    this.formerNames = formerNames;
    className = type.getName();
    try {
      addType(type, type.getName());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " is not accessible by reflection", e);
    }
  }

  public ValueFormat getFormat() {
    return formats.get(0);
  }

  public Schema getSchema() {
    return new Schema(nodes);
  }

  public String getClassName() {
    return className;
  }

  /** Compares the encoded {@code writerSchema} with this type as the reader. */
  public SchemaComparison compareWithWriter(byte[] writerSchema) {
    CachedComparison cached = lastComparison;
    if (cached == null || !Arrays.equals(cached.writerSchema(), writerSchema)) {
      cached =
          new CachedComparison(
              writerSchema, new SchemaComparison(Schema.fromBytes(writerSchema), getSchema()));
      lastComparison = cached;
    }
    return cached.comparison();
  }

  /** Returns the index of {@code type}, which {@code location} declares. */
  private int addType(Type type, String location) throws ReflectiveOperationException {
    if (type instanceof Class<?> rawType) {
      return addClass(MethodType.methodType(rawType).wrap().returnType(), location);
    }
    if (type instanceof ParameterizedType generic) {
      Class<?> rawType = (Class<?>) generic.getRawType();
      if (List.of(List.class, Set.class, Optional.class, Map.class).contains(rawType)) {
        return addContainer(rawType, generic.getActualTypeArguments(), location);
      }
      // An extra scalar or a record whose type arguments do not affect its encoding.
      return addClass(rawType, location);
    }
    throw createUnsupportedTypeFailure(type, location);
  }

  private int addClass(Class<?> type, String location) throws ReflectiveOperationException {
    Integer knownIndex = indexesByClass.get(type);
    if (knownIndex != null) {
      return knownIndex;
    }
    int index = reserveIndex();
    indexesByClass.put(type, index);
    for (ScalarFormat<?> scalar : scalars) {
      if (scalar.type() == type) {
        return define(index, scalar, scalar.kind(), List.of());
      }
    }
    if (type.isRecord()) {
      return defineRecord(index, type);
    }
    if (type.isEnum() || (type.isSealed() && type.isInterface())) {
      return defineChoice(index, type);
    }
    if (type.isArray() && type.componentType().isPrimitive()) {
      Member element = Member.of("", addType(type.componentType(), location));
      return define(index, new ArrayFormat(type.componentType()), Kind.LIST, List.of(element));
    }
    throw createUnsupportedTypeFailure(type, location);
  }

  private int addContainer(Class<?> rawType, Type[] arguments, String location)
      throws ReflectiveOperationException {
    int index = reserveIndex();
    List<Member> members = new ArrayList<>();
    for (Type argument : arguments) {
      members.add(Member.of("", addType(argument, location)));
    }
    ValueFormat first = getFormat(members.get(0));
    if (rawType == List.class) {
      return define(index, new ListFormat(first), Kind.LIST, members);
    }
    if (rawType == Set.class) {
      return define(index, new SetFormat(new ListFormat(first)), Kind.SET, members);
    }
    return rawType == Map.class
        ? define(index, new MapFormat(first, getFormat(members.get(1))), Kind.MAP, members)
        : define(index, new OptionalFormat(first), Kind.OPTIONAL, members);
  }

  private int defineRecord(int index, Class<?> type) throws ReflectiveOperationException {
    List<Member> members = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      members.add(
          new Member(
              component.getName(),
              formerNames.apply(component),
              addType(component.getGenericType(), type.getName() + "." + component.getName()),
              !component.getType().isPrimitive()));
    }
    ValueFormat format =
        RecordCompiler.compileFormat(type, members.stream().map(this::getFormat).toList());
    return define(index, format, Kind.RECORD, members);
  }

  private int defineChoice(int index, Class<?> type) throws ReflectiveOperationException {
    ChoiceFormat format = new ChoiceFormat(type);
    List<Member> members = new ArrayList<>();
    define(index, format, Kind.CHOICE, members);
    if (type.isEnum()) {
      int constantIndex = define(reserveIndex(), format, Kind.CONSTANT, List.of());
      for (Object constant : type.getEnumConstants()) {
        members.add(Member.of(((Enum<?>) constant).name(), constantIndex));
        format.addAlternative(((Enum<?>) constant).name(), constant, format);
      }
      return index;
    }
    // The order of getPermittedSubclasses is unspecified, and the schema's bytes must not vary.
    for (Class<?> subtype :
        listSubtypes(type).distinct().sorted(Comparator.comparing(Class::getName)).toList()) {
      Member member = Member.of(subtype.getSimpleName(), addClass(subtype, type.getName()));
      members.add(member);
      format.addAlternative(member.name(), subtype, getFormat(member));
    }
    return index;
  }

  private static Stream<Class<?>> listSubtypes(Class<?> type) {
    return type.isSealed() && type.isInterface()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(ValueFormats::listSubtypes)
        : Stream.of(type);
  }

  ValueFormat getFormat(Member member) {
    return formats.get(member.nodeIndex());
  }

  private int reserveIndex() {
    formats.add(new ForwardReference(formats, formats.size()));
    nodes.add(new Node(Kind.CONSTANT, List.of()));
    return nodes.size() - 1;
  }

  private int define(int index, ValueFormat format, Kind kind, List<Member> members) {
    formats.set(index, format);
    nodes.set(index, new Node(kind, members));
    return index;
  }

  private static IllegalArgumentException createUnsupportedTypeFailure(Type type, String location) {
    return new IllegalArgumentException(
        location
            + " has the unsupported type "
            + type.getTypeName()
            + "; supported are primitives and their arrays, String, UUID, Instant, Duration,"
            + " BigDecimal, ActorRef, enums, records, sealed interfaces, List, Set, Map and"
            + " Optional");
  }
}
