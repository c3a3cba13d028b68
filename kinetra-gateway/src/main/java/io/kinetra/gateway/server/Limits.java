package io.kinetra.gateway.server;

/** The values of a gateway's tuning keys. */
public record Limits(
    int threadCount,
    long batchIntervalNanos,
    int maxRequestSize,
    int maxConnectionCount,
    int maxConnectionsPerPlayer,
    int maxPendingRequestCount,
    int maxWatchCount,
    int playerRequestRate,
    int serviceRequestRate,
    long requestTimeoutNanos,
    long idleTimeoutNanos,
    long authorizationIntervalNanos,
    long presenceIntervalNanos,
    long keyReloadIntervalNanos,
    boolean allowsAnonymousAdmin) {}
