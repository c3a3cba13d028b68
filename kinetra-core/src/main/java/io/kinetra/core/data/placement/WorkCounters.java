package io.kinetra.core.data.placement;

/**
 * What the actors of a process have done since it started.
 *
 * @param handlerNanos their time by the wall clock, which includes any preemption
 * @param slowHandlerNanos the part of it that exceeds a few microseconds per input and is no spike
 */
public record WorkCounters(long handledCount, long handlerNanos, long slowHandlerNanos) {}
