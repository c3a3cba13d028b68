package io.kinetra.cli.run;

import io.kinetra.config.BadInputException;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.search.SearchSpace;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that, with the scenario and a seed, determine a schedule. */
final class SearchSpaceOptions {
  @Option(
      names = "--nodes",
      paramLabel = "A..B",
      description = "Let each seed choose the cluster's size in this range, and its machines.")
  @Nullable String nodeCounts;

  @Option(
      names = "--own-faults",
      description = "Generate nothing: run the scenario as it is, with its own faults only.")
  boolean isOwnFaultsOnly;

  SearchSpace createSpace(Scenario base) {
    if (nodeCounts == null) {
      return new SearchSpace(base, null, !isOwnFaultsOnly);
    }
    if (isOwnFaultsOnly || !base.faults().isEmpty()) {
      throw new BadInputException(
          "--nodes needs a scenario without faults, and excludes --own-faults; use --set cluster.nodes=N for one size");
    }
    IntegerRange range =
        IntegerRange.parse("--nodes", nodeCounts, 1, ScenarioReader.MAX_NODE_COUNT);
    return new SearchSpace(
        base, new SearchSpace.NodeCountRange((int) range.first(), (int) range.last()), true);
  }
}
