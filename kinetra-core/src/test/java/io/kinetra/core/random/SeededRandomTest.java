package io.kinetra.core.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class SeededRandomTest {
  /** The JDK's own values agree between JDK 17 and 25 for the first million. */
  private static final int COUNT = 10_000_000;

  @Test
  void drawsTheSameNormalValuesOnEveryJdk() {
    SeededRandom random = new SeededRandom(1);
    long hash = 0;
    double sum = 0;
    double squareSum = 0;
    for (int index = 0; index < COUNT; index++) {
      double value = index % 2 == 0 ? random.nextGaussian() : (random.nextGaussian(3, 2) - 3) / 2;
      hash = 31 * hash + Double.doubleToLongBits(value);
      sum += value;
      squareSum += value * value;
    }

    assertThat(sum / COUNT).isCloseTo(0, within(0.002));
    assertThat(squareSum / COUNT).isCloseTo(1, within(0.002));
    assertThat(hash).isEqualTo(-2955249205543637168L);
  }
}
