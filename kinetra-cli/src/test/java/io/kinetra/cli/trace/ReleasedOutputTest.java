package io.kinetra.cli.trace;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.cli.trace.Commands.Result;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.viewer.server.ViewerServer;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the output of a simulated run and of a socket run that release 0.1.0 wrote, with wire
 * version 1. The archives are never regenerated, and the expected values are that release's.
 */
class ReleasedOutputTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Path RECORDINGS = Path.of("../kinetra-replay/src/test/resources/format-2");

  /** The exported fields that the release did not have. */
  private static final Pattern NEW_FIELDS = Pattern.compile(",\"wall_time\":\"[^\"]*\"");

  @TempDir Path directory;

  private Path extractRun(String name) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(
            Files.newInputStream(Path.of("src/test/resources/stored", name + ".zip")))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else {
          Files.copy(zip, directory.resolve(entry.getName()));
        }
      }
    }
    return directory;
  }

  @ParameterizedTest
  @CsvSource({
    "simulated, d4405d9931a4b91a8b9c17c93d9a91c2808a5e75c4bc62c4aba6522f95734c2c",
    "sockets, 249f22e5db1edbe73437e674dae2496942b823c70ef52eb455aef3cc13891407"
  })
  void exportsWhatTheReleaseExported(String name, String expectedSha256) throws Exception {
    String lines =
        NEW_FIELDS.matcher(execute("trace", "export", extractRun(name)).out()).replaceAll("");

    assertThat(MessageDigest.getInstance("SHA-256").digest(lines.getBytes(StandardCharsets.UTF_8)))
        .isEqualTo(HexFormat.of().parseHex(expectedSha256));
  }

  @ParameterizedTest
  @CsvSource({
    "simulated, 634eeae541260f9bdc7245b02ae604c24ab09128545fcb852f8287b0ba274ce0, 293, 0, 3",
    "sockets, ff9d9909913ee00843f82fa0526b775ac3f7e229c099828b3d95f5d8e01e6908, 595, 16, 4"
  })
  void reportsWhatTheReleaseReported(
      String name, String digest, int replyCount, int overlapCount, int evictionCount)
      throws IOException {
    JsonNode report = MAPPER.readTree(execute("check", extractRun(name), "--json").out());

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("trace_digest").asText()).isEqualTo(digest);
    assertThat(report.at("/requests/ok").asInt()).isEqualTo(replyCount);
    assertThat(report.get("overlap_count").asInt()).isEqualTo(overlapCount);
    assertThat(report.at("/membership/eviction_count").asInt()).isEqualTo(evictionCount);
  }

  @ParameterizedTest
  @CsvSource({"simulated, run.yaml", "sockets, scenario.yaml"})
  void explainsAndServesTheRunAndReadsItsScenario(String name, String scenarioName)
      throws IOException {
    Path run = extractRun(name);

    assertExplainedAndServed(run);
    assertThat(
            ScenarioReader.readFile(run.resolve(scenarioName), List.of(), NodeConfig.ALL_KEYS)
                .faults())
        .hasSize(4);
  }

  @Test
  void replaysRecordingsIntoFilesThatOnlyTheirOwnerReads() throws IOException {
    Result replay =
        execute(
            "replay",
            RECORDINGS,
            "--output",
            directory,
            "--to-scenario",
            directory.resolve("incident.yaml"));

    assertThat(replay.out()).contains("16 overlaps", "not re-executed");
    assertExplainedAndServed(directory);
    for (Path file : FileTrees.listFiles(directory)) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .as("%s", file)
          .isEqualTo("rw-------");
    }
  }

  private static void assertExplainedAndServed(Path run) throws IOException {
    assertThat(execute("trace", "explain", run, "--node", 3).out())
        .contains("a partition between nodes 0-2 and nodes 3-4", "ping", "marks node 3");
    try (ViewerServer server = new ViewerServer(RunChecker.openIndex(List.of(run), () -> {}), 0)) {
      URI page =
          server.getUri().resolve("api/events?list=messages&nodes=0,1&time=20000000000&ordinal=0");
      assertThat(MAPPER.readTree(page.toURL()).findValuesAsText("text"))
          .anyMatch(text -> text.endsWith("sent: ping"))
          .noneMatch(text -> text.contains("malformed"));
    }
  }
}
