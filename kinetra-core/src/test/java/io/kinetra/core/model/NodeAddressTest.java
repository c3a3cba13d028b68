package io.kinetra.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeAddressTest {
  @ParameterizedTest
  @CsvSource({
    "10.0.0.5:7400, 10.0.0.5:7400",
    "[::ffff:a00:5]:7400, 10.0.0.5:7400",
    "[0:0:0:0:0:0:0:1]:1, [::1]:1",
    "[::]:1, [::]:1",
    "[2001:DB8:0:0:1:0:0:01]:65534, [2001:db8::1:0:0:1]:65534",
    "[2001:db8::1:1:1:1:1]:9, [2001:db8:0:1:1:1:1:1]:9",
    "[fd00::]:9, [fd00::]:9"
  })
  void formatsCanonicallyAndSurvivesEncoding(String text, String expected) {
    NodeAddress address = NodeAddress.parse(text);
    assertThat(address).hasToString(expected);
    assertThat(
            NodeAddress.read(new WireReader().wrap(address.write(new WireWriter()).toByteArray())))
        .isEqualTo(address);
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0:0, 00",
    "10.0.0.5:7400, e8b9948080c002",
    "[fd00::1]:7400, e8b9808080804000000000000000fd0100000000000000"
  })
  void keepsItsEncoding(String text, String expectedHex) {
    assertThat(
            HexFormat.of().formatHex(NodeAddress.parse(text).write(new WireWriter()).toByteArray()))
        .isEqualTo(expectedHex);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10.0.0.5",
        "10.0.0.256:1",
        "10.0.0.5:65536",
        "::1:1",
        "[:::1]:1",
        "[1::2::3]:1",
        "[1:2:3:4:5:6:7]:1",
        "[1:2:3:4::5:6:7:8]:1",
        "[12345::]:1"
      })
  void rejectsOtherText(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> NodeAddress.parse(text))
        .withMessageContaining(text);
  }

  @Test
  void givesNodesInAdjacentSubnetsAndOnAdjacentPortsDifferentDigests() {
    assertThat(
            IntStream.range(0, 10_000)
                .mapToLong(
                    index ->
                        new NodeAddress(0xFD00L << 48 | index / 100, 1, 7400 + index % 100)
                            .getDigest())
                .distinct())
        .hasSize(10_000);
  }
}
