package io.kinetra.verify.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;

/** Writes infinity as {@code 1e999}, a JSON number that parsers read as infinity. */
final class InfinitySerializer extends JsonSerializer<Double> {
  @Override
  public void serialize(Double value, JsonGenerator generator, SerializerProvider provider)
      throws IOException {
    if (value == Double.POSITIVE_INFINITY) {
      generator.writeNumber("1e999");
    } else {
      generator.writeNumber(value);
    }
  }
}
