package io.kinetra.verify.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.math.BigDecimal;

/** Writes infinity as {@code 1E+999}, a JSON number that parsers read as infinity. */
final class InfinitySerializer extends JsonSerializer<Double> {
  private static final BigDecimal BEYOND_DOUBLE = new BigDecimal("1E+999");

  @Override
  public void serialize(Double value, JsonGenerator generator, SerializerProvider provider)
      throws IOException {
    if (value == Double.POSITIVE_INFINITY) {
      generator.writeNumber(BEYOND_DOUBLE);
    } else {
      generator.writeNumber(value);
    }
  }
}
