package io.kinetra.core.control.lifecycle;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs tests of other classes with more seeds. Each range begins with a seed that has failed, and
 * that of an expected failure is long enough to hold another one after a change of timing.
 */
class SeedRangeTest {
  private static final int BATCH_SIZE = 8;

  @Test
  void keepsSettlingUnderLossPausesAndRestarts() {
    runSeeds(20, 420, LeaseTest::assertSettlesUnderLossPausesAndRestarts);
  }

  @Test
  @ExpectedToFail(
      value = "F90: the quorum's side takes over 15 s or loses a lease, in 6 of 150 seeds",
      withExceptions = AssertionError.class)
  void evictsOneSideOfASplitInOneViewAndTakesItBack() {
    runSeeds(
        16,
        300,
        seed -> new EvictionTest().evictsOneSideOfASplitInOneViewAndTakesItBack(seed, 0, 99));
  }

  /** Ends with the first batch that has a failure. */
  private static void runSeeds(long firstSeed, long endSeed, LongConsumer test) {
    for (long seed = firstSeed; seed < endSeed; seed += BATCH_SIZE) {
      LongStream.range(seed, seed + BATCH_SIZE).parallel().forEach(test);
    }
  }
}
