package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.ScenarioReader;
import io.kinetra.verify.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class ZoneLossScenarioTest {
  @Test
  void keepsEveryPromiseThroughTheLossOfOneZoneAfterAnother() throws IOException {
    Set<String> zones = ConcurrentHashMap.newKeySet();
    Report report =
        ScenarioRunner.run(
            ScenarioReader.readText(Files.readString(Path.of("../scenarios/zone-loss.yaml"))),
            SimulationOptions.DEFAULT,
            (timeNanos, node, view) -> zones.add(view.getZone(view.getOldestSlot())));

    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount()).isEqualTo(24);
    assertThat(zones).containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
  }
}
