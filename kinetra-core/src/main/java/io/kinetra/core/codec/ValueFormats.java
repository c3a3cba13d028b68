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
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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

  private static final List<Class<?>> CONTAINER_TYPES =
      List.of(List.class, Deque.class, Set.class, Optional.class, Map.class);

  /** Ends the derivation of a record that contains itself with ever deeper arguments. */
  private static final int MAX_ARGUMENT_DEPTH = 16;

  private final List<ScalarFormat<?>> scalars;
  private final Function<RecordComponent, String> formerNames;
  private final Map<ResolvedType, Integer> indexesByType = new LinkedHashMap<>();

  /** Both lists have one element for each type, at the index that the schema uses. */
  private final List<ValueFormat> formats = new ArrayList<>();

  private final List<Node> nodes = new ArrayList<>();
  private final String className;
  private final ValueFormat rootFormat;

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
      addType(ResolvedType.of(type), type.getName());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " is not accessible by reflection", e);
    }
    rootFormat = formats.get(0);
  }

  public ValueFormat getFormat() {
    return rootFormat;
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

  /** Returns the index of {@code declared}, which {@code location} declares. */
  private int addType(ResolvedType declared, String location) throws ReflectiveOperationException {
    Class<?> rawType = MethodType.methodType(declared.rawType()).wrap().returnType();
    if (declared.getDepth() > MAX_ARGUMENT_DEPTH) {
      throw new IllegalArgumentException(
          location + " nests type arguments deeper than " + MAX_ARGUMENT_DEPTH);
    }
    if (CONTAINER_TYPES.contains(rawType) && !declared.arguments().isEmpty()) {
      return addContainer(declared, location);
    }
    ScalarFormat<?> scalar =
        scalars.stream().filter(format -> format.type() == rawType).findFirst().orElse(null);
    ResolvedType type = scalar == null ? declared : ResolvedType.of(rawType);
    Integer knownIndex = indexesByType.get(type);
    if (knownIndex != null) {
      return knownIndex;
    }
    int index = reserveIndex();
    indexesByType.put(type, index);
    if (scalar != null) {
      return define(index, scalar, scalar.kind(), List.of());
    }
    if (rawType.isRecord()) {
      return defineRecord(index, type);
    }
    if (rawType.isEnum() || (rawType.isSealed() && rawType.isInterface())) {
      return defineChoice(index, type);
    }
    if (rawType.isArray()) {
      Member element = Member.of("", addType(type.getArgument(0), location));
      ValueFormat format =
          rawType.componentType().isPrimitive()
              ? new ArrayFormat(rawType.componentType())
              : new ContainerFormats.SequenceFormat(new ListFormat(getFormat(element)), rawType);
      return define(index, format, Kind.LIST, List.of(element));
    }
    WrappedFormat<?> wrapped = WrappedFormat.find(rawType);
    if (wrapped == null) {
      throw createUnsupportedTypeFailure(rawType, location);
    }
    Member content =
        wrapped.isProtobuf()
            ? Member.of(
                "message",
                ProtobufSchema.addMessage(
                    rawType, node -> define(reserveIndex(), wrapped, node.kind(), node.members())))
            : Member.of(rawType.getSimpleName(), addType(ResolvedType.of(String.class), location));
    return define(index, wrapped, Kind.RECORD, List.of(content));
  }

  private int addContainer(ResolvedType type, String location) throws ReflectiveOperationException {
    int index = reserveIndex();
    Class<?> rawType = type.rawType();
    List<Member> members = new ArrayList<>();
    for (ResolvedType argument : type.arguments()) {
      members.add(Member.of("", addType(argument, location)));
    }
    ValueFormat first = getFormat(members.get(0));
    if (rawType == List.class) {
      return define(index, new ListFormat(first), Kind.LIST, members);
    }
    if (rawType == Deque.class) {
      return define(
          index,
          new ContainerFormats.SequenceFormat(new ListFormat(first), rawType),
          Kind.LIST,
          members);
    }
    if (rawType == Set.class) {
      return define(index, new SetFormat(new ListFormat(first)), Kind.SET, members);
    }
    return rawType == Map.class
        ? define(index, new MapFormat(first, getFormat(members.get(1))), Kind.MAP, members)
        : define(index, new OptionalFormat(first), Kind.OPTIONAL, members);
  }

  private int defineRecord(int index, ResolvedType resolved) throws ReflectiveOperationException {
    Class<?> type = resolved.rawType();
    List<Member> members = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      members.add(
          new Member(
              component.getName(),
              formerNames.apply(component),
              addType(
                  resolved.resolve(component.getGenericType()),
                  type.getName() + "." + component.getName()),
              !component.getType().isPrimitive()));
    }
    ValueFormat format =
        RecordCompiler.compileFormat(type, members.stream().map(this::getFormat).toList());
    return define(index, format, Kind.RECORD, members);
  }

  private int defineChoice(int index, ResolvedType resolved) throws ReflectiveOperationException {
    Class<?> type = resolved.rawType();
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
    Map<String, ResolvedType> subtypesByName = new TreeMap<>();
    listSubtypes(resolved)
        .forEach(subtype -> subtypesByName.putIfAbsent(subtype.rawType().getName(), subtype));
    for (ResolvedType subtype : subtypesByName.values()) {
      Member member =
          Member.of(subtype.rawType().getSimpleName(), addType(subtype, type.getName()));
      members.add(member);
      format.addAlternative(member.name(), subtype.rawType(), getFormat(member));
    }
    return index;
  }

  private static Stream<ResolvedType> listSubtypes(ResolvedType type) {
    return type.rawType().isSealed() && type.rawType().isInterface()
        ? Stream.of(type.rawType().getPermittedSubclasses())
            .map(type::resolveSubtype)
            .flatMap(ValueFormats::listSubtypes)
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
            + (type == Object.class ? ", or a type variable without an argument" : "")
            + "; supported are primitives, String, UUID, BigDecimal, java.time values, ActorRef, Protobuf"
            + " messages, enums, records, sealed interfaces, arrays, List, Deque, Set, Map and"
            + " Optional");
  }
}
