/**
 * Tests an application's actors on simulated clusters. Annotate a method with {@link
 * io.kinetra.testkit.SimulationTest} and give it a {@link io.kinetra.testkit.SimulationRun}
 * parameter.
 */
package io.kinetra.testkit;
