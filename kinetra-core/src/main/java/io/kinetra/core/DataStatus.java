package io.kinetra.core;

import io.kinetra.core.data.hosting.ExecutorStatus;
import io.kinetra.core.data.link.LinkCounters;
import io.kinetra.core.data.replica.CopyStatus;
import io.kinetra.core.data.routing.DeadLetterCount;
import io.kinetra.core.data.routing.RoutingStatus;
import java.util.List;

/**
 * The counters of a data loop.
 *
 * @param actorCount the names hosted here, including suspended and stopping actors
 * @param handledCount the invocations of message handlers since the process started
 * @param directoryEntryCount the names in the shards of which this node is the primary
 * @param copies one row for each ack level; none on a node without a replicated kind
 */
public record DataStatus(
    int actorCount,
    long handledCount,
    int directoryEntryCount,
    int pendingEffectCount,
    RoutingStatus routing,
    List<DeadLetterCount> deadLetters,
    LinkCounters links,
    ExecutorStatus executors,
    List<CopyStatus> copies) {}
