/**
 * A deterministic discrete-event engine that knows nothing of the protocol. State is divided into
 * partitions, which affect each other only through events that lie at least one lookahead in the
 * future. Each partition therefore handles the same events in the same order on any thread count.
 */
package io.kinetra.sim.engine;
