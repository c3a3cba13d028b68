package io.kinetra.client;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.IOException;

/**
 * JSON as a gateway reads and writes it, with {@code Optional} and {@code java.time}. Decoding
 * ignores fields that the type lacks, and fails instead of inventing or truncating a number.
 */
public final class JsonCodec<T> implements BodyCodec<T> {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .addModules(new Jdk8Module(), new JavaTimeModule())
          // The shortest digits, which JDK 17 does not always write and a gateway requires.
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .disable(
              SerializationFeature.WRITE_DATES_AS_TIMESTAMPS,
              SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS,
              SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .enable(
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.ACCEPT_FLOAT_AS_INT,
              DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
          .build();

  private final ObjectReader reader;
  private final ObjectWriter writer;

  private JsonCodec(JavaType type) {
    reader = MAPPER.readerFor(type);
    writer = MAPPER.writerFor(type);
  }

  /** Returns the codec of {@code type}, which for {@link NoBody} is {@link BodyCodec#NONE}. */
  @SuppressWarnings("unchecked")
  public static <T> BodyCodec<T> of(Class<T> type) {
    return type == NoBody.class ? (BodyCodec<T>) NONE : new JsonCodec<>(MAPPER.constructType(type));
  }

  /** Returns the codec of a generic type, such as a list. */
  public static <T> BodyCodec<T> of(TypeReference<T> type) {
    return new JsonCodec<>(MAPPER.constructType(type));
  }

  @Override
  public byte[] encode(T value) throws IOException {
    return writer.writeValueAsBytes(value);
  }

  @Override
  public T decode(byte[] body) throws IOException {
    T value = reader.readValue(body);
    if (value == null) {
      throw new IOException("the body is null, so its type must be an Optional");
    }
    return value;
  }
}
