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
    LongStream.range(20, 1_000)
        .parallel()
        .forEach(LeaseTest::assertSettlesUnderLossPausesAndRestarts);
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

  @Test
  @ExpectedToFail(
      value =
          "the view is a second late for members that have just joined, and the probes until then take up to 151 pings, in 5 of 17 seeds",
      withExceptions = AssertionError.class)
  void leavesAMassFailureToTheView() {
    runSeeds(2, 18, EvictionTest::assertLeavesAMassFailureToTheView);
  }

  @Test
  void evictsOnlyTheMinorityBehindASizeFilterInALargeView() {
    runSeeds(
        4,
        300,
        seed -> {
          PartialFaultTest.assertEvictsOnlyTheMinorityBehindASizeFilter(seed, false);
          PartialFaultTest.assertEvictsOnlyTheMinorityBehindASizeFilter(seed, true);
        });
  }

  /** Ends with the first batch that has a failure. */
  private static void runSeeds(long firstSeed, long endSeed, LongConsumer test) {
    for (long seed = firstSeed; seed < endSeed; seed += BATCH_SIZE) {
      LongStream.range(seed, seed + BATCH_SIZE).parallel().forEach(test);
    }
  }
}
