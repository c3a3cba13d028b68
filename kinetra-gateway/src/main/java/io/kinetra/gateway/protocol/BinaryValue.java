package io.kinetra.gateway.protocol;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Objects;

/** A reply or an update in the application's own encoding. In JSON it is a Base64 string. */
public record BinaryValue(@JsonValue byte[] bytes) {
  public BinaryValue {
    Objects.requireNonNull(bytes, "bytes");
  }
}
