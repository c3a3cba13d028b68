package io.kinetra.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.harness.child.DatagramDetail;
import io.kinetra.harness.hosts.HostList;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SocketRunTest {
  private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  @TempDir Path directory;

  private SocketSettings createSettings() {
    return SocketSettings.forLocalRun(directory, JVM_OPTIONS, null);
  }

  private static List<ProcessHandle> listNodeProcesses() {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .toList();
  }

  @Test
  void keepsEveryPromiseThroughProcessAndNetworkFaults() throws Exception {
    Scenario scenario =
        ScenarioReader.readText(
            """
        duration: 9s
        cluster: {nodes: 4, machines: 4}
        workload: {actors: 200, rate: 100, lookup_rate: 10, relay: {pairs: 10, rate: 50, stop_share: 0.1}}
        faults:
          - {at: 0s, for: 4s, type: loss, rate: 0.03}
          - {at: 0s, for: 4s, type: corrupt, rate: 0.01}
          - {at: 0s, for: 4s, type: duplicate, rate: 0.05}
          - {at: 0s, for: 4s, type: slow, nodes: [0], factor: 2}
          - {at: 0s, for: 4s, type: clock, nodes: [1], drift_ppm: 200}
          - {at: 0.5s, type: leave, nodes: [3], restart_after: 1s}
          - {at: 2s, type: pause, nodes: [1], length: 1s}
          - {at: 4s, type: crash, nodes: [2], restart_after: 200ms, disk: stale}
        """);
    List<String> events = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onProgress(String message) {}

          @Override
          public void onProcess(long scenarioNanos, int node, ProcessEvent event) {
            events.add(event + " " + node);
          }
        };

    SocketRun.Result result = new SocketRun(scenario, createSettings(), listener).execute();

    Report report = RunChecker.check(result.directories());
    assertThat(result.failures()).isEmpty();
    assertThat(report.violations()).isEmpty();
    assertThat(report.requests().ok()).isGreaterThan(1_000);
    assertThat(report.oneWayMessages().handled()).isGreaterThan(1_000);
    assertThat(report.cpuSeconds()).isPositive();
    List<String> profile = Files.readAllLines(directory.resolve(MachineProfile.FILE_NAME));
    for (String column : List.of("handled", "user_ms", "data_run_ms", "control_run_ms")) {
      int index = List.of(profile.get(0).split(",")).indexOf(column);
      assertThat(profile.stream().skip(1).map(row -> Long.valueOf(row.split(",", -1)[index])))
          .as(column)
          .anyMatch(value -> value > 0);
    }
    assertThat(events)
        .containsExactlyInAnyOrder(
            "STOP 3", "START 3", "PAUSE 1", "RESUME 1", "CRASH 2", "START 2");
    assertThat(listNodeProcesses()).isEmpty();
  }

  @Test
  void reportsAProcessThatDiesWithoutAFault() throws Exception {
    Scenario scenario = ScenarioReader.readText("{duration: 100ms, cluster: {nodes: 1}}");
    RunListener killer =
        message -> {
          if (message.startsWith("scenario time 0")) {
            listNodeProcesses().forEach(ProcessHandle::destroyForcibly);
          }
        };

    SocketRun.Result result = new SocketRun(scenario, createSettings(), killer).execute();

    assertThat(result.failures())
        .singleElement()
        .asString()
        .startsWith("node 0 exited with status 137");
  }

  @Test
  void refusesFaultsThatItCouldOnlySkip() {
    Scenario bandwidth =
        ScenarioReader.readText(
            "{duration: 1s, cluster: {nodes: 2, machines: 2}, faults: [{at: 0s, type: bandwidth, rate: 1Mbit}]}");
    SocketSettings twoHosts =
        new SocketSettings(
            directory,
            null,
            HostList.resolve(List.of("127.0.0.1", "127.0.0.1"), 0, 7400),
            directory.resolve("key"),
            null,
            SocketSettings.NO_GATHERING,
            Duration.ofSeconds(1),
            DatagramDetail.NONE,
            List.of(),
            List.of(),
            null);
    Scenario leave =
        ScenarioReader.readText(
            "{duration: 1s, cluster: {nodes: 2}, faults: [{at: 0s, type: leave, nodes: [1], external: true}]}");

    assertThatThrownBy(() -> new SocketRun(bandwidth, twoHosts, message -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("bandwidth");
    assertThatThrownBy(() -> new SocketRun(leave, createSettings(), message -> {}))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("faults[0]");
  }

  @Test
  void leavesForeignFilesInTheOutputDirectoryAlone() throws IOException {
    Path foreign =
        Files.writeString(
            Files.createDirectories(directory.resolve("logs")).resolve("notes.txt"), "keep");
    SocketRun run =
        new SocketRun(
            ScenarioReader.readText("{duration: 1s, cluster: {nodes: 1}}"),
            createSettings(),
            message -> {});

    assertThatThrownBy(run::execute).isInstanceOf(BadInputException.class);
    assertThat(foreign).hasContent("keep");
  }
}
