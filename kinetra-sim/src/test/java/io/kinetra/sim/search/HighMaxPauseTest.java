package io.kinetra.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.config.BadInputException;
import io.kinetra.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The schedules that failed at a {@code cluster.max_pause} of 5 s, which P2 cannot allow. */
class HighMaxPauseTest {
  private static final Path DIRECTORY = Path.of("..", "journal", "open-failures", "high-max-pause");

  @Test
  @ExpectedToFail(
      value = "a cluster.max_pause between 2 s and 4.67 s is refused",
      withExceptions = BadInputException.class)
  void passesAtTheHighestValueThatP2Allows() throws IOException {
    for (String name :
        List.of(
            "delay-at-high-max-pause",
            "observer-pauses-twice",
            "seed-38000004408",
            "seed-38000004607",
            "seed-38000010105")) {
      assertPasses(readSchedule(name));
    }
  }

  /** {@code scenarios/regressions} has the other three at this value. */
  @ParameterizedTest
  @ValueSource(strings = {"delay-at-high-max-pause", "observer-pauses-twice"})
  void passesAtTheDefault(String name) throws IOException {
    assertPasses(readSchedule(name).replace("4666ms", "2s"));
  }

  private static String readSchedule(String name) throws IOException {
    return Files.readString(DIRECTORY.resolve(name + ".yaml"));
  }

  private static void assertPasses(String schedule) {
    assertThat(Trial.run(ScenarioReader.readText(schedule), List.of()).violation()).isNull();
  }
}
