package io.kinetra.trace;

import io.kinetra.scenario.Expectation;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.WorkloadSpec;
import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the checkers need to know of a run's scenario.
 *
 * @param hasWorkload whether the session actors run, and report the steps of their state
 * @param expectations the states that the scenario causes on purpose
 * @param rampNanos the first part of the load, which the figures leave out
 * @param tracedShare the share of the workload's names that have an event for each message
 * @param firstLocalNode the first of the nodes that this directory's machine runs
 * @param localNodeCount their number, or 0 if the run has only one directory
 */
public record CheckSettings(
    boolean hasWorkload,
    Set<Expectation> expectations,
    long rampNanos,
    double tracedShare,
    int firstLocalNode,
    int localNodeCount) {
  /** The settings of a run without a scenario. */
  public static final CheckSettings DEFAULT =
      new CheckSettings(false, Collections.emptySet(), 0, 1, 0, 0);

  public CheckSettings {
    expectations = Collections.unmodifiableSet(new TreeSet<>(expectations));
  }

  public static CheckSettings of(Scenario scenario, NameSample sample) {
    WorkloadSpec workload = scenario.workload();
    return new CheckSettings(
        workload.actorCount() > 0,
        scenario.expectations(),
        workload.rampNanos(),
        sample.share(),
        0,
        0);
  }

  public CheckSettings withLocalNodes(int first, int count) {
    return new CheckSettings(hasWorkload, expectations, rampNanos, tracedShare, first, count);
  }
}
