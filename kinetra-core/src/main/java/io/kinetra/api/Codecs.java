package io.kinetra.api;

import io.kinetra.core.codec.ValueFormat;
import io.kinetra.core.codec.ValueFormats;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Ready-made codecs. */
public final class Codecs {
  public static final Codec<Boolean> BOOLEAN =
      of((value, writer) -> writer.writeBoolean(value), WireReader::readBoolean);
  public static final Codec<Long> LONG =
      of((value, writer) -> writer.writeSignedVarLong(value), WireReader::readSignedVarLong);
  public static final Codec<String> STRING =
      of((value, writer) -> writer.writeString(value), WireReader::readString);
  public static final Codec<byte[]> BYTES =
      of((value, writer) -> writer.writeBytes(value), WireReader::readBytes);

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
   * Returns a codec for a record, an enum, or a sealed interface of these. Components may be
   * primitives and their wrappers, strings, byte arrays, such types again, and lists, maps and
   * optionals of them; references may be null. Values nest at most 64 deep.
   *
   * <p>Two releases understand each other if components are only appended: a reader skips those it
   * does not know and fills missing ones with zero, null or an empty collection. Subtypes and enum
   * constants are identified by their simple names, so they may be added and reordered.
   *
   * @throws IllegalArgumentException naming the first component of an unsupported type
   */
  public static <T> Codec<T> forType(Class<T> type) {
    ValueFormat format = ValueFormats.createFormat(type);
    return of(
        (value, writer) -> format.write(value, writer, 0),
        reader -> type.cast(format.read(reader, 0)));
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
