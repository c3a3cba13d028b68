package io.kinetra.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventCheckerTest {
  private static final Cursor GAP_END = new Cursor(1, 5);

  private final EventChecker checker = new EventChecker();

  @Test
  void doesNotCountAppendsWithUnknownOutcomesAsRetained() {
    IntStream.range(0, 200).forEach(index -> checker.beginAppend());
    recordPageAfterGap(3);

    assertThat(checker.isRetentionFilledAfter(GAP_END)).isFalse();
  }

  @Test
  void doesNotTrustOffsetsBeyondTheAppends() {
    IntStream.range(0, 10).forEach(index -> checker.beginAppend());

    recordPageAfterGap(60);

    assertThat(checker.isRetentionFilledAfter(GAP_END)).isFalse();
  }

  @Test
  void explainsAGapOnlyByAFullLog() {
    IntStream.range(0, 58).forEach(index -> checker.beginAppend());
    recordPageAfterGap(52);
    assertThat(checker.isRetentionFilledAfter(GAP_END)).isFalse();
    recordPageAfterGap(53);
    assertThat(checker.isRetentionFilledAfter(GAP_END)).isTrue();
  }

  private void recordPageAfterGap(int entryCount) {
    List<EventPage.Entry> entries =
        LongStream.rangeClosed(1, entryCount)
            .mapToObj(
                index -> new EventPage.Entry(new Cursor(1, GAP_END.offset() + index), new byte[1]))
            .toList();
    checker.recordPage(
        new EventPage(
            GAP_END, entries, /* isGap= */ true, /* isFirst= */ true, /* isLast= */ true));
  }
}
