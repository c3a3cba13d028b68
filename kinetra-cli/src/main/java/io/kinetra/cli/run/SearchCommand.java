package io.kinetra.cli.run;

import io.kinetra.cli.support.ExitStatus;
import io.kinetra.config.BadInputException;
import io.kinetra.sim.search.Search;
import io.kinetra.sim.search.SearchSummary;
import io.kinetra.sim.search.Trial;
import io.kinetra.verify.report.Verdict;
import io.kinetra.verify.report.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code kinetra search}. */
@Command(
    name = "search",
    description = "Run a scenario under many seeds, each with generated faults added.")
public final class SearchCommand implements Callable<Integer> {
  private static final long MAX_SEED = 999_999_999_999_999_999L;
  private static final long PROGRESS_INTERVAL_NANOS = 10_000_000_000L;

  @Spec CommandSpec spec;
  @Mixin ScenarioOptions options = new ScenarioOptions();
  @Mixin SearchSpaceOptions spaceOptions = new SearchSpaceOptions();

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      required = true,
      description = "The seeds; both bounds are included.")
  String seeds = "";

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description =
          "Write each failed schedule to DIR/seed-N.yaml, and each inconclusive one to DIR/inconclusive-N.yaml.")
  @Nullable Path outputDirectory;

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Start no further seed after N have failed (default: 100).")
  long maxFailureCount = 100;

  @Option(names = "--json", description = "Print the summary as one JSON object.")
  boolean isJson;

  private long lastProgressNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException, InterruptedException {
    IntegerRange range = IntegerRange.parse("--seeds", seeds, 0, MAX_SEED);
    long seedCount = range.last() - range.first() + 1;
    if (maxFailureCount < 1) {
      throw new BadInputException(
          "--max-failures: value '" + maxFailureCount + "' must be at least 1");
    }
    Search search =
        new Search(
            spaceOptions.createSpace(options.readScenario()),
            options.createApplicationFactory(),
            options.getThreadCount((int) Math.min(Integer.MAX_VALUE, seedCount)),
            maxFailureCount);
    if (outputDirectory != null) {
      ScenarioOptions.createOutputDirectory(outputDirectory);
    }
    SearchSummary summary =
        search.exploreSeeds(
            range.first(),
            range.last(),
            (trial, progress) -> {
              reportFailure(trial);
              reportProgress(progress, seedCount);
            });
    spec.commandLine().getOut().println(isJson ? summary.toJson() : summary.toText());
    if (summary.getFailureCount() == 0) {
      return ExitStatus.of(summary.getVerdict());
    }
    spec.commandLine()
        .getErr()
        .println(
            "To reduce a failure, run shrink with the same scenario, --set, --app, --nodes and --own-faults, and --seed "
                + summary.getFailures().firstKey());
    return ExitStatus.VIOLATION;
  }

  private void reportFailure(Trial trial) {
    Violation violation = trial.violation();
    if (violation == null) {
      if (trial.getVerdict() == Verdict.INCONCLUSIVE) {
        writeSchedule("inconclusive-", trial);
      }
      return;
    }
    long seed = trial.scenario().seed();
    spec.commandLine()
        .getErr()
        .println(
            "seed "
                + seed
                + " ("
                + trial.scenario().cluster().nodeCount()
                + " nodes) failed: "
                + violation.invariant()
                + ": "
                + violation.message());
    writeSchedule("seed-", trial);
  }

  private void writeSchedule(String prefix, Trial trial) {
    if (outputDirectory != null) {
      try {
        Files.writeString(
            outputDirectory.resolve(prefix + trial.scenario().seed() + ".yaml"),
            trial.toScenarioFile());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void reportProgress(SearchSummary summary, long seedCount) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = System.nanoTime();
      Long oldestSeed = summary.findOldestRunningSeed();
      spec.commandLine()
          .getErr()
          .println(
              summary.getSeedCount()
                  + " of "
                  + seedCount
                  + " seeds done, "
                  + summary.getFailureCount()
                  + " failed"
                  + (oldestSeed == null ? "" : ", oldest running seed " + oldestSeed));
    }
  }
}
