/**
 * The caller's side of a message: choosing the node, keeping the order while a route changes, and
 * ending every request by its deadline.
 *
 * <p>A message goes to a cached host or else to its shard's primary. A node that cannot handle it
 * returns it whole (a bounce), and keeps bouncing that name until the caller flushes. The caller
 * holds later messages until the flush is answered, then sends all of them in order on the new
 * route. So the messages for one name are in flight to one node at a time. Where the caller stops
 * waiting for an unresponsive node, a late bounce from that node is refused and never sent again.
 * It waits longer if that could cost a one-way message.
 */
package io.kinetra.core.data.routing;
