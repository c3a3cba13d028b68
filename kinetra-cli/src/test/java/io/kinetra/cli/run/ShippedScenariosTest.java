package io.kinetra.cli.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.NodeConfig;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.scenario.ScenarioWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This module is the first that knows the node's configuration keys as well as the core's. */
class ShippedScenariosTest {
  static List<Path> listScenarioFiles() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("..", "scenarios"))) {
      return files.filter(file -> file.toString().endsWith(".yaml")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listScenarioFiles")
  void readsBackWhatItWrites(Path file) {
    Scenario scenario = ScenarioReader.readFile(file, List.of(), NodeConfig.ALL_KEYS);
    assertThat(ScenarioReader.readText(ScenarioWriter.write(scenario), NodeConfig.ALL_KEYS))
        .usingRecursiveComparison()
        .isEqualTo(scenario);
  }
}
