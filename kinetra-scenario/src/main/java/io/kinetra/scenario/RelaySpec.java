package io.kinetra.scenario;

/**
 * The relays of a workload: pairs of actors that get only one-way messages. The nodes tell the
 * first actor of a pair, and that tells the second.
 *
 * @param rate messages per second that each node sends
 * @param stopShare the share of messages after which their actor stops
 * @param idleTimeoutNanos 0 for plain actors; otherwise they are durable, and passivate after it
 * @param isParallel whether the kind has parallel execution, and half of its actors are slow
 */
public record RelaySpec(
    int pairCount, double rate, double stopShare, long idleTimeoutNanos, boolean isParallel) {
  public boolean isDurable() {
    return idleTimeoutNanos > 0;
  }
}
