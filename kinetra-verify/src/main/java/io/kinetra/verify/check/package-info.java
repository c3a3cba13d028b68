/**
 * The streaming invariant checkers of both transports. {@link
 * io.kinetra.verify.check.HistoryChecker} passes each batch of events through four stages: by node,
 * for the whole cluster, by name and by sender. All but the second run in parallel.
 * docs/guarantees.md states when each promise applies.
 */
package io.kinetra.verify.check;
