package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DurationHistogram;

/**
 * The calls of one effect on one node: the unfinished ones, then totals since the process started.
 *
 * @param failedCount the calls that threw, timed out or were refused
 * @param totalNanos the time from the start of each call to its end
 * @param latencies the same with the wait in the queue
 */
public record EffectStatus(
    String name,
    int pendingCount,
    long startedCount,
    long failedCount,
    long totalNanos,
    DurationHistogram latencies) {}
