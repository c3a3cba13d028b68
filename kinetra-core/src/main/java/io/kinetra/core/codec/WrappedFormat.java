package io.kinetra.core.codec;

import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A library's type, in the library's own encoding. To a {@link Schema} it is a record with one
 * component, so every release can skip it. That is a {@link ProtobufSchema}, or a string that is
 * named after the type, so that no release misreads it as another.
 */
record WrappedFormat<T>(
    Class<T> type, boolean isProtobuf, Function<T, byte[]> encoder, Function<byte[], T> decoder)
    implements ValueFormat {
  private static final String PROTOBUF_MESSAGE_NAME = "com.google.protobuf.MessageLite";

  /** {@code toString} omits the sign that {@code parse} needs for a year above 9999. */
  private static final DateTimeFormatter YEAR_MONTH =
      DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT);

  private static final List<WrappedFormat<?>> TIME_FORMATS =
      List.of(
          ofText(LocalDate.class, Object::toString, LocalDate::parse),
          ofText(LocalTime.class, Object::toString, LocalTime::parse),
          ofText(LocalDateTime.class, Object::toString, LocalDateTime::parse),
          ofText(OffsetTime.class, Object::toString, OffsetTime::parse),
          ofText(OffsetDateTime.class, Object::toString, OffsetDateTime::parse),
          ofText(ZonedDateTime.class, Object::toString, ZonedDateTime::parse),
          ofText(Period.class, Object::toString, Period::parse),
          ofText(Year.class, Object::toString, text -> Year.of(Integer.parseInt(text))),
          ofText(YearMonth.class, YEAR_MONTH::format, text -> YearMonth.parse(text, YEAR_MONTH)),
          ofText(MonthDay.class, Object::toString, MonthDay::parse),
          ofText(ZoneId.class, ZoneId::getId, ZoneId::of),
          ofText(ZoneOffset.class, ZoneOffset::getId, ZoneOffset::of));

  /**
   * Returns the format of a {@code java.time} type or a generated Protobuf message, or else null.
   */
  static @Nullable WrappedFormat<?> find(Class<?> type) throws ReflectiveOperationException {
    for (WrappedFormat<?> format : TIME_FORMATS) {
      if (format.type == type) {
        return format;
      }
    }
    return !Modifier.isAbstract(type.getModifiers()) && isProtobufMessage(type)
        ? ofProtobuf(type)
        : null;
  }

  private static boolean isProtobufMessage(@Nullable Class<?> type) {
    return type != null
        && (type.getName().equals(PROTOBUF_MESSAGE_NAME)
            || isProtobufMessage(type.getSuperclass())
            || Stream.of(type.getInterfaces()).anyMatch(WrappedFormat::isProtobufMessage));
  }

  private static <T> WrappedFormat<T> ofText(
      Class<T> type, Function<T, String> formatter, Function<String, T> parser) {
    return new WrappedFormat<>(
        type,
        /* isProtobuf= */ false,
        value -> formatter.apply(value).getBytes(StandardCharsets.UTF_8),
        bytes -> parser.apply(new String(bytes, StandardCharsets.UTF_8)));
  }

  private static <T> WrappedFormat<T> ofProtobuf(Class<T> type)
      throws ReflectiveOperationException {
    ProtobufEncoding<T> encoding = new ProtobufEncoding<>(type);
    return new WrappedFormat<>(
        type, /* isProtobuf= */ true, encoding::encodeMessage, encoding::decodeMessage);
  }

  @Override
  public void write(Object value, WireWriter writer, int depth) {
    int start = writer.writeInt(0).getLength();
    writer.writeBytes(encoder.apply(type.cast(value)));
    writer.setInt(start - Integer.BYTES, writer.getLength() - start);
  }

  @Override
  public Object read(WireReader reader, int depth) {
    int outerLimit = reader.enter(reader.readInt());
    try {
      return decoder.apply(reader.readBytes());
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new MalformedMessageException(
          "the bytes are no " + type.getName() + ": " + e.getMessage(), e);
    } finally {
      reader.leave(outerLimit);
    }
  }
}
