package io.kinetra.core.actor;

import java.nio.charset.StandardCharsets;

/** The end of an effect: its encoded output, or the UTF-8 description of its failure. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record EffectResult(boolean isSuccess, byte[] bytes) {
  public static EffectResult ofFailure(String cause) {
    return new EffectResult(false, cause.getBytes(StandardCharsets.UTF_8));
  }
}
