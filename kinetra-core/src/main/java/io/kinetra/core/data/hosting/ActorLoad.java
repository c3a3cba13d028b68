package io.kinetra.core.data.hosting;

/**
 * One activation's load, as a mean over the last few seconds.
 *
 * @param coreShare its handler time per second of clock time
 * @param queuedCount the inputs that wait in its mailbox now
 */
public record ActorLoad(
    String kind, String name, double coreShare, double messagesPerSecond, int queuedCount) {}
