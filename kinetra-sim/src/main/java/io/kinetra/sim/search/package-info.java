/** Generates fault schedules from seeds, runs them on all cores, and reduces those that fail. */
package io.kinetra.sim.search;
