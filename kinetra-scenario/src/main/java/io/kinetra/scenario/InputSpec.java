package io.kinetra.scenario;

/**
 * The clients of a workload that send numbered inputs, through one node after another.
 *
 * @param rate inputs per second of each client
 * @param failureShare the share of inputs whose handler throws
 * @param isReplicated whether replicated actors get inputs too, beside plain and durable ones
 * @param subscriberCount the further clients that subscribe to topics, and append at {@code rate}
 */
public record InputSpec(
    int clientCount, double rate, double failureShare, boolean isReplicated, int subscriberCount) {}
