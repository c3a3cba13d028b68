package io.kinetra.scenario;

import java.util.List;

/**
 * The faults of a scenario with every random choice made. It depends only on the scenario, so each
 * transport, process and machine resolves the same one.
 *
 * @param events the steps up to and including the scenario's duration, in time order
 * @param networkFaults the conditions that {@link NetworkConditions} applies, by start time
 */
public record FaultTimeline(
    ClusterSpec cluster, List<TimelineEvent> events, List<NetworkFault> networkFaults) {

  public static FaultTimeline resolve(Scenario scenario) {
    return new TimelineResolver(scenario).resolve();
  }

  /** Returns whether a partition separates two nodes at {@code timeNanos}. */
  public boolean isPartitioned(long timeNanos, int source, int destination) {
    for (NetworkFault fault : networkFaults) {
      if (fault.getFault().effect() instanceof FaultEffect.Partition
          && fault.isActive(timeNanos)
          && fault.appliesTo(source, destination)) {
        return true;
      }
    }
    return false;
  }
}
