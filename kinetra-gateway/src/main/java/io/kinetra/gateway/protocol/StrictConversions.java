package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Refuses the times and maps from which Jackson would drop information or for which it would guess
 * a unit: a number as a time, a date with a time of day, and two spellings of one key.
 */
final class StrictConversions extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final Pattern NUMBER = Pattern.compile("[-+.\\d]+");
  private static final Pattern DATE_AND_TIME = Pattern.compile(".*\\dT\\d.*");
  private static final Map<Class<?>, Pattern> LOSSY_TEXTS =
      Map.of(
          Date.class,
          NUMBER,
          Timestamp.class,
          NUMBER,
          Calendar.class,
          NUMBER,
          Instant.class,
          NUMBER,
          OffsetDateTime.class,
          NUMBER,
          ZonedDateTime.class,
          NUMBER,
          LocalDate.class,
          DATE_AND_TIME,
          LocalTime.class,
          DATE_AND_TIME,
          LocalDateTime.class,
          Pattern.compile(".*Z"));

  static boolean isTime(Class<?> type) {
    return type.getPackageName().equals("java.time")
        || Date.class.isAssignableFrom(type)
        || Calendar.class.isAssignableFrom(type);
  }

  static SimpleModule createModule() {
    return new SimpleModule().setDeserializerModifier(new StrictConversions());
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription type, JsonDeserializer<?> deserializer) {
    return isTime(type.getBeanClass()) && type.getBeanClass() != Year.class
        ? new TimeCheck(deserializer)
        : RequiredProperties.wrapIfNeeded(config, deserializer, type);
  }

  @Override
  public JsonDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription description,
      JsonDeserializer<?> deserializer) {
    return type.getKeyType().hasRawClass(String.class) ? deserializer : new SizeCheck(deserializer);
  }

  private static final class TimeCheck extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    TimeCheck(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new TimeCheck(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      String text = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText().trim() : "";
      Pattern lossyText = LOSSY_TEXTS.get(handledType());
      if (text.isEmpty() || (lossyText != null && lossyText.matcher(text).matches())) {
        throw MismatchedInputException.from(parser, handledType(), "not in ISO 8601");
      }
      return super.deserialize(parser, context);
    }
  }

  private static final class SizeCheck extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    SizeCheck(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new SizeCheck(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      boolean isObject = parser.isExpectedStartObjectToken();
      JsonStreamContext object = parser.getParsingContext();
      Object value = super.deserialize(parser, context);
      if (isObject && value instanceof Map<?, ?> map && map.size() < object.getEntryCount()) {
        throw new JsonParseException(parser, "Duplicate key in two spellings");
      }
      return value;
    }
  }
}
