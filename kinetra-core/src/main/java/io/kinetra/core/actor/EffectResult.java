package io.kinetra.core.actor;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The end of an effect: its encoded output, or the UTF-8 description of its failure. */
public record EffectResult(boolean isSuccess, byte[] bytes) {
  public static EffectResult ofFailure(String cause) {
    return new EffectResult(false, cause.getBytes(StandardCharsets.UTF_8));
  }

  /** Reverses {@link #encode}. */
  public static EffectResult decode(byte[] encoded) {
    return new EffectResult(
        encoded[encoded.length - 1] != 0, Arrays.copyOf(encoded, encoded.length - 1));
  }

  byte[] encode() {
    byte[] encoded = Arrays.copyOf(bytes, bytes.length + 1);
    encoded[bytes.length] = (byte) (isSuccess ? 1 : 0);
    return encoded;
  }
}
