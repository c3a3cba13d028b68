package io.kinetra.cli.trace;

import static io.kinetra.cli.trace.Commands.execute;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kinetra.api.Outcome;
import io.kinetra.cli.trace.Commands.Result;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.storage.DataDirectory;
import io.kinetra.node.storage.FileTrees;
import io.kinetra.replay.actor.ActorReplay;
import io.kinetra.replay.actor.ActorReport;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.store.JdbcCheckpointStore;
import io.kinetra.trace.Period;
import io.kinetra.verify.check.RunChecker;
import io.kinetra.verify.report.Verdict;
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
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the output of simulated runs and socket runs that release 0.1.0 (wire version 1), build
 * 5c0f94f (2), release 0.2.0 (4) and release 0.3.0 wrote, the middle two with {@link
 * ShopApplication}. The archives are never regenerated, and the expected values are those builds'
 * own.
 */
class ReleasedOutputTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Path RECORDINGS = Path.of("../kinetra-replay/src/test/resources/format-2");

  /** The exported fields that the release did not have. */
  private static final Pattern NEW_FIELDS =
      Pattern.compile(
          ",\"wall_time\":\"[^\"]*\"|,\"(min_)?discard_view_number\":0"
              + "|,\"zone\":\"\"|,\"zone_change\":null|,\"(zone_changes|(resumed|commanded)_slots)\":\\[]"
              + "|,\"pair_change\":null|,\"pair_changes\":\\[]"
              + "|,\"(cannot_vote|is_non_voter)\":false"
              + "|,\"pause_setting\":\\{[^}]*}|,\"max_pause_nanos\":0"
              + "|,\"evidence\":\\{\"data_reach\":\"unknown\",\"reached_slot\":-1,\"is_full\":false"
              + ",\"has_slow_path\":false}"
              + "|,\"(full_slots|ended_slots|survivors)\":\\[]"
              + "|,\"weakened_view_number\":0|,\"may_have_copies\":false"
              + "|,\"core\":\\{\"index\":0,\"count\":1}"
              + "|,\"store_epoch\":\\{[^}]*\"number\":0,[^}]*}");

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
    "sockets, 249f22e5db1edbe73437e674dae2496942b823c70ef52eb455aef3cc13891407",
    "wire-2-simulated, 964064ff6421d365f70a18ef82aa6986b41a28f09eac9989112bf5fce5a87ba8",
    "wire-2-sockets, 2d54c9d3633f98aae5a920d3d7aeab741eb297b69bfebebcd16c16a08a6b2107",
    "wire-4-simulated, d1e57b5ce6e46c7ba9d8fab18dae03a2e0785fcb4a2370c0c57b727690bab2b0",
    "wire-4-sockets, f992dbb52f2af3fae4a383ba01774a188b4651cb4fccf3dcb114072cddc7d398",
    "release-0.3.0-simulated, 78cc55807b0499f2cbb4199d77ad13a57992e008e2fcf8443797ff8290542d03",
    "release-0.3.0-sockets, f8a5aad9a843fecab1fb256dfa1e25f1ba8a3af49c902b4fadf5570b220283ad",
    "release-0.3.0-replay, dce7050a47e917c595d558c1c27c87712b61e667d7ea159a12f233fe5a4cd78e"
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
    "sockets, ff9d9909913ee00843f82fa0526b775ac3f7e229c099828b3d95f5d8e01e6908, 595, 16, 4",
    "wire-2-simulated, 32e15469fbd4c94982aa47c440a00995c2bf6082ba1434bf152435b9bff32340, 223, 0, 2",
    "wire-2-sockets, ae4f584f27d694b36af528a9bf39a512cbee11af9fefa90b3442c278aba5745f, 515, 0, 4",
    "wire-4-simulated, 7289cc6614405c282ee7ab41515bc45657ff4f53c4cdbb5dd6698121847f1a31, 225, 0, 2",
    "wire-4-sockets, c5411e592c13a32bc7b09f232f8e297b962621b4271f0930fd14411094890f3f, 516, 0, 4",
    "release-0.3.0-simulated, b3068cc36c1069b0f2e7552f38e2d759ea4fe636c1b749575b217182e4e9e496, 509, 0, 4",
    "release-0.3.0-sockets, cb44b8c2a7cde9e83daf6d6df9a9cdfee11296c4035e0550886b62f003b35236, 514, 0, 4",
    "release-0.3.0-replay, ba9e1be9f8b449c4172a4924ca2ff820172b467fb4a02c655e886c40eff6952e, 0, 0, 4"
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
  @CsvSource({
    "simulated, run.yaml",
    "sockets, scenario.yaml",
    "wire-2-sockets, scenario.yaml",
    "wire-4-sockets, scenario.yaml",
    "release-0.3.0-sockets, scenario.yaml"
  })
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

  @ParameterizedTest
  @CsvSource({"wire-2-sockets", "wire-4-sockets", "release-0.3.0-sockets"})
  void readsEveryFieldOfAStoredReport(String name) throws IOException {
    Path run = extractRun(name);
    ObjectNode stored =
        (ObjectNode) MAPPER.readTree(run.resolve("report.json").toFile()).get("report");

    JsonNode merged = MAPPER.readTree(execute("check", "--reports", run, "--json").out());

    // A merge derives its digest from those of the reports, and does not print the raw counters.
    assertContainsFields(
        merged, stored.without(List.of("trace_digest", "load", "ledger", "owner_sample")), "");
  }

  @Test
  void readsEveryEventAndDatagramOfRecordingsOfFormat3() throws IOException {
    Path output = directory.resolve("replay");
    Result replay =
        execute("replay", extractRun("wire-2-sockets").resolve("recordings"), "--output", output);

    assertOnlyMovesUndecided(replay);
    assertExplainedAndServed(output);
    Map<String, Integer> counts = new TreeMap<>();
    for (String line : execute("trace", "export", output).out().lines().toList()) {
      JsonNode event = MAPPER.readTree(line);
      counts.merge(event.get("type").asText(), 1, Integer::sum);
      if (event.path("event").asText().equals("sent")) {
        event
            .get("messages")
            .forEach(message -> counts.merge(message.get("type").asText(), 1, Integer::sum));
      }
    }
    assertThat(counts.toString())
        .contains(
            "accept=32, accepted=29, ack=656, actor=125,",
            "datagram=10084, decision=47, discovery_reply=88, discovery_request=133,",
            "gossip=179, indirect_ack=5, join_request=42, lease=312, member=116,",
            "notice=1, path_probe=283, path_probe_ack=227,",
            "ping=838, poll=228, poll_request=185, prepare=32, probe_request=220, process=10,",
            "promise=29, relayed=279, renewal=572, renewal_ack=549, route=134, snapshot_page=8,",
            "snapshot_request=8, stall_report=30, state_report=4, state_request=4,",
            "view=45, view_notice=277, view_request=2, view_settled=39, welcome=16")
        .doesNotContain("malformed");
  }

  @Test
  void describesEveryRecordedDatagramOfWireVersion4() throws IOException {
    Path output = directory.resolve("replay");
    Result replay =
        execute("replay", extractRun("wire-4-sockets").resolve("recordings"), "--output", output);

    assertOnlyMovesUndecided(replay);
    assertThat(execute("trace", "export", output, "--types", "datagram").out())
        .hasLineCount(11556)
        .doesNotContain("malformed");
  }

  @Test
  void replaysTheRecordingsOfRelease030IntoTheEventsOfItsOwnReplay() throws IOException {
    Path recordings = extractRun("release-0.3.0-sockets").resolve("recordings");

    Result replay = execute("replay", recordings, "--output", directory.resolve("replay"));

    assertOnlyMovesUndecided(replay);
    assertThat(replay.out()).contains("13,673 events");
  }

  @Test
  void opensTheDataDirectoryAndTheStoreOfWireVersion4() throws Exception {
    Path nodes = extractRun("wire-4-sockets").resolve("nodes");

    assertThat(DataDirectory.readState(nodes.resolve("node-0000")).members()).hasSize(4);
    try (JdbcCheckpointStore store =
            JdbcCheckpointStore.openEmbedded(nodes.resolve("shared/workload.db"));
        EmbeddedCluster cluster = new EmbeddedCluster(1, new ShopApplication())) {
      KinetraNode node = cluster.startAll(builder -> builder.addApplication(store)).get(0);

      assertThat(node.ask(ShopApplication.WALLET.getRef("ada"), 0L).join())
          .isInstanceOfSatisfying(Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(136L));
    }
  }

  @ParameterizedTest
  @CsvSource({"wire-2-sockets, 938", "wire-4-sockets, 941"})
  void reExecutesRecordedActors(String name, long inputCount) throws IOException {
    ActorReport report =
        new ActorReplay(List.of(new ShopApplication()), null)
            .run(List.of(extractRun(name).resolve("recordings")), Period.WHOLE);

    assertThat(report.getVerdict()).as(report.toText()).isEqualTo(Verdict.PASS);
    assertThat(report.countReplayedInputs()).isEqualTo(inputCount);
  }

  /** These recordings have neither boot ids nor releases, so nothing orders the ends of a move. */
  private static void assertOnlyMovesUndecided(Result replay) {
    assertThat(replay.status()).as("%s", replay).isEqualTo(4);
    assertThat(replay.out().lines().filter(line -> line.startsWith("untested")))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("no recorded release orders them"));
  }

  private static void assertContainsFields(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      for (Map.Entry<String, JsonNode> field : expected.properties()) {
        assertContainsFields(
            actual.path(field.getKey()), field.getValue(), path + "/" + field.getKey());
      }
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }

  private static void assertExplainedAndServed(Path run) throws IOException {
    assertThat(execute("trace", "explain", run, "--node", 3).out())
        .contains(
            "a partition between nodes 0-2 and nodes 3-4",
            "ping",
            "× dropped (partition)",
            "marks node 3");
    try (ViewerServer server = new ViewerServer(RunChecker.openIndex(List.of(run), () -> {}), 0)) {
      URI page =
          server.getUri().resolve("api/events?list=messages&nodes=0,1&time=20000000000&ordinal=0");
      assertThat(MAPPER.readTree(page.toURL()).findValuesAsText("text"))
          .anyMatch(text -> text.endsWith("sent: ping"))
          .noneMatch(text -> text.contains("malformed"));
    }
  }
}
