/**
 * The data loop's side of the actors on this node: it admits messages to mailboxes, schedules turns
 * on executors, and releases their outputs. It runs no application code itself.
 *
 * <p>A serial actor's {@code tell} is queued at once, because it returns the router's decision, but
 * is neither sent nor handled before the lease check. An error that interrupts the loop's own code
 * inside it quarantines the name and ends the node.
 *
 * <p>An idle actor has no mailbox. It gets one when it is not fast, starts, is suspended or holds
 * its messages, and when the shared batch is full or has used its quantum. Its inputs then move
 * there in their order.
 *
 * <p>A mailbox whose actor holds its messages admits requests for the whole {@code
 * actor.max_mailbox_delay}. Until one-way messages are dropped, a request may wait behind them for
 * as much of its timeout as the measured round trip leaves, and at least three quarters, if they
 * are seven eighths of the mailbox. A request is refused while its reply would wait in its link for
 * over a quarter of its timeout.
 *
 * <p>A turn of over half of {@code actor.request_timeout} adds to the debt of {@code
 * BlockingTurns}. While the debt exceeds that timeout, the names that caused it get no turn. If new
 * names raise it by another {@code actor.handler_timeout}, turns count against the loop's progress
 * again, and the node is evicted. Round trips that a blocking turn has lengthened do not lower the
 * network's admit share.
 */
package io.kinetra.core.data.hosting;
