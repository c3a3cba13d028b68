package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Application;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests that the fabric's finite resources run out, and how a run reports what goes wrong. */
class ScenarioRunnerTest {
  private static Report run(String scenario) {
    return ScenarioRunner.run(ScenarioReader.readText(scenario), SimulationOptions.DEFAULT);
  }

  /** Runs {@code scenario} and returns the fields of the datagrams dropped for {@code reason}. */
  private static List<Map<String, Object>> listDrops(String scenario, String reason, Path directory)
      throws IOException {
    ScenarioRunner.run(
        ScenarioReader.readText(scenario),
        SimulationOptions.DEFAULT.withOutputDirectory(directory));
    List<Map<String, Object>> drops = new ArrayList<>();
    TraceReader reader = Trace.open(List.of(directory)).read();
    for (TraceEvent event = reader.readNext(); event != null; event = reader.readNext()) {
      if (event.getType() == EventType.DATAGRAM
          && reason.equals(EventFields.describe(event).get("reason"))) {
        drops.add(EventFields.describe(event));
      }
    }
    return drops;
  }

  /** A round trip takes 1.0 to 1.4 ms of virtual time, and a redirect by a backup adds another. */
  @Test
  void requestsTakeOneRoundTripAfterAColdStart() {
    Report report =
        run(
            """
            duration: 1s
            cluster: {nodes: 100, machines: 10}
            workload: {actors: 5000, rate: 100}
            """);

    assertThat(report.latency().p99()).isBetween(1.0, 2.0);
  }

  @Test
  void narrowLinksOverflowBothQueuesButNotWithinAMachine(@TempDir Path directory)
      throws IOException {
    List<Map<String, Object>> drops =
        listDrops(
            """
        duration: 1s
        cluster: {nodes: 8, machines: 4}
        network: {bandwidth: 2Mbit, queue: 4KiB}
        workload: {actors: 100, rate: 200, zipf: 2, payload: 1000B}
        """,
            "queue_full",
            directory);

    assertThat(drops)
        .anyMatch(drop -> drop.get("node").equals(drop.get("from")))
        .anyMatch(drop -> drop.get("node").equals(drop.get("to")))
        .noneMatch(drop -> (int) drop.get("from") / 2 == (int) drop.get("to") / 2);
  }

  @Test
  void datagramsAboveTheMtuAreDropped(@TempDir Path directory) throws IOException {
    List<Map<String, Object>> drops =
        listDrops(
            """
        duration: 1s
        cluster: {nodes: 3}
        network: {mtu: 1000}
        workload: {actors: 10, rate: 10, payload: 1200B}
        """,
            "mtu",
            directory);

    assertThat(drops).isNotEmpty().allMatch(drop -> (int) drop.get("size") > 1_000 - 72);
  }

  @Test
  void receiveBufferOfAnOverloadedNodeOverflows(@TempDir Path directory) throws IOException {
    List<Map<String, Object>> drops =
        listDrops(
            """
        duration: 1s
        cluster: {nodes: 120, machines: 30}
        workload: {actors: 1, rate: 100, payload: 1200B}
        faults: [{at: 500ms, type: slow, nodes: ["0-119"], factor: 100}]
        """,
            "receive_buffer_full",
            directory);

    assertThat(drops).isNotEmpty();
  }

  @Test
  void cpuTimeBoundsTheThroughput() {
    String scenario =
        """
        duration: 200ms
        cluster: {nodes: 3}
        workload: {actors: 100, rate: max}
        """;

    long fastCount = run(scenario).messageCount();
    long slowCount =
        run(scenario + "faults: [{at: 0s, type: slow, nodes: [0, 1, 2], factor: 50}]")
            .messageCount();

    assertThat(slowCount).isPositive().isLessThan(fastCount / 5);
  }

  @Test
  void clusterThatCannotFormIsAViolation() {
    Report report = run("{duration: 1s, cluster: {nodes: 3}, network: {loss: 1}}");

    assertThat(report.violations())
        .anyMatch(violation -> violation.message().contains("did not form"));
  }

  @Test
  void exceptionAtProcessStartIsAViolationWithAStackTrace() {
    Application broken =
        builder -> {
          throw new IllegalStateException("no database");
        };
    List<String> progress = new ArrayList<>();

    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText("{duration: 1s, cluster: {nodes: 2}}"),
            new SimulationOptions(
                2, null, List.of(broken), Collections.synchronizedList(progress)::add));

    assertThat(report.violations())
        .anyMatch(violation -> violation.message().contains("IllegalStateException"));
    assertThat(progress).anyMatch(line -> line.contains("no database"));
  }
}
