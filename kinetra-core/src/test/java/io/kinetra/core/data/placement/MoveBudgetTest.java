package io.kinetra.core.data.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveBudgetTest {
  @ParameterizedTest
  @CsvSource({"100, 1000", "5000, 1000", "50000, 10000"})
  void grantsItsRateForEach5000Actors(int actorCount, int expectedCount) {
    MoveBudget budget = new MoveBudget(100, 0);
    int count = -100; // It starts with one second's tokens.
    for (int round = 0; round <= 40; round++) {
      budget.refill(round * 250_000_000L, actorCount);
      for (; budget.isAvailable(); count++) {
        budget.spend();
      }
    }
    assertThat(count).isEqualTo(expectedCount);
  }
}
