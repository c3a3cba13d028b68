package io.kinetra.replay.merge;

/**
 * The end of a process that precedes every recorded one of its node.
 *
 * @param timeNanos when the others last heard from it, or 0 if it ended before the period
 */
public record UnrecordedEnd(long timeNanos, boolean hasLeft) {}
