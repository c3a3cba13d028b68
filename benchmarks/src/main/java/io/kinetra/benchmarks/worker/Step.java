package io.kinetra.benchmarks.worker;

import org.jspecify.annotations.Nullable;

/**
 * One command to a worker, which answers with a {@link Measurement}.
 *
 * @param startNanos when to begin, on the monotonic clock that all processes of a machine share
 * @param operation what to time in place of the load's requests
 * @param isHeapMeasured whether full collections and a heap reading follow
 */
public record Step(
    long startNanos, Load load, @Nullable Operation operation, boolean isHeapMeasured) {}
