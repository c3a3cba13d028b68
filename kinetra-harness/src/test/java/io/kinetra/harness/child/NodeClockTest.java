package io.kinetra.harness.child;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.Scenario;
import io.kinetra.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

class NodeClockTest {
  private static final long SECOND = 1_000_000_000;
  private static final long START_NANOS = 5 * SECOND;

  private static NodeClock createClock(String faults) {
    Scenario scenario =
        ScenarioReader.readText("{duration: 100s, cluster: {nodes: 2}, faults: [" + faults + "]}");
    NodeClock clock =
        new NodeClock(FaultTimeline.resolve(scenario), 1, System.nanoTime() - START_NANOS, 1);
    clock.schedule(START_NANOS);
    return clock;
  }

  @Test
  void driftsOnlyDuringTheFaultAndConvertsBack() {
    NodeClock clock =
        createClock("{at: 10s, for: 20s, type: clock, nodes: [1], drift_ppm: -50000}");
    long offsetNanos = clock.toNodeTime(0);

    assertThat(clock.toNodeTime(START_NANOS + 10 * SECOND) - offsetNanos).isEqualTo(15 * SECOND);
    assertThat(clock.toNodeTime(START_NANOS + 50 * SECOND) - offsetNanos)
        .isCloseTo(54 * SECOND, within(2L));
    for (long runNanos = 0; runNanos < 60 * SECOND; runNanos += 123_456_789) {
      assertThat(clock.toRunTime(clock.toNodeTime(runNanos))).isCloseTo(runNanos, within(2L));
    }
  }

  @Test
  void stepsTheWallClockUnlessTheFaultIsExternal() {
    String fault = "{at: 0s, type: clock, nodes: [1], wall_step: -1h, external: %s}";

    assertThat(createClock(fault.replace("%s", "false")).getWallClockMillis())
        .isCloseTo(System.currentTimeMillis() - 3_600_000, within(60_000L));
    assertThat(createClock(fault.replace("%s", "true")).getWallClockMillis())
        .isCloseTo(System.currentTimeMillis(), within(60_000L));
  }
}
