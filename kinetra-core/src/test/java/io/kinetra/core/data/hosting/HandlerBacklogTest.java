package io.kinetra.core.data.hosting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandlerBacklogTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long BYTES_PER_MILLISECOND = 1_000;

  private final HandlerBacklog backlog = new HandlerBacklog();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the excess of the drain time,      50, 200,   200,   50",
    "nothing for one hot actor,         1,  200,   200,   0",
    "nothing if most requests overtake, 50, 200,   15,    0",
    "at most one second,                50, 9000,  9000,  1000"
  })
  void reportsTheDelay(
      String description,
      int runnableCount,
      long queuedMillis,
      long waitMillis,
      long expectedMillis) {
    long delayNanos = 0;
    for (int millis = 1; millis <= 1_000; millis++) {
      backlog.startPoll(millis * MILLISECOND, millis * BYTES_PER_MILLISECOND);
      backlog.addWait(waitMillis * MILLISECOND);
      delayNanos =
          backlog.finishPoll(MILLISECOND, runnableCount, queuedMillis * BYTES_PER_MILLISECOND);
    }

    assertThat(delayNanos)
        .as(description)
        .isCloseTo(expectedMillis * MILLISECOND, within(MILLISECOND));
  }

  @ParameterizedTest(name = "runnableCount={0}, otherMicros={1}")
  @CsvSource({"50, 700, true", "50, 100, false", "1, 700, false"})
  void owesTimeOnlyToManyActorsAfterMuchOtherWork(
      int runnableCount, long otherMicros, boolean isOwing) {
    backlog.startPoll(0, 0);
    backlog.finishPoll(MILLISECOND, runnableCount, BYTES_PER_MILLISECOND);

    assertThat(backlog.startPoll(MILLISECOND + otherMicros * 1_000, 0) > 0).isEqualTo(isOwing);
  }
}
