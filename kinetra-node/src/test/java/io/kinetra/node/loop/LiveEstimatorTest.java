package io.kinetra.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveEstimatorTest {
  private final LiveEstimator estimator = new LiveEstimator();

  @Test
  void countsTheYoungSpaceOnceItsObjectsHaveSurvived() {
    estimator.recordCollection(10, 0, 0);
    assertThat(estimator.estimateBytes(10, 32)).isEqualTo(10);
    assertThat(estimator.estimateBytes(42, 0)).isEqualTo(42);
    assertThat(estimator.estimateBytes(42, 30)).isEqualTo(72);
  }

  @Test
  void ignoresTheYoungSpaceOnceItHasHeldOnlyGarbage() {
    estimator.recordCollection(42, 0, 42);
    assertThat(estimator.estimateBytes(42, 30)).isEqualTo(72);
    assertThat(estimator.estimateBytes(42, 2)).isEqualTo(42);
    assertThat(estimator.estimateBytes(42, 30)).isEqualTo(42);
  }

  @Test
  void countsTheLiveObjectsThatTheLongLivedSpaceCannotHold() {
    estimator.recordCollection(88, 10, 0);
    assertThat(estimator.estimateBytes(88, 30)).isEqualTo(98);
  }
}
