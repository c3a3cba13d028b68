package io.kinetra.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailureMonitorTest {
  private final FailureMonitor monitor = new FailureMonitor();

  private String failStartsAndFindProblem(int second, String... names) {
    for (String name : names) {
      monitor.onStartFailure(
          SECONDS.toNanos(second), "wallet", ActorKey.of("wallet", name), "unreadable");
    }
    return monitor.findProblem(SECONDS.toNanos(second));
  }

  @Test
  void passesItsFailuresToTheProcessesOfTheNextTenMinutes(@TempDir Path directory)
      throws IOException {
    try (Closeable history = monitor.openHistory(directory, "v1", createClock(0))) {
      failStartsAndFindProblem(0, "a");
      monitor.onApplicationFailure(0, "wallet/a", new IllegalStateException());
    }
    List<String> expected = List.of(monitor.getFailures().exceptionOrigins().get(0), "wallet/a");

    assertThat(readEarlierFailures(directory, "v0", 1)).isEmpty();
    assertThat(readEarlierFailures(directory, "v1", 1)).isEqualTo(expected);
    assertThat(readEarlierFailures(directory, "v1", 9)).isEqualTo(expected);
    assertThat(readEarlierFailures(directory, "v1", 11)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{\"a\":", "{\"a\":null}", "[1]"})
  void ignoresADamagedHistory(String content, @TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("recent_failures"), content);

    assertThat(readEarlierFailures(directory, "v1", 0)).isEmpty();
  }

  private static List<String> readEarlierFailures(Path directory, String version, int minute)
      throws IOException {
    FailureMonitor next = new FailureMonitor();
    try (Closeable history = next.openHistory(directory, version, createClock(minute))) {
      return next.getFailures().earlierFailures();
    }
  }

  private static Clock createClock(int minute) {
    return Clock.fixed(Instant.ofEpochSecond(60L * minute), ZoneOffset.UTC);
  }

  @Test
  void becomesReadyAlthoughTheSameNamesKeepFailing() {
    assertThat(failStartsAndFindProblem(0, "a", "b", "c")).isNotNull();
    assertThat(failStartsAndFindProblem(59, "a", "b", "c")).isNotNull();
    assertThat(failStartsAndFindProblem(61, "a", "b", "c")).isNull();
    assertThat(failStartsAndFindProblem(62, "d")).isNotNull();
  }
}
