package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Requires every constructor parameter of a body, unless its type is an {@code Optional} or it has
 * an annotation called {@code Nullable}. {@link RequiredProperties} covers fields and setters.
 */
final class OptionalFields extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;
  private static final Set<Class<?>> OPTIONAL_TYPES =
      Set.of(Optional.class, OptionalInt.class, OptionalLong.class, OptionalDouble.class);

  @Override
  public Boolean hasRequiredMarker(AnnotatedMember member) {
    return isRequired(member);
  }

  @Override
  public JsonSetter.Value findSetterInfo(Annotated annotated) {
    JsonSetter.Value declared = super.findSetterInfo(annotated);
    return isRequired(annotated) && declared.nonDefaultValueNulls() == null
        ? declared.withValueNulls(Nulls.FAIL)
        : declared;
  }

  private static boolean isRequired(Annotated annotated) {
    return annotated instanceof AnnotatedParameter member
        && isRequired(((Executable) member.getMember()).getParameters()[member.getIndex()]);
  }

  static boolean isRequired(Parameter parameter) {
    return isRequired(parameter.getType(), parameter, parameter.getAnnotatedType());
  }

  static boolean isRequired(Class<?> type, AnnotatedElement declaration, AnnotatedElement typeUse) {
    return !OPTIONAL_TYPES.contains(type)
        && Stream.of(declaration.getAnnotations(), typeUse.getAnnotations())
            .flatMap(Stream::of)
            .noneMatch(
                annotation -> annotation.annotationType().getSimpleName().equals("Nullable"));
  }
}
