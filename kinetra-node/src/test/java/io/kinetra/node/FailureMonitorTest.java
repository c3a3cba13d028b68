package io.kinetra.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import org.junit.jupiter.api.Test;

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
  void becomesReadyAlthoughTheSameNamesKeepFailing() {
    assertThat(failStartsAndFindProblem(0, "a", "b", "c")).isNotNull();
    assertThat(failStartsAndFindProblem(59, "a", "b", "c")).isNotNull();
    assertThat(failStartsAndFindProblem(61, "a", "b", "c")).isNull();
    assertThat(failStartsAndFindProblem(62, "d")).isNotNull();
  }
}
