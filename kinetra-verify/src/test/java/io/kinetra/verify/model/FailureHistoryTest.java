package io.kinetra.verify.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.event.ViewRules;
import io.kinetra.trace.Records;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.junit.jupiter.api.Test;

class FailureHistoryTest {
  @Test
  void endsACrashWithAnUnseenRemovalWhenTheSuccessorJoins() {
    FailureHistory history = new FailureHistory();
    history.onExit(10, 0, 1, /* isCrash= */ true);

    history.onView(
        20,
        0,
        new Records.ViewChange(
            3,
            3,
            1,
            true,
            0,
            IntArrayList.of(0, 3),
            IntArrayList.of(),
            IntArrayList.of(0),
            ViewOrigin.UNKNOWN,
            false,
            ViewRules.DEFAULT),
        /* isExclusive= */ true);

    assertThat(history.listFailures()).extracting(failure -> failure.endNanos).containsExactly(20L);
  }
}
