package io.kinetra.core.actor;

/** The end of an effect: its encoded output, or the UTF-8 description of its failure. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record EffectResult(boolean isSuccess, byte[] bytes) {}
