package io.kinetra.core.actor;

import io.kinetra.api.Tracer;
import org.jspecify.annotations.Nullable;

/**
 * What the executors of one node share.
 *
 * @param maxDrainedStateBytes the limit on a state that a drain moves
 * @param maxOutputBytes the limit on the outputs of one turn, above which sends are refused
 * @param randomSeed the seed from which each activation's stream is derived
 * @param hasWakeUps false if the checkpoint store does not implement wake-ups
 */
public record ExecutorEnvironment(
    String nodeAddress,
    long requestTimeoutNanos,
    long maxMessageBytes,
    long maxDrainedStateBytes,
    long maxOutputBytes,
    long randomSeed,
    NodeClock clock,
    ActivationObserver.Factory observers,
    ThreadSupport threads,
    boolean hasWakeUps,
    @Nullable Tracer tracer) {
  /** Creates an environment without a tracer. */
  public ExecutorEnvironment(
      String nodeAddress,
      long requestTimeoutNanos,
      long maxMessageBytes,
      long maxDrainedStateBytes,
      long maxOutputBytes,
      long randomSeed,
      NodeClock clock,
      ActivationObserver.Factory observers,
      ThreadSupport threads,
      boolean hasWakeUps) {
    this(
        nodeAddress,
        requestTimeoutNanos,
        maxMessageBytes,
        maxDrainedStateBytes,
        maxOutputBytes,
        randomSeed,
        clock,
        observers,
        threads,
        hasWakeUps,
        null);
  }
}
