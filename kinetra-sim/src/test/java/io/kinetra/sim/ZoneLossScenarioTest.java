package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class ZoneLossScenarioTest {
  /** The order of the joins decides which zone leads after the first, so each is cut off once. */
  @Test
  void keepsEveryPromiseThroughTheLossOfOneZoneAfterAnother() throws IOException {
    String text = Files.readString(Path.of("../scenarios/zone-loss.yaml"));
    String otherText =
        text.replace("{zones: [1]}, {zones: [0, 2]}", "{zones: [2]}, {zones: [0, 1]}");
    assertThat(otherText).isNotEqualTo(text);
    Set<String> zones = ConcurrentHashMap.newKeySet();
    for (String scenario : List.of(text, otherText)) {
      Report report =
          ScenarioRunner.run(
              ScenarioReader.readText(scenario),
              SimulationOptions.DEFAULT,
              (timeNanos, node, view) -> zones.add(view.getZone(view.getOldestSlot())));

      assertThat(report.violations()).isEmpty();
      assertThat(report.membership().evictionCount()).isEqualTo(24);
    }
    assertThat(zones).containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
  }
}
