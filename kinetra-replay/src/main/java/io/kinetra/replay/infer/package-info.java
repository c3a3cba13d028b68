/** Infers the faults that the recordings show, as a scenario that the simulator can rerun. */
package io.kinetra.replay.infer;
