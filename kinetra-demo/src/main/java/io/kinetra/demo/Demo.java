package io.kinetra.demo;

import io.kinetra.harness.SocketRun;
import io.kinetra.harness.SocketSettings;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the demo's scenario on this machine and shows it as it happens. */
public final class Demo {
  /** The matches; each starts on the node with its index. */
  static final List<String> MATCH_NAMES = List.of("alpha", "bravo", "charlie", "delta", "echo");

  static final Scenario SCENARIO =
      ScenarioReader.readText(
          """
      name: demo
      duration: 31s
      cluster: {nodes: 5, machines: 5}
      workload: {actors: 10000, lifetime: 5m, rate: 2000, lookup_rate: 20, zipf: 0.8, payload: 100B}
      faults:
        - {at: 3s, type: crash, nodes: [3], restart_after: 10s, witnessed: true}
        - {at: 15s, type: pause, nodes: [1], length: 12s}
      """);

  /** Five optimizing compilers would take most of two cores for much of the demo. */
  static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  private Demo() {}

  /**
   * Runs the demo and leaves its trace and recordings in {@code outputDirectory}.
   *
   * @param isTerminal whether {@code out} understands ANSI colours and cursor movement
   */
  public static SocketRun.Result run(Path outputDirectory, PrintWriter out, boolean isTerminal)
      throws IOException, InterruptedException {
    DemoScreen screen = new DemoScreen(out, isTerminal);
    screen.printIntroduction();
    SocketSettings settings =
        SocketSettings.forLocalRun(outputDirectory, JVM_OPTIONS, DemoExtension.class);
    DemoNarrator narrator = new DemoNarrator(screen);
    SocketRun.Result result = new SocketRun(SCENARIO, settings, narrator).execute();
    return new SocketRun.Result(
        result.directories(),
        result.hostCount(),
        Stream.concat(result.failures().stream(), narrator.findFailures().stream()).toList());
  }
}
