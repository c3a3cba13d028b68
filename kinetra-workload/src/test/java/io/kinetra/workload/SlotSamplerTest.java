package io.kinetra.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotSamplerTest {
  private static final int SLOT_COUNT = 100_000;
  private static final int DRAW_COUNT = 2_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.99, 1, 2})
  void matchesTheCumulativeZipfDistribution(double exponent) {
    SlotSampler sampler = new SlotSampler(SLOT_COUNT, exponent);
    SeededRandom random = new SeededRandom(1);
    int[] counts = new int[SLOT_COUNT];
    for (int i = 0; i < DRAW_COUNT; i++) {
      counts[sampler.drawSlot(random)]++;
    }
    double[] weights =
        IntStream.rangeClosed(1, SLOT_COUNT)
            .mapToDouble(rank -> StrictMath.pow(rank, -exponent))
            .toArray();
    double totalWeight = Arrays.stream(weights).sum();
    double difference = 0;
    double maxDifference = 0;
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      difference += counts[slot] / (double) DRAW_COUNT - weights[slot] / totalWeight;
      maxDifference = Math.max(maxDifference, Math.abs(difference));
    }
    // The Kolmogorov-Smirnov bound at a significance level of 0.001.
    assertThat(maxDifference).isLessThan(1.95 / Math.sqrt(DRAW_COUNT));
  }
}
