package io.kinetra.client;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Converts between values and the bodies of a route. {@link JsonCodec} is the one for JSON;
 * implement this for a format such as Protobuf. Any thread may call a codec.
 */
public interface BodyCodec<T> {
  /** The bytes themselves. */
  BodyCodec<byte[]> BYTES = of(byte[]::clone, byte[]::clone);

  /** The bytes as UTF-8, such as unparsed JSON. */
  BodyCodec<String> TEXT =
      of(
          text -> text.getBytes(StandardCharsets.UTF_8),
          body -> new String(body, StandardCharsets.UTF_8));

  /** Sends an empty body, and ignores a received one. */
  BodyCodec<NoBody> NONE = of(value -> new byte[0], body -> NoBody.INSTANCE);

  /** One direction of a codec. */
  @FunctionalInterface
  interface Converter<S, T> {
    T convert(S source) throws IOException;
  }

  /** Returns bytes that nobody changes afterwards. */
  byte[] encode(T value) throws IOException;

  /** Must not change {@code body}, which is the base of the next delta. */
  T decode(byte[] body) throws IOException;

  /** Returns a codec such as {@code of(Move::toByteArray, Move::parseFrom)}. */
  static <T> BodyCodec<T> of(Converter<T, byte[]> encoder, Converter<byte[], T> decoder) {
    return new BodyCodec<>() {
      @Override
      public byte[] encode(T value) throws IOException {
        return encoder.convert(value);
      }

      @Override
      public T decode(byte[] body) throws IOException {
        return decoder.convert(body);
      }
    };
  }
}
