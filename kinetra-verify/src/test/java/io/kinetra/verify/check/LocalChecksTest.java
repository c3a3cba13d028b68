package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.trace.NameSample;
import io.kinetra.workload.Instruments;
import io.kinetra.workload.LocalChecks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalChecksTest {
  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void acceptsAnyOrderBetweenSendersAndActivations() {
    history.atNode(
        1,
        2,
        trace -> {
          LocalChecks checks = Instruments.create(trace, NameSample.ALL, false).checks();
          for (int sequence = 100_000; sequence > 0; sequence--) {
            checks.checkOrder(0, sequence % 1_000, 5, sequence / 1_000, sequence);
          }
        });
    history.assertAccepted(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {8, 9})
  void rejectsARepeatedOrOvertakenMessage(long sequence) {
    history.atNode(
        1,
        2,
        trace -> {
          LocalChecks checks = Instruments.create(trace, NameSample.ALL, false).checks();
          checks.checkOrder(0, 7, 5, 3, 9);
          checks.checkOrder(0, 7, 5, 4, 1);
          checks.checkOrder(0, 7, 5, 3, sequence);
        });
    String message =
        "name=session-7: handled sequence=" + sequence + " of sender=3 after sequence=9";
    assertThat(history.assertRejected(2, "S3", message).violationCounts())
        .containsOnlyKeys(sequence == 9 ? "S3 duplicate" : "S3 order");
  }
}
