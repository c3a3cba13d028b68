package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.stream.Collectors;

/** The JSON rules of the gateway: nothing missing, unknown or coerced, and a bounded depth. */
public final class Json {
  private static final int MAX_DEPTH = 32;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                  .build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .build();

  private Json() {}

  /** Converts a parser's failure into a refusal that names the field. */
  static RefusedException createRefusal(IOException failure) {
    String message =
        failure instanceof JsonProcessingException json
            ? json.getOriginalMessage()
            : failure.getMessage();
    if (failure instanceof ValueInstantiationException
        && failure.getCause() instanceof IllegalArgumentException cause) {
      message = cause.getMessage();
    }
    if (failure instanceof JsonMappingException mapping && !mapping.getPath().isEmpty()) {
      message =
          mapping.getPath().stream()
                  .map(
                      step ->
                          step.getFieldName() == null
                              ? Integer.toString(step.getIndex())
                              : step.getFieldName())
                  .collect(Collectors.joining("."))
              + ": "
              + message;
    }
    return new RefusedException(Reason.MALFORMED, "invalid JSON: " + message);
  }
}
