package io.kinetra.replay.actor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ValueComparisonTest {
  @Test
  void isIncompleteForAValueWhoseTextOmitsContent() {
    assertThat(
            ValueComparison.compare(
                    ByteBuffer.wrap(new byte[] {1}), ByteBuffer.wrap(new byte[] {2}))
                .isComplete())
        .isFalse();
    assertThat(ValueComparison.compare(new Date(1), new Date(2)).isComplete()).isFalse();
    assertThat(
            ValueComparison.compare(List.of(1L, new UUID(1, 2)), List.of(1L, new UUID(1, 2)))
                .isComplete())
        .isTrue();
  }
}
