package io.kinetra.node;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.kinetra.core.data.DurationHistogram;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Loads Jackson on first use, so that a node that nobody queries does not pay for it. */
final class StatusJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  static {
    MAPPER.configOverride(DurationHistogram.class).setIsIgnoredType(true);
  }

  private StatusJson() {}

  static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
