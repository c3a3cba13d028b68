package io.kinetra.core.data.hosting;

/**
 * The calls of one effect on one node: the unfinished ones, then totals since the process started.
 *
 * @param failedCount the calls that threw, timed out or were refused
 * @param totalNanos the time from the start of each call to its end
 */
public record EffectStatus(
    String name, int pendingCount, long startedCount, long failedCount, long totalNanos) {}
