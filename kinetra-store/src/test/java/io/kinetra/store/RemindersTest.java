package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RemindersTest {
  /** Written by release 0.2.0, after "failed" had thrown 2 s past its due time. */
  private static final String RELEASED_BYTES =
      "066661696c6564d00f00066661696c6564d80f80cab5ee01056c61746572a01f00";

  @Test
  void continuesTheBackoffOfAReleasedCheckpoint() {
    Reminders reminders = new Reminders(HexFormat.of().parseHex(RELEASED_BYTES));
    Reminders.Reminder failed = reminders.findEarliest();
    assertThat(failed.attemptTime()).isEqualTo(Instant.ofEpochMilli(1_004_500));

    reminders.postpone(failed, failed.attemptTime());
    Reminders restored = new Reminders(reminders.toBytes());

    assertThat(restored.getEarliestMillis()).isEqualTo(1_009_500);
    assertThat(restored.copyDueTimes())
        .isEqualTo(
            Map.of("failed", Instant.ofEpochSecond(1_000), "later", Instant.ofEpochSecond(2_000)));
  }
}
