package io.kinetra.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void reachesItsLastStep() {
    assertThat(new WarmUp().run()).isTrue();
  }
}
