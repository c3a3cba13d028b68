/**
 * Infers the faults that the recordings show, as a scenario that the simulator can rerun.
 *
 * <p>A {@code recover} repeats for 10 s or until the next outage. {@code cluster.seeds} leaves out
 * a node that was down during a {@code cluster init} and was no seed of its founder. The data ring
 * still dates the restarts that a wrapped control ring has lost.
 */
package io.kinetra.replay.infer;
