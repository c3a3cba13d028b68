package io.kinetra.cli.run;

import io.kinetra.api.Application;
import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.search.SearchSpace;
import io.kinetra.sim.search.SeedExplorer;
import io.kinetra.sim.search.Shrinker;
import io.kinetra.sim.search.Trial;
import io.kinetra.verify.report.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra shrink}. */
@Command(
    name = "shrink",
    description = {
      "Reduce a failure to a minimal scenario, and print that.",
      "It reduces the scenario itself if that fails under the seed, and otherwise the schedule that search generates from it. The status is 1 if there is a failure, and 0 if there is none."
    })
public final class ShrinkCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ScenarioOptions options = new ScenarioOptions();
  @Mixin SearchSpaceOptions spaceOptions = new SearchSpaceOptions();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The failing seed (default: the scenario's).")
  @Nullable Long seed;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also write each smaller failure to this file as it is found.")
  @Nullable Path outputFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario base = options.readScenario();
    SearchSpace space = spaceOptions.createSpace(base);
    Supplier<List<Application>> applications = options.createApplicationFactory();
    Shrinker shrinker =
        new Shrinker(applications, options.getThreadCount(Integer.MAX_VALUE), this::recordFailure);
    if (outputFile != null && Files.isDirectory(outputFile)) {
      throw new BadInputException("--output: " + outputFile + " is a directory; name a file");
    }
    Trial failure = findFailure(space, seed == null ? base.seed() : seed, applications);
    if (failure.violation() == null) {
      spec.commandLine()
          .getErr()
          .println(
              "seed "
                  + failure.scenario().seed()
                  + " violates no invariant, so there is nothing to reduce"
                  + (failure.getVerdict() == Verdict.INCONCLUSIVE
                      ? "; its run is inconclusive"
                      : ""));
      return ExitStatus.SUCCESS;
    }
    recordFailure(failure);
    spec.commandLine().getOut().print(shrinker.shrink(failure).toScenarioFile());
    return ExitStatus.VIOLATION;
  }

  private static Trial findFailure(
      SearchSpace space, long seed, Supplier<List<Application>> applications) {
    if (space.nodeCounts() == null) {
      Trial plain = Trial.run(space.base().withSeed(seed), applications.get());
      if (plain.violation() != null || !space.isGenerating()) {
        return plain;
      }
    }
    List<Trial> trials = SeedExplorer.exploreSeed(space, seed, applications);
    return trials.get(trials.size() - 1);
  }

  private void recordFailure(Trial trial) {
    Scenario scenario = trial.scenario();
    spec.commandLine()
        .getErr()
        .println(
            "fails with nodes="
                + scenario.cluster().nodeCount()
                + " faults="
                + scenario.faults().size()
                + " actors="
                + scenario.workload().actorCount()
                + " duration="
                + TimeUnit.NANOSECONDS.toSeconds(scenario.durationNanos())
                + "s");
    if (outputFile != null) {
      try {
        Files.writeString(outputFile, trial.toScenarioFile());
      } catch (IOException e) {
        throw new BadInputException("--output: cannot write " + outputFile + ": " + e, e);
      }
    }
  }
}
