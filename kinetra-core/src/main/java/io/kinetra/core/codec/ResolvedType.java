package io.kinetra.core.codec;

import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.stream.Stream;

/**
 * A declared type whose variables are replaced by their arguments.
 *
 * @param rawType {@code Object} for a variable without an argument, which is an error only if a
 *     value has that type
 * @param arguments the type arguments, or an array's element type
 */
record ResolvedType(Class<?> rawType, List<ResolvedType> arguments) {
  private static final ResolvedType UNBOUND = new ResolvedType(Object.class, List.of());

  static ResolvedType of(Class<?> type) {
    return new ResolvedType(type, type.isArray() ? List.of(of(type.componentType())) : List.of());
  }

  /** Resolves {@code type}, which is declared inside this one. */
  ResolvedType resolve(Type type) {
    if (type instanceof ParameterizedType generic) {
      return new ResolvedType(
          (Class<?>) generic.getRawType(),
          Stream.of(generic.getActualTypeArguments()).map(this::resolve).toList());
    } else if (type instanceof GenericArrayType array) {
      ResolvedType element = resolve(array.getGenericComponentType());
      return new ResolvedType(element.rawType.arrayType(), List.of(element));
    } else if (type instanceof WildcardType wildcard) {
      return resolve(wildcard.getUpperBounds()[0]);
    } else if (type instanceof TypeVariable<?> variable) {
      return getArgument(List.<Type>of(rawType.getTypeParameters()).indexOf(variable));
    }
    return of((Class<?>) type);
  }

  /** Returns the direct {@code subtype} with the arguments that it passes on to this interface. */
  ResolvedType resolveSubtype(Class<?> subtype) {
    List<Type> passedArguments =
        Stream.of(subtype.getGenericInterfaces())
            .flatMap(
                type ->
                    type instanceof ParameterizedType generic && generic.getRawType() == rawType
                        ? Stream.of(generic.getActualTypeArguments())
                        : Stream.<Type>empty())
            .toList();
    return new ResolvedType(
        subtype,
        Stream.of(subtype.getTypeParameters())
            .map(variable -> getArgument(passedArguments.indexOf(variable)))
            .toList());
  }

  ResolvedType getArgument(int index) {
    return index < 0 || index >= arguments.size() ? UNBOUND : arguments.get(index);
  }

  int getDepth() {
    return 1 + arguments.stream().mapToInt(ResolvedType::getDepth).max().orElse(0);
  }
}
