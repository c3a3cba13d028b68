package io.kinetra.trace.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.transport.Channel;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * The file has every message of wire version 2, as its release described it. Never regenerate it.
 */
class LegacyDatagramsTest {
  @ParameterizedTest
  @CsvFileSource(resources = "/wire-2-datagrams.tsv", delimiter = '\t')
  void describesADatagramAsItsReleaseDidAndAcceptsEveryPrefix(
      Channel channel, String hex, String expected) {
    byte[] datagram = HexFormat.of().parseHex(hex);

    assertThat(LegacyDatagrams.describeMessages(channel, new WireReader().wrap(datagram)))
        .hasToString(expected);
    for (int length = 1; length < datagram.length; length++) {
      assertThat(
              LegacyDatagrams.describeMessages(channel, new WireReader().wrap(datagram, 0, length)))
          .isNotEmpty()
          .allMatch(message -> message.containsKey("type"));
    }
  }
}
