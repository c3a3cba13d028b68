package io.kinetra.sim.search;

import io.kinetra.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The schedules that a search can generate. The seed chooses whatever {@code base} leaves open.
 *
 * @param nodeCounts the range of cluster sizes, or null for the cluster of {@code base}
 * @param isGenerating false to run {@code base} as it is under each seed
 */
public record SearchSpace(
    Scenario base, @Nullable NodeCountRange nodeCounts, boolean isGenerating) {
  /** An inclusive range of cluster sizes. */
  public record NodeCountRange(int min, int max) {}
}
