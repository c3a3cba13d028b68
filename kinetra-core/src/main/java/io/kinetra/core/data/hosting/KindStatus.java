package io.kinetra.core.data.hosting;

import io.kinetra.core.data.DurationHistogram;

/**
 * The actors of one kind on one node: two current values, then totals since the process started.
 *
 * @param queuedCount the inputs that wait in mailboxes
 * @param handledCount the invocations of message handlers
 * @param handlerNanos the time in all callbacks
 * @param mailboxDelayNanos the sum of the handled messages' waits
 * @param failureCount the activations that ended with an exception or were stuck
 * @param overloadedCount the messages that were refused or dropped for load
 */
public record KindStatus(
    String name,
    int actorCount,
    int queuedCount,
    long handledCount,
    long handlerNanos,
    long mailboxDelayNanos,
    long failureCount,
    long overloadedCount,
    DurationHistogram handlerTimes,
    DurationHistogram mailboxDelays,
    DurationHistogram tickLateness) {}
