package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.JsonNodeDeserializer;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.ArrayType;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the numbers that Jackson accepts although their type cannot hold them: {@code "NaN"},
 * {@code 1e999}, 200 as a byte, and digits that a double loses. It also bounds the exponent of a
 * {@link BigDecimal}, on which the cost of arithmetic depends.
 */
final class StrictNumbers extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;
  private static final int MAX_DECIMAL_SCALE = 1_000;

  /** A normal double keeps every decimal of this many digits. */
  private static final int EXACT_DIGIT_COUNT = 15;

  private static final Pattern NONZERO_SIGNIFICAND = Pattern.compile("[-0.]*[1-9]");
  private static final Set<Class<?>> CHECKED_TYPES =
      Set.of(
          byte.class,
          Byte.class,
          float.class,
          Float.class,
          double.class,
          Double.class,
          Number.class,
          BigDecimal.class,
          OptionalDouble.class,
          Object.class);

  static SimpleModule createModule() {
    SimpleModule module = new SimpleModule().setDeserializerModifier(new StrictNumbers());
    List.of(JsonNode.class, ObjectNode.class, ArrayNode.class)
        .forEach(type -> addTreeCheck(module, type));
    return module;
  }

  /** Jackson passes the deserializers of trees to no modifier. */
  @SuppressWarnings("unchecked") // A RangeCheck returns what its delegate does.
  private static <T> void addTreeCheck(SimpleModule module, Class<T> type) {
    module.addDeserializer(
        type, (JsonDeserializer<T>) new RangeCheck(JsonNodeDeserializer.getDeserializer(type)));
  }

  @Override
  public JsonDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription type, JsonDeserializer<?> deserializer) {
    return CHECKED_TYPES.contains(type.getBeanClass())
        ? new RangeCheck(deserializer)
        : deserializer;
  }

  @Override
  public JsonDeserializer<?> modifyArrayDeserializer(
      DeserializationConfig config,
      ArrayType type,
      BeanDescription description,
      JsonDeserializer<?> deserializer) {
    Class<?> elementType = type.getContentType().getRawClass();
    return elementType.isPrimitive() && CHECKED_TYPES.contains(elementType)
        ? new RangeCheck(deserializer)
        : deserializer;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String text, DeserializationContext context) throws IOException {
        Object key = deserializer.deserializeKey(text, context);
        // Two spellings of one integer, such as 1 and 01, would be a duplicate key.
        boolean isInteger =
            key instanceof Byte
                || key instanceof Short
                || key instanceof Integer
                || key instanceof Long;
        if (!isInRange(key) || (isInteger && !key.toString().equals(text))) {
          throw context.weirdKeyException(type.getRawClass(), text, "not a canonical number");
        }
        return key;
      }
    };
  }

  private static boolean isInRange(@Nullable Object value) {
    if (value instanceof Double || value instanceof Float) {
      return Double.isFinite(((Number) value).doubleValue());
    } else if (value instanceof BigDecimal decimal) {
      return Math.abs((long) decimal.scale()) <= MAX_DECIMAL_SCALE;
    } else if (value instanceof OptionalDouble optional) {
      return Double.isFinite(optional.orElse(0));
    } else if (value instanceof double[] array) {
      return Arrays.stream(array).allMatch(Double::isFinite);
    } else if (value instanceof float[] array) {
      return IntStream.range(0, array.length).allMatch(index -> Float.isFinite(array[index]));
    }
    return true;
  }

  /**
   * Returns whether {@code value}, the double nearest to {@code text}, differs from it by a unit of
   * its last significant digit. No text that was printed from a double does, at any precision.
   */
  private static boolean losesDigits(String text, double value) {
    if (text.length() <= EXACT_DIGIT_COUNT && Math.abs(value) >= Double.MIN_NORMAL) {
      return false;
    }
    if (value == 0) { // The exponent may exceed the range of a BigDecimal.
      return NONZERO_SIGNIFICAND.matcher(text).lookingAt();
    }
    BigDecimal decimal = new BigDecimal(text).stripTrailingZeros();
    return decimal.subtract(new BigDecimal(value)).abs().compareTo(decimal.ulp()) >= 0;
  }

  private static final class RangeCheck extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    RangeCheck(JsonDeserializer<?> delegate) {
      super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
      return new RangeCheck(delegate);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Object value =
          super.deserialize(new CheckedParser(parser, handledType() == Object.class), context);
      if (!isInRange(value)) {
        throw MismatchedInputException.from(parser, double.class, "out of range");
      }
      return value;
    }
  }

  /** Checks the numbers whose value does not show the overflow, and the values inside a tree. */
  private static final class CheckedParser extends JsonParserDelegate {
    private final boolean isUntyped;

    CheckedParser(JsonParser parser, boolean isUntyped) {
      super(parser);
      this.isUntyped = isUntyped;
    }

    @Override
    public byte getByteValue() throws IOException {
      byte value = super.getByteValue();
      if (value != getIntValue()) {
        throw MismatchedInputException.from(this, byte.class, "out of range");
      }
      return value;
    }

    @Override
    public double getDoubleValue() throws IOException {
      double value = super.getDoubleValue();
      if (!Double.isFinite(value)) {
        throw MismatchedInputException.from(this, double.class, "out of range");
      }
      if (losesDigits(getText(), value)) {
        throw MismatchedInputException.from(this, double.class, JsonErrors.INEXACT_MESSAGE);
      }
      return value;
    }

    @Override
    public Number getNumberValue() throws IOException {
      Number value = super.getNumberValue();
      return value instanceof Double ? Double.valueOf(getDoubleValue()) : value;
    }

    @Override
    public JsonToken nextToken() throws IOException {
      super.nextToken();
      if (isUntyped && hasToken(JsonToken.VALUE_NULL)) {
        throw MismatchedInputException.from(this, Object.class, JsonErrors.NULL_MESSAGE);
      }
      return currentToken();
    }
  }
}
