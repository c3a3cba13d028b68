package io.kinetra.gateway.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Refusal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReasonTest {
  @ParameterizedTest
  @EnumSource(Refusal.class)
  void namesEveryRefusal(Refusal refusal) {
    assertThat(Reason.of(refusal).name()).isEqualTo(refusal.name());
  }

  @ParameterizedTest
  @EnumSource(Reason.class)
  void hasARefusalInTheBinaryProtocol(Reason reason) {
    assertThat(reason.getStatus().isRefusal()).isTrue();
  }
}
