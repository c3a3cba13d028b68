package io.kinetra.api;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Ready-made codecs. */
public final class Codecs {
  public static final Codec<Boolean> BOOLEAN =
      new ScalarCodec<>(
          Boolean.class, (value, writer) -> writer.writeBoolean(value), WireReader::readBoolean);
  public static final Codec<Long> LONG =
      new ScalarCodec<>(
          Long.class,
          (value, writer) -> writer.writeSignedVarLong(value),
          WireReader::readSignedVarLong);
  public static final Codec<String> STRING =
      new ScalarCodec<>(
          String.class, (value, writer) -> writer.writeString(value), WireReader::readString);
  public static final Codec<byte[]> BYTES =
      new ScalarCodec<>(
          byte[].class, (value, writer) -> writer.writeBytes(value), WireReader::readBytes);

  private static final ClassValue<Codec<?>> DERIVED_CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return forType(type, List::of);
        }
      };

  private Codecs() {}

  /** Returns a codec made of two functions. */
  public static <T> Codec<T> of(
      BiConsumer<T, WireWriter> encoder, Function<WireReader, T> decoder) {
    return new Codec<>() {
      @Override
      public void encode(T value, WireWriter writer) {
        encoder.accept(value, writer);
      }

      @Override
      public T decode(WireReader reader) {
        return decoder.apply(reader);
      }
    };
  }

  /**
   * Returns the codec of a record, an enum, a sealed interface of these, or a generated Protobuf
   * message. Components may be primitives, strings, {@code UUID}, {@code BigDecimal}, the value
   * types of {@code java.time}, such types again, also with type arguments, and arrays, lists,
   * deques, sets, maps and optionals of them; references and elements may be null. A set loses its
   * order. Decoded collections are modifiable. Values nest at most 64 deep. The codec is derived
   * once for each type.
   *
   * <p>Two releases understand each other if components are only appended: a reader skips those it
   * does not know and fills missing ones with zero, null or an empty collection. Subtypes and enum
   * constants are identified by their simple names, so they may be added and reordered. A Protobuf
   * message needs its descriptor. It may gain fields, and each must keep its number, type, JSON
   * name and default value. It may nest 100 deep, and its unknown fields are not encoded.
   *
   * @throws IllegalArgumentException naming the first component of an unsupported type
   */
  @SuppressWarnings("unchecked") // Each value was derived from its key.
  public static <T> Codec<T> forType(Class<T> type) {
    return (Codec<T>) DERIVED_CODECS.get(type);
  }

  /**
   * Like {@link #forType(Class)}, for a type that contains {@link ActorRef}s. Each call derives a
   * new codec, so keep it in a constant.
   *
   * @param kinds gives the kinds that the references may have; it is called only when a reference
   *     is encoded or decoded, so it may name the kind that this codec is for
   */
  public static <T> Codec<T> forType(Class<T> type, Supplier<List<ActorKind<?, ?>>> kinds) {
    return new DerivedCodec<>(type, kinds);
  }

  /** Encodes one value, for example in {@link Actor#saveState}. */
  public static <T> byte[] toBytes(Codec<T> codec, T value) {
    WireWriter writer = new WireWriter();
    codec.encode(value, writer);
    return writer.toByteArray();
  }

  /** Decodes the result of {@link #toBytes}. */
  public static <T> T fromBytes(Codec<T> codec, byte[] bytes) {
    return codec.decode(new WireReader().wrap(bytes));
  }
}
