package io.kinetra.core.data.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.PairRates;
import org.junit.jupiter.api.Test;

class AttractionTest {
  private static final PairRates SESSION = new PairRates(true, 9, 0, 0, 18);
  private static final PairRates MATCH = new PairRates(true, 9, 0, 0, 144);

  @Test
  void movesASessionToItsMatchAndNeverTheReverse() {
    assertThat(Attraction.shouldMove(SESSION, MATCH, false)).isTrue();
    assertThat(Attraction.shouldMove(MATCH, SESSION, true)).isFalse();
  }

  @Test
  void movesASessionThatOnlyReceives() {
    assertThat(Attraction.shouldMove(new PairRates(true, 0, 0, 0, 18), MATCH, false)).isTrue();
  }

  @Test
  void keepsAnActorThatWouldLoseAsMuchAsItGains() {
    assertThat(Attraction.shouldMove(new PairRates(true, 9, 0, 18, 36), MATCH, true)).isFalse();
  }

  @Test
  void neverMovesBothActorsOfAPair() {
    SeededRandom random = new SeededRandom(1);
    int moveCount = 0;
    for (int i = 0; i < 10_000; i++) {
      PairRates first = drawRates(random);
      PairRates second = drawRates(random);
      boolean isFirstMoving = Attraction.shouldMove(first, second, true);
      assertThat(isFirstMoving && Attraction.shouldMove(second, first, false))
          .as("both of %s and %s move", first, second)
          .isFalse();
      moveCount += isFirstMoving ? 1 : 0;
    }
    assertThat(moveCount).isGreaterThan(1_000);
  }

  private static PairRates drawRates(SeededRandom random) {
    int pairRate = random.nextInt(20);
    int localRate = random.nextInt(20);
    return new PairRates(true, pairRate, 0, localRate, pairRate + localRate + random.nextInt(50));
  }
}
