package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerGateTest {
  private static final int QUARTER_LEVEL = 2 * AdmitShare.LEVELS_PER_HALVING;
  private static final int SENDER_COUNT = 10;

  private final PeerGate gate = new PeerGate();

  @ParameterizedTest(name = "gapNanos={0}")
  @ValueSource(longs = {MILLISECOND, 5 * SECOND})
  void admitsTheShareOfBusyAndOfRarePairs(long gapNanos) {
    long admittedCount =
        IntStream.range(0, 10_000)
            .filter(i -> gate.tryAdmitRequest(i * gapNanos, QUARTER_LEVEL, 1_200, 100, i, false))
            .count();

    assertThat(admittedCount).isBetween(2_350L, 2_650L);
  }

  @ParameterizedTest(name = "heavyLength={0}, isOneFlow={1}")
  @CsvSource({"1000000, false", "100, true"})
  void refusesLargeMessagesAndADominantFlowFirst(int heavyLength, boolean isOneFlow) {
    int heavyCount = 0;
    int lightCount = 0;
    for (int i = 0; i < 10_000; i++) {
      if (i % 10 == 9) {
        lightCount += gate.tryAdmitRequest(i, QUARTER_LEVEL, SENDER_COUNT, 100, i, false) ? 1 : 0;
      } else if (gate.tryAdmitRequest(
          i, QUARTER_LEVEL, SENDER_COUNT, heavyLength, isOneFlow ? -1 : i, false)) {
        heavyCount++;
      }
    }

    assertThat(lightCount).isGreaterThanOrEqualTo(999);
    assertThat(heavyCount).isBetween(1_450, 2_300);
  }

  @Test
  void admitsItsPartOfFourRequestsPerSecondAtTheLowestShareBesideOneWayMessages() {
    long admittedCount =
        IntStream.range(0, 1_000)
            .filter(i -> gate.tryAdmitOneWay(i * SECOND / 10, AdmitShare.MAX_LEVEL, 100, 1 << 20))
            .filter(
                i ->
                    gate.tryAdmitRequest(
                        i * SECOND / 10, AdmitShare.MAX_LEVEL, SENDER_COUNT, 100, i, false))
            .count();

    assertThat(admittedCount).isBetween(39L, 41L);
  }

  @Test
  void admitsABurstOfOneWayMessagesBeforeItAppliesTheShare() {
    long admittedCount =
        IntStream.range(0, 10_000)
            .takeWhile(i -> gate.tryAdmitOneWay(i, QUARTER_LEVEL, 744, 750_000))
            .count();

    assertThat(admittedCount).isEqualTo(1_000);
  }
}
