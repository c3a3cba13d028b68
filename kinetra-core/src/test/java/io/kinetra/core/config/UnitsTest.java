package io.kinetra.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @CsvSource({
    "1.5s,1500000000",
    "500 US,500000",
    "2 Minutes,120000000000",
    "-1h,-3600000000000",
    "0,0"
  })
  void parsesDurations(String text, long expectedNanos) {
    assertThat(Units.parseDurationNanos(text)).isEqualTo(expectedNanos);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "s", "1,5s", "5 days", "9999999999999h", ""})
  void refusesAmbiguousOrOversizedDurations(String text) {
    assertThatThrownBy(() -> Units.parseDurationNanos(text)).hasMessageContaining("'" + text + "'");
  }

  @Test
  void distinguishesDecimalAndBinaryUnits() {
    assertThat(Units.parseSizeBytes("512KiB")).isEqualTo(524_288);
    assertThat(Units.parseSizeBytes("512 kb")).isEqualTo(512_000);
    assertThat(Units.parseBitsPerSecond("1Gbit")).isEqualTo(1_000_000_000);
  }
}
