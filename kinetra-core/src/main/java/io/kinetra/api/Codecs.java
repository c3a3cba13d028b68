package io.kinetra.api;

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
