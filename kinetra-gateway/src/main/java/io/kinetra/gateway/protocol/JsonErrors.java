package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Explains invalid JSON in the client's terms: by field and JSON type, never by Java class. */
final class JsonErrors {
  static final String NULL_MESSAGE = "must not be null";
  static final String INEXACT_MESSAGE = "has digits that a double cannot hold";

  private static final Map<Class<?>, String> EXPECTATIONS =
      Map.of(
          boolean.class, "true or false",
          byte.class, "an integer from -128 to 127",
          short.class, "an integer from -32768 to 32767",
          int.class, "a 32-bit integer",
          long.class, "a 64-bit integer",
          float.class, "a finite number",
          double.class, "a finite number",
          char.class, "a string of one character");

  private JsonErrors() {}

  /** Returns a refusal, unless the fault is that of the application's type. */
  static RuntimeException convertFailure(IOException failure) {
    if (failure instanceof InvalidDefinitionException) {
      return new UncheckedIOException(failure);
    }
    String path = "";
    if (failure instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      path =
          mapping.getPath().stream()
              .map(step -> Objects.toString(step.getFieldName(), Integer.toString(step.getIndex())))
              .collect(Collectors.joining(".", "", ": "));
    }
    return new RefusedException(
        Reason.MALFORMED, "invalid JSON: " + path + describeFailure(failure));
  }

  private static String describeFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure instanceof UnrecognizedPropertyException unknown) {
      return "unknown field; the fields are "
          + Objects.requireNonNullElse(unknown.getKnownPropertyIds(), List.of()).stream()
              .map(String::valueOf)
              .sorted()
              .toList();
    } else if (failure instanceof InvalidNullException || message.startsWith(NULL_MESSAGE)) {
      return NULL_MESSAGE;
    } else if (message.startsWith(INEXACT_MESSAGE)) {
      return INEXACT_MESSAGE;
    } else if (failure instanceof ValueInstantiationException) {
      return failure.getCause() instanceof IllegalArgumentException cause
          ? String.valueOf(cause.getMessage())
          : "the values are not accepted";
    } else if (message.startsWith("Missing required")) {
      return "is required";
    } else if (message.startsWith("Trailing token")) {
      return "text follows the value";
    } else if (failure instanceof MismatchedInputException mismatch) {
      return "must be " + describeType(mismatch.getTargetType());
    } else if (failure instanceof InputCoercionException overflow) {
      return "must be " + describeType(overflow.getTargetType());
    } else if (failure instanceof StreamConstraintsException) {
      return "exceeds " + Json.MAX_DEPTH + " levels, or 1000 characters in a number";
    } else if (failure instanceof JsonParseException syntax) {
      return message.startsWith("Duplicate")
          ? syntax.getOriginalMessage()
          : "syntax error at line "
              + syntax.getLocation().getLineNr()
              + ", column "
              + syntax.getLocation().getColumnNr();
    }
    return failure.getCause() == null
        ? "the value is not accepted"
        : describeFailure(failure.getCause());
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type == null) {
      return "of another type";
    }
    String expectation =
        EXPECTATIONS.get(Objects.requireNonNullElse(ClassUtil.primitiveType(type), type));
    if (expectation != null) {
      return expectation;
    } else if (type.isEnum()) {
      return "one of " + Json.MAPPER.valueToTree(type.getEnumConstants());
    } else if (type == String.class) {
      return "a string";
    } else if (Number.class.isAssignableFrom(type)) {
      return "a number";
    } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
      return "an array";
    } else if (type == UUID.class) {
      return "a UUID";
    }
    return StrictConversions.isTime(type) ? "a string in ISO 8601" : "an object";
  }
}
