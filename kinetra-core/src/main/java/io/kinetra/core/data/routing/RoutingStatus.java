package io.kinetra.core.data.routing;

/** The counters of one node as a caller; all but the first are totals since the process started. */
public record RoutingStatus(
    int pendingRequestCount, long refusedCount, long unknownCount, long bounceCount) {}
