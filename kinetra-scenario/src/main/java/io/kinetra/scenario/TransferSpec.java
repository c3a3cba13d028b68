package io.kinetra.scenario;

/**
 * The wallets of a workload, which pay each other with durable messages.
 *
 * @param rate calls with an idempotency key per second of each node
 * @param failureShare the share of messages whose handler throws at first
 * @param isReplicated whether half of the actors are replicated
 */
public record TransferSpec(
    int walletCount, double rate, double failureShare, boolean isReplicated) {}
