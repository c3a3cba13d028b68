package io.kinetra.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.socket.HostPort;
import io.kinetra.recording.RecordingConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps docs/reference/configuration.md and the deployment examples equal to the code. */
class ConfigurationDocumentTest {
  private static final Path DOCUMENT = Path.of("../docs/reference/configuration.md");
  private static final String TABLE_HEADER =
      "| Key | Default | Accepted | Meaning |\n|---|---|---|---|\n";

  @Test
  void listsEveryTuningKeyWithItsDefaultAndRange() throws IOException {
    String text = Files.readString(DOCUMENT);
    String expected =
        text.substring(0, text.indexOf(TABLE_HEADER))
            + TABLE_HEADER
            + Settings.CONFIG_KEYS.stream()
                .sorted(Comparator.comparing(ConfigKey::name))
                .map(ConfigurationDocumentTest::formatRow)
                .collect(Collectors.joining());
    if (Boolean.getBoolean("kinetra.rewriteDocs")) {
      Files.writeString(DOCUMENT, expected);
    }
    assertThat(Files.readString(DOCUMENT))
        .as(
            "rewrite it with: ./kinetra test cli -Dtest=ConfigurationDocumentTest -Dkinetra.rewriteDocs=true")
        .isEqualTo(expected);
  }

  private static String formatRow(ConfigKey<?> key) {
    return "| `%s` | `%s` | %s | %s |\n"
        .formatted(
            key.name(),
            key.defaultText(),
            describeAcceptedValues(key),
            key.description().replace("|", "\\|"));
  }

  /** A key tells its accepted values only in the message that rejects a value outside them. */
  private static String describeAcceptedValues(ConfigKey<?> key) {
    for (String text : new String[] {"-2000000000", "-1000h"}) {
      try {
        Object unused = key.parser().apply(text);
      } catch (IllegalArgumentException e) {
        String[] parts = String.valueOf(e.getMessage()).split("must be (between|one of) ", 2);
        if (parts.length == 2) {
          return parts[1].replace(" and ", " to ");
        }
      }
    }
    return "";
  }

  @Test
  void listsEverySetting() throws IOException {
    String text = Files.readString(DOCUMENT);
    assertThat(Setting.values())
        .allSatisfy(setting -> assertThat(text).contains("| `" + setting.getKey() + "` |"));
  }

  @Test
  void deploymentExamplesUseOnlyKnownSettings() throws IOException {
    assertThat(new Settings().addFile(Path.of("../deploy/systemd/node.yaml")).toMap())
        .containsKey("seeds");
    String manifest = Files.readString(Path.of("../deploy/kubernetes/kinetra.yaml"));
    assertThat(
            Pattern.compile("KINETRA_\\w+")
                .matcher(manifest)
                .results()
                .map(MatchResult::group)
                .filter(variable -> !variable.equals("KINETRA_STORE_URL")))
        .isNotEmpty()
        .isSubsetOf(
            Stream.concat(
                    Stream.of(Setting.values()).map(Setting::getKey),
                    Settings.CONFIG_KEYS.stream().map(key -> "config." + key.name()))
                .map(Setting::toVariableName)
                .toList());
  }

  @Test
  void deploymentExamplesShareAStoreAndLeaveRoomForRecordingsAndDrains() throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes/kinetra.yaml"));
    assertThat(manifest).contains("name: KINETRA_STORE_URL");
    assertThat(Path.of("../deploy/systemd/kinetra@.service"))
        .content()
        .contains("\nEnvironmentFile=/etc/kinetra/store.env");
    assertThat(findNumber(manifest, "storage: (\\d+)Gi") << 30)
        .isGreaterThan(3 * Config.DEFAULT.get(RecordingConfig.MAX_SIZE));
    assertThat(findNumber(manifest, "terminationGracePeriodSeconds: (\\d+)"))
        .isGreaterThan(
            findNumber(manifest, "preStop:\\s+.*sleep, \"(\\d+)")
                + TimeUnit.NANOSECONDS.toSeconds(Config.DEFAULT.get(NodeConfig.DRAIN_TIMEOUT)));
  }

  @Test
  void manifestHaltsABadRolloutWithoutMinReadySeconds() throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes/kinetra.yaml"));

    assertThat(
            findNumber(
                manifest, "(?s)readinessProbe:.*?initialDelaySeconds: (\\d+).*livenessProbe"))
        .isGreaterThan(findNumber(manifest, "minReadySeconds: (\\d+)"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.1.2.3", "fd00:10::3"})
  void manifestFormsAddressesOfBothFamilies(String podAddress) throws IOException {
    String manifest = Files.readString(Path.of("../deploy/kubernetes/kinetra.yaml"));

    assertThat(Pattern.compile("\"(.*POD_IP.*)\"").matcher(manifest).results())
        .map(
            match ->
                HostPort.parse(match.group(1).replace("$(POD_IP)", podAddress))
                    .resolve()
                    .formatHost())
        .containsExactly(podAddress, podAddress);
  }

  private static long findNumber(String text, String pattern) {
    return Long.parseLong(
        Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1));
  }
}
