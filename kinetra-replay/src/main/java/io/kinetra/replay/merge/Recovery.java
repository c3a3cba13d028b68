package io.kinetra.replay.merge;

/** An operator's {@code cluster recover} or {@code cluster init}. */
public record Recovery(long timeNanos, boolean isFounding, long tokenFloor) {}
