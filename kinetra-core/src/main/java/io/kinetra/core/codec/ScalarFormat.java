package io.kinetra.core.codec;

import io.kinetra.core.codec.Schema.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A type without parts. It is a record, so the JIT compiler treats its functions as constants. */
public record ScalarFormat<T>(
    Kind kind,
    Class<T> type,
    BiConsumer<WireWriter, T> encoder,
    Function<WireReader, T> decoder,
    @Nullable T zero)
    implements ValueFormat {
  /** The limit of a decimal's scale and unscaled bytes; arithmetic on larger ones takes seconds. */
  private static final int MAX_DECIMAL_SIZE = 4_096;

  static final List<ScalarFormat<?>> BUILT_IN =
      List.of(
          new ScalarFormat<>(
              Kind.BOOLEAN, Boolean.class, Primitives::write, Primitives::readBoolean, false),
          new ScalarFormat<>(
              Kind.BYTE, Byte.class, Primitives::write, Primitives::readByte, (byte) 0),
          new ScalarFormat<>(
              Kind.SHORT, Short.class, Primitives::write, Primitives::readShort, (short) 0),
          new ScalarFormat<>(Kind.INT, Integer.class, Primitives::write, Primitives::readInt, 0),
          new ScalarFormat<>(Kind.LONG, Long.class, Primitives::write, Primitives::readLong, 0L),
          new ScalarFormat<>(
              Kind.CHAR, Character.class, Primitives::write, Primitives::readChar, '\0'),
          new ScalarFormat<>(Kind.FLOAT, Float.class, Primitives::write, Primitives::readFloat, 0f),
          new ScalarFormat<>(
              Kind.DOUBLE, Double.class, Primitives::write, Primitives::readDouble, 0d),
          new ScalarFormat<>(
              Kind.STRING, String.class, WireWriter::writeString, WireReader::readString, null),
          new ScalarFormat<>(
              Kind.BYTES, byte[].class, WireWriter::writeBytes, WireReader::readBytes, null),
          new ScalarFormat<>(
              Kind.UUID,
              UUID.class,
              (writer, value) ->
                  writer
                      .writeLong(value.getMostSignificantBits())
                      .writeLong(value.getLeastSignificantBits()),
              reader -> new UUID(reader.readLong(), reader.readLong()),
              null),
          new ScalarFormat<>(
              Kind.INSTANT,
              Instant.class,
              (writer, value) ->
                  writer.writeSignedVarLong(value.getEpochSecond()).writeVarLong(value.getNano()),
              reader -> readTime(reader, Instant::ofEpochSecond),
              null),
          new ScalarFormat<>(
              Kind.DURATION,
              Duration.class,
              (writer, value) ->
                  writer.writeSignedVarLong(value.toSeconds()).writeVarLong(value.toNanosPart()),
              reader -> readTime(reader, Duration::ofSeconds),
              null),
          new ScalarFormat<>(
              Kind.DECIMAL,
              BigDecimal.class,
              ScalarFormat::writeDecimal,
              ScalarFormat::readDecimal,
              null));

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    encoder.accept(writer, type.cast(value));
  }

  @Override
  public Object read(WireReader reader, int depth) {
    return decoder.apply(reader);
  }

  @Override
  public @Nullable Object getDefault() {
    return zero;
  }

  private static <T> T readTime(WireReader reader, BiFunction<Long, Long, T> factory) {
    try {
      return factory.apply(reader.readSignedVarLong(), reader.readVarLong());
    } catch (DateTimeException | ArithmeticException e) {
      throw new MalformedMessageException("a time is out of range: " + e.getMessage());
    }
  }

  private static void writeDecimal(WireWriter writer, BigDecimal value) {
    byte[] unscaledBytes = value.unscaledValue().toByteArray();
    checkDecimal(value.scale(), unscaledBytes.length);
    writer.writeSignedVarLong(value.scale()).writeBytes(unscaledBytes);
  }

  private static BigDecimal readDecimal(WireReader reader) {
    long scale = reader.readSignedVarLong();
    byte[] unscaledBytes = reader.readBytes();
    checkDecimal(scale, unscaledBytes.length);
    return new BigDecimal(new BigInteger(unscaledBytes), (int) scale);
  }

  private static void checkDecimal(long scale, int length) {
    if (scale < -MAX_DECIMAL_SIZE
        || scale > MAX_DECIMAL_SIZE
        || length == 0
        || length > MAX_DECIMAL_SIZE) {
      throw new MalformedMessageException(
          "a BigDecimal's scale="
              + scale
              + " and length="
              + length
              + " must be within "
              + MAX_DECIMAL_SIZE);
    }
  }
}
