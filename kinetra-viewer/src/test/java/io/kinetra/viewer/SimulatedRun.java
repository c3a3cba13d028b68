package io.kinetra.viewer;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.history.TraceIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Produces a stored run for tests. */
public final class SimulatedRun {
  private SimulatedRun() {}

  /** Runs five nodes for 40 s with {@code extraYaml}, and opens the index that the run wrote. */
  public static TraceIndex run(Path directory, String extraYaml) throws IOException {
    String yaml =
        "duration: 40s\ncluster: {nodes: 5}\nworkload: {actors: 20, rate: 20, zipf: 0}\n"
            + extraYaml;
    ScenarioRunner.run(
        ScenarioReader.readText(yaml), new SimulationOptions(1, directory, List.of(), line -> {}));
    return RunChecker.openIndex(
        List.of(directory),
        () -> {
          throw new AssertionError("the run must write its own index");
        });
  }
}
