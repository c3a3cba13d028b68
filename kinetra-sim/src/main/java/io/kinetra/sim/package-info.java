/**
 * The simulator's entry points: {@link io.kinetra.sim.ScenarioRunner} runs a scenario from start to
 * report, and {@link io.kinetra.sim.SimulatedCluster} lets a test drive a cluster step by step.
 */
package io.kinetra.sim;
