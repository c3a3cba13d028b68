package io.kinetra.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.config.BadInputException;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.socket.HostPort;
import io.kinetra.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SettingsTest {
  @TempDir Path directory;

  private Settings readFile(String text) throws IOException {
    return new Settings().addFile(Files.writeString(directory.resolve("node.yaml"), text));
  }

  @Test
  void optionsOverrideTheEnvironmentWhichOverridesTheFile() throws IOException {
    Settings settings =
        readFile(
                "\uFEFFZone: a\r\nmachine: a\r\nbind: a\r\n\r\nkey_file: keys/k\r\n"
                    + "seeds: [x, 'y:1']\r\nconfig: {node: {drain_timeout: 1 MIN}}\r\n")
            .addEnvironment(
                Map.of(
                    "KINETRA_MACHINE",
                    "b",
                    "KINETRA_BIND",
                    "b",
                    "KINETRA_SERVICE_HOST",
                    "?",
                    "KINETRA_CONFIG_NODE_EFFECT_THREAD_COUNT",
                    "3"))
            .addOptions(
                new CommandLine(new NodeCommand()).parseArgs("--bind", "c", "--seeds-complete"));

    assertThat(settings.find(Setting.ZONE, text -> text)).hasValue("a");
    assertThat(settings.find(Setting.MACHINE, text -> text)).hasValue("b");
    assertThat(settings.find(Setting.BIND, text -> text)).hasValue("c");
    assertThat(settings.isEnabled(Setting.SEEDS_COMPLETE)).isTrue();
    assertThat(settings.findPath(Setting.KEY_FILE)).hasValue(directory.resolve("keys/k"));
    assertThat(settings.getList(Setting.SEEDS, HostPort::parse))
        .containsExactly(new HostPort("x", 7400), new HostPort("y", 1));
    assertThat(settings.getConfig().get(NodeConfig.DRAIN_TIMEOUT)).isEqualTo(60_000_000_000L);
    assertThat(settings.getConfig().get(ExecutorConfig.EFFECT_THREAD_COUNT)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "seed: x                              | node.yaml:2: seed: unknown key; accepted keys: bind, ",
        "config: {node.drain: 1s}             | node.yaml:2: config.node.drain: unknown key",
        "config: {node.drain_timeout: 1h}     | node.yaml:2: config.node.drain_timeout: value '1h' must be between 100ms and 10m",
        "seeds: [a, 'b:99999']                | node.yaml:2: seeds.1: value 'b:99999' must be HOST:PORT",
        "bind: [a, b]                         | node.yaml:2: bind.1: must be a single value",
      })
  void namesFileLineAndKey(String line, String expectedMessage) {
    assertThatThrownBy(
            () -> {
              Settings settings = readFile("# comment\n" + line);
              settings.getConfig();
              settings.find(Setting.BIND, HostPort::parse);
              settings.getList(Setting.SEEDS, HostPort::parse);
            })
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsAMisspelledTuningVariable() {
    assertThatThrownBy(
            () -> new Settings().addEnvironment(Map.of("KINETRA_CONFIG_NODE_DRAIN", "1s")))
        .hasMessageStartingWith("KINETRA_CONFIG_NODE_DRAIN: unknown key");
  }

  @Test
  void ignoresAKeyThatAnEarlierReleaseHad() {
    assertThat(
            new Settings()
                .addEnvironment(Map.of("KINETRA_CONFIG_ROUTING_FORWARDING", "false"))
                .toMap())
        .isEmpty();
    assertThat(
            ScenarioReader.readText(
                    "{duration: 1s, cluster: {nodes: 3}, config: {routing: {forwarding: false}}}")
                .config()
                .getOverrides())
        .isEmpty();
  }

  @Test
  void splitsOnlyListsAtCommasWhenItWritesThem() {
    Settings settings =
        new Settings()
            .addEnvironment(
                Map.of(
                    "KINETRA_KEY_FILE", "/Games, Inc/cluster.key", "KINETRA_ROLES", "host,edge"));

    assertThat(settings.toMap())
        .isEqualTo(Map.of("key_file", "/Games, Inc/cluster.key", "roles", List.of("host", "edge")));
  }
}
