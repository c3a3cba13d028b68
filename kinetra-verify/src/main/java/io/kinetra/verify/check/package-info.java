/**
 * The streaming invariant checkers of both transports. {@link
 * io.kinetra.verify.check.HistoryChecker} passes each batch of events through four stages: by node,
 * for the whole cluster, by name and by sender. All but the second run in parallel.
 * docs/guarantees.md states when each promise applies.
 *
 * <p>For the failover figure, a name's gap ends with the last refusal, the start of the last
 * request that timed out, a reply that took over 250 ms, or a start within 500 ms of a failed call.
 * Failures after a further loss count for that one, unless the name was failing up to it. Under
 * {@code available}, only a view of at least half of the running nodes makes an evicted host lost.
 */
package io.kinetra.verify.check;
