package io.kinetra.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.scenario.Ramp;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class NameScheduleTest {
  private static final int SLOT_COUNT = 10_000;
  private static final long LIFETIME_NANOS = 60_000_000_000L;

  private final NameSchedule names =
      new NameSchedule(7, SLOT_COUNT, LIFETIME_NANOS, new Ramp(0), 1);

  @Test
  void replacesEachNameExactlyAtItsEnd() {
    for (long nameId = 0; nameId < 3 * SLOT_COUNT; nameId += 7) {
      int slot = (int) (nameId % SLOT_COUNT);
      assertThat(names.getNameId(slot, names.getEndNanos(nameId) - 1)).isEqualTo(nameId);
      assertThat(names.getNameId(slot, names.getEndNanos(nameId))).isEqualTo(nameId + SLOT_COUNT);
    }
  }

  @Test
  void endsNamesAtAnEvenRate() {
    int[] endCounts = new int[30];
    for (long nameId = 0; nameId < 3 * SLOT_COUNT; nameId++) {
      endCounts[(int) (names.getEndNanos(nameId) / (LIFETIME_NANOS / 10))]++;
    }
    assertThat(Arrays.stream(endCounts))
        .allSatisfy(count -> assertThat(count).isBetween(880, 1_120));
  }

  @Test
  void keepsNamesWithoutALifetime() {
    assertThat(new NameSchedule(7, SLOT_COUNT, 0, new Ramp(0), 1).getNameId(5, 10 * LIFETIME_NANOS))
        .isEqualTo(5);
  }
}
