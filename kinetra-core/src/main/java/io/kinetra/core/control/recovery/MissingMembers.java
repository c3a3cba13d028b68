package io.kinetra.core.control.recovery;

import io.kinetra.core.model.NodeAddress;
import java.util.List;

/**
 * The nodes that an operator must declare dead, so that the cluster continues without them.
 *
 * @param coordinator the process whose list is exact, or {@code NONE} if that is this one. Another
 *     process's list may also have nodes that answer the coordinator
 * @param addresses their last known addresses
 */
public record MissingMembers(NodeAddress coordinator, List<NodeAddress> addresses) {}
