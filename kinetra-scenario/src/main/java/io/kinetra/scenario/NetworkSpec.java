package io.kinetra.scenario;

import java.util.List;

/**
 * The network without faults.
 *
 * @param latencyNanos the least one-way delay
 * @param jitterNanos the upper bound of a uniform extra delay
 * @param bitsPerSecond the bandwidth of each machine
 * @param queueBytes the capacity of each machine's queue
 * @param datagramRate the datagrams per second that each machine sends, and receives, at most; 0
 *     for no limit
 * @param explicitKeys the keys under {@code network} that the scenario sets
 */
public record NetworkSpec(
    long latencyNanos,
    long jitterNanos,
    double lossRate,
    long bitsPerSecond,
    long queueBytes,
    int mtuBytes,
    int datagramRate,
    List<String> explicitKeys) {
  public static final NetworkSpec DEFAULT =
      new NetworkSpec(500_000, 200_000, 0, 1_000_000_000, 512 << 10, 1_500, 0, List.of());
}
