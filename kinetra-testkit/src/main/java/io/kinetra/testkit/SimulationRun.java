package io.kinetra.testkit;

import io.kinetra.api.Application;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.sim.search.ScheduleGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed of a {@link SimulationTest}. When the test ends, each cluster that was built here is
 * closed, and the test fails if an invariant was violated, application code threw an exception, or
 * the report is inconclusive.
 */
public final class SimulationRun {
  private static final long TEST_STREAM_LABEL = 0x74657374L;

  private final long seed;
  private final Path outputDirectory;
  private final boolean isCompared;
  private final SeededRandom random;
  private final List<ClusterRun> clusterRuns = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private boolean areApplicationFailuresAllowed;
  private boolean hasPassed;

  SimulationRun(long seed, Path outputDirectory, boolean isCompared) {
    this.seed = seed;
    this.outputDirectory = outputDirectory;
    this.isCompared = isCompared;
    random = new SeededRandom(SeededRandom.deriveSeed(seed, TEST_STREAM_LABEL));
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the generator for the test's own choices, such as the node to crash. */
  public RandomGenerator getRandom() {
    return random;
  }

  /**
   * Starts a converged cluster with the default configuration. A later application, such as a
   * {@link FakeEffect}, replaces the effect handlers of an earlier one.
   */
  public SimulatedCluster startCluster(int nodeCount, Application... applications) {
    ClusterBuilder builder = buildCluster(nodeCount);
    Stream.of(applications).forEach(builder::addApplication);
    return builder.start();
  }

  /** Like {@link #startCluster(int, Application...)}, with each node's version first. */
  public SimulatedCluster startCluster(
      int nodeCount, Deployment deployment, Application... applications) {
    ClusterBuilder builder = buildCluster(nodeCount).addNodeApplication(deployment::getVersion);
    Stream.of(applications).forEach(builder::addApplication);
    return builder.start();
  }

  /** Returns a builder for one cluster with this run's seed. */
  public ClusterBuilder buildCluster(int nodeCount) {
    int index = clusterRuns.size();
    ClusterRun clusterRun = new ClusterRun(outputDirectory.resolve("cluster-" + index), isCompared);
    clusterRuns.add(clusterRun);
    return SimulatedCluster.builder(
            index == 0 ? seed : SeededRandom.deriveSeed(seed, index), nodeCount)
        .setOutputDirectory(clusterRun.getDirectory())
        .setListener(clusterRun);
  }

  /**
   * Runs {@code cluster} for {@code duration} under the given faults. At the end it stops those
   * that are still active and restarts the nodes that they stopped.
   *
   * @param faults a YAML list in the format of a scenario's {@code faults}, with times from now
   */
  public void runWithFaults(SimulatedCluster cluster, Duration duration, String faults) {
    ClusterSpec size = cluster.getSetup().cluster();
    String text =
        "faults:\n"
            + faults.stripIndent().strip()
            + "\nduration: "
            + duration.toNanos()
            + "ns\ncluster: {nodes: "
            + size.nodeCount()
            + ", machines: "
            + size.machineCount()
            + "}";
    FaultPlayer.playFaults(
        cluster,
        ScenarioReader.readText(text).withSeed(random.nextLong()),
        /* endsRollbacks= */ false);
  }

  /**
   * Like {@link #runWithFaults}, with 2 to 12 faults of any type that the seed chooses, as {@code
   * kinetra search} does. It then runs until their drains have ended. Such faults may cause an
   * outage, so it implies {@link #allowOutage}.
   *
   * @return the faults, with times from the start of this call
   */
  public List<Fault> runWithRandomFaults(SimulatedCluster cluster, Duration duration) {
    allowOutage(cluster);
    Scenario setup =
        cluster.getSetup().withSeed(random.nextLong()).withDuration(duration.toNanos());
    List<Fault> faults = ScheduleGenerator.generateFaults(setup);
    notes.add(
        "Random faults from time_ns="
            + cluster.getNowNanos()
            + ":\n"
            + ScenarioWriter.write(setup.withFaults(faults)));
    List<SimulatedProcess> leavers =
        FaultPlayer.playFaults(cluster, setup.withFaults(faults), /* endsRollbacks= */ true);
    // A draining cluster looks converged, and the test cannot know that a node is about to stop.
    cluster.runUntil(
        "the end of all drains",
        Duration.ofMinutes(2),
        () ->
            leavers.stream()
                .filter(cluster.getProcesses()::contains)
                .allMatch(leaver -> leaver.getNode().getDrainFailure() != null));
    return faults;
  }

  /** Lets the test pass although actors throw; {@code cluster.getEvents()} lists the exceptions. */
  public void allowApplicationFailures() {
    areApplicationFailuresAllowed = true;
  }

  /**
   * Lets the test pass although the report of {@code cluster} is inconclusive, because it lacks a
   * quorum at its end or for most of its time.
   */
  public void allowOutage(SimulatedCluster cluster) {
    clusterRuns.stream().filter(run -> run.hasCluster(cluster)).forEach(ClusterRun::allowOutage);
  }

  List<ClusterRun> getClusterRuns() {
    return clusterRuns;
  }

  /** Returns what a failure report should add, such as the generated faults. */
  List<String> getNotes() {
    return notes;
  }

  boolean hasPassed() {
    return hasPassed;
  }

  /** Ends every cluster; returns the first problem, or null. */
  @Nullable String finish(boolean hasTestPassed) {
    String firstProblem = null;
    for (ClusterRun clusterRun : clusterRuns) {
      String problem = clusterRun.finish(areApplicationFailuresAllowed);
      firstProblem = firstProblem == null ? problem : firstProblem;
    }
    hasPassed = hasTestPassed && firstProblem == null;
    return firstProblem;
  }

  void deleteTraces() throws IOException {
    if (Files.isDirectory(outputDirectory)) {
      try (Stream<Path> paths = Files.walk(outputDirectory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
