package io.kinetra.core.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SweepTest {
  private static final int MEMBER_COUNT = 1_000;

  private final Sweep sweep = new Sweep(Config.DEFAULT, new SeededRandom(1));

  @Test
  void visitsEveryPeerAfterAQuarterHasFallenSilent() {
    countSilences(MEMBER_COUNT / 4, 0);
    assertThat(takeAllDistances()).hasSize(MEMBER_COUNT - 1).doesNotHaveDuplicates();
  }

  @Test
  void keepsTheFullPassWhileItIsStopped() {
    countSilences(MEMBER_COUNT / 4, 0);
    for (int tick = 0; tick < 100; tick++) {
      sweep.stop();
      assertThat(sweep.startTick(MEMBER_COUNT)).isZero();
    }
    assertThat(takeAllDistances()).hasSize(MEMBER_COUNT - 1);
  }

  @Test
  void ignoresASmallerBurst() {
    countSilences(MEMBER_COUNT / 4 - 1, 0);
    assertThat(takeAllDistances()).isEmpty();
  }

  @Test
  void ignoresSilencesThatAreFarApart() {
    countSilences(MEMBER_COUNT, 9);
    assertThat(takeAllDistances()).isEmpty();
  }

  private void countSilences(int count, long gapTicks) {
    for (int index = 0; index < count; index++) {
      sweep.countSilence(index * gapTicks, MEMBER_COUNT);
    }
  }

  private List<Integer> takeAllDistances() {
    List<Integer> distances = new ArrayList<>();
    while (sweep.isActive()) {
      for (int count = sweep.startTick(MEMBER_COUNT); count > 0; count--) {
        distances.add(sweep.takeDistance());
      }
    }
    return distances;
  }
}
