package io.kinetra.core.actor;

import java.util.function.Supplier;

/**
 * What the executors of one node share.
 *
 * @param maxOutputBytes the limit on the outputs of one turn, above which sends are refused
 * @param randomSeed the seed from which each activation's stream is derived
 * @param currentThread gives an object that identifies the calling thread; a driver with one
 *     logical thread gives a constant
 */
public record ExecutorEnvironment(
    String nodeAddress,
    long requestTimeoutNanos,
    long maxMessageBytes,
    long maxOutputBytes,
    long randomSeed,
    NodeClock clock,
    ActivationObserver.Factory observers,
    Supplier<Object> currentThread) {}
