package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.store.StandbySetting.Receiver;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbySettingTest {
  /** A receiver that ends with {@code !} is one that the server calls synchronous. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a                       | a b   | a   | false
          A, b                    | a b   |     | false
          a, b                    | a! b  | a   | false
          a, b                    | b c   | b   | false
          *                       | a     | a   | false
          *                       | a b   |     | false
          *                       | a! a  |     | false
          ANY 1 (a, b)            | a b   |     | false
          any 2(a,b)              | a b c | a b | false
          2 ("A-1", "any")        | a-1 any | a-1 any | false
          FIRST 2 (a, b)          | a c   | a   | true
          a                       | b     |     | true
          """)
  void namesOnlyTheStandbysWithoutWhichNoCommitEnds(
      String text, String connected, String expectedNames, boolean lacksStandby) {
    StandbySetting setting = StandbySetting.parse(text);
    List<Receiver> receivers =
        Stream.of(connected.split(" "))
            .map(name -> new Receiver(name.replace("!", ""), name.endsWith("!")))
            .toList();

    assertThat(String.join(" ", setting.listRequiredNames(receivers)))
        .isEqualTo(expectedNames == null ? "" : expectedNames);
    assertThat(setting.lacksStandby(receivers)).isEqualTo(lacksStandby);
  }
}
