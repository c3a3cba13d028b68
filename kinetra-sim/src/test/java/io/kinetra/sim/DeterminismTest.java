package io.kinetra.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P1: the trace depends on the scenario and the seed, and on nothing else. */
class DeterminismTest {
  private static final Scenario SCENARIO =
      ScenarioReader.readText(
          """
      duration: 40s
      cluster: {nodes: 12, machines: 4}
      network: {loss: 0.005}
      workload: {actors: 600, lifetime: 20s, rate: 20, lookup_rate: 2, zipf: 0.9, fan_out: 1}
      faults:
        - {at: 0s, for: 20s, type: loss, rate: 0.03, burst: 2}
        - {at: 0s, for: 20s, type: duplicate, rate: 0.05}
        - {at: 0s, for: 20s, type: corrupt, rate: 0.01}
        - {at: 1s, for: 5s, type: delay, from: [1], latency: 20ms, jitter: 30ms}
        - {at: 1s, for: 5s, type: bandwidth, rate: 5Mbit}
        - {at: 1s, for: 9s, type: slow, nodes: [2], factor: 20}
        - {at: 1s, for: 9s, type: clock, nodes: [3], drift_ppm: 200}
        - {at: 2s, for: 9s, every: 3s, type: pause, nodes: {random: 1}, length: 1s}
        - {at: 3s, type: crash, nodes: [4], restart_after: 300ms, disk: stale}
        - {at: 5s, type: leave, nodes: [5], restart_after: 3s}
        - {at: 12s, for: 12s, type: partition, groups: [["0-8"], ["9-11"]]}
      """);

  private static final Report EXPECTED = ScenarioRunner.run(SCENARIO, SimulationOptions.DEFAULT);

  /** Prints the digest, for the tests that compare JVMs. */
  public static void main(String[] arguments) {
    System.out.print(EXPECTED.traceDigest());
  }

  @Test
  void scenarioServesRequestsWithoutViolations() {
    assertThat(EXPECTED.violations()).isEmpty();
    assertThat(EXPECTED.messageCount()).isGreaterThan(5_000);
  }

  @ParameterizedTest(name = "threadCount={0}")
  @ValueSource(ints = {1, 2, 4})
  void digestIsTheSameOnEveryThreadCount(int threadCount) {
    Report report =
        ScenarioRunner.run(SCENARIO, SimulationOptions.DEFAULT.withThreadCount(threadCount));

    assertThat(report.traceDigest()).isEqualTo(EXPECTED.traceDigest());
  }

  @Test
  void digestOfALargeClusterIsIndependentOfTheThreadCount() {
    Scenario scenario =
        ScenarioReader.readText(
            """
        duration: 8s
        cluster: {nodes: 200, machines: 8}
        workload: {actors: 4000, lifetime: 20s, rate: 40, lookup_rate: 4, zipf: 0.9}
        faults:
          - {at: 0s, for: 4s, type: corrupt, rate: 0.02}
          - {at: 1s, type: pause, nodes: [7], length: 1s}
          - {at: 1s, type: crash, nodes: {machines: [2]}, restart_after: 1s}
        """);
    Report expected = ScenarioRunner.run(scenario, SimulationOptions.DEFAULT);
    Report actual = ScenarioRunner.run(scenario, SimulationOptions.DEFAULT.withThreadCount(3));

    assertThat(expected.violations()).isEmpty();
    assertThat(expected.messageCount()).isGreaterThan(40_000);
    assertThat(actual.traceDigest()).isEqualTo(expected.traceDigest());
  }

  @Test
  void storedTracesHaveEqualBytes(@TempDir Path first, @TempDir Path second) throws IOException {
    ScenarioRunner.run(SCENARIO, SimulationOptions.DEFAULT.withOutputDirectory(first));
    ScenarioRunner.run(SCENARIO, SimulationOptions.DEFAULT.withOutputDirectory(second));

    try (Stream<Path> files = Files.list(first.resolve("trace"))) {
      assertThat(files.toList())
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(second.resolve(first.relativize(file))).hasSameBinaryContentAs(file));
    }
  }

  @Test
  void anotherSeedGivesAnotherDigest() {
    Report report =
        ScenarioRunner.run(SCENARIO.withSeed(SCENARIO.seed() + 1), SimulationOptions.DEFAULT);

    assertThat(report.traceDigest()).isNotEqualTo(EXPECTED.traceDigest());
  }

  /** Identity hash mode 2 is a constant and mode 3 is a counter. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-XX:hashCode=2 -Duser.language=tr -Duser.country=TR -Dfile.encoding=ISO-8859-9",
        "-XX:hashCode=3 -Duser.language=ar -Duser.country=EG -XX:TieredStopAtLevel=1"
      })
  void digestIsTheSameInAnotherJvm(String options) throws Exception {
    Path javaHome = Path.of(System.getProperty("java.home"));

    assertThat(computeDigestInJvm(javaHome, options)).isEqualTo(EXPECTED.traceDigest());
  }

  @Test
  void digestIsTheSameOnTheOtherInstalledJdks() throws Exception {
    List<Path> javaHomes = findOtherJavaHomes();
    assumeFalse(javaHomes.isEmpty(), "no other JDK 17 or later is installed beside java.home");

    for (Path javaHome : javaHomes) {
      assertThat(computeDigestInJvm(javaHome, "-XX:hashCode=0"))
          .as("digest on %s", javaHome)
          .isEqualTo(EXPECTED.traceDigest());
    }
  }

  private static List<Path> findOtherJavaHomes() throws IOException {
    Path ownHome = Path.of(System.getProperty("java.home")).toRealPath();
    List<Path> homes = new ArrayList<>();
    try (Stream<Path> siblings = Files.list(ownHome.resolve(".."))) {
      for (Path home : siblings.sorted().toList()) {
        Path release = home.resolve("release");
        if (Files.isRegularFile(release)
            && !Files.isSymbolicLink(home)
            && !Files.isSameFile(home, ownHome)
            && Files.readString(release).matches("(?s).*JAVA_VERSION=\"(1[7-9]|[2-9]\\d).*")) {
          homes.add(home);
        }
      }
    }
    return homes;
  }

  private static String computeDigestInJvm(Path javaHome, String options) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                javaHome.resolve("bin/java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of(options.split(" ", -1)));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), DeterminismTest.class.getName()));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try {
      String digest = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as("exit status of %s", command.get(0)).isZero();
      return digest;
    } finally {
      process.destroyForcibly();
    }
  }
}
