package io.kinetra.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceParentTest {
  private static final String IDS = "-ff000000000000010000000000000002-8000000000000003-";
  private static final TraceParent PARENT =
      new TraceParent(0xFF00_0000_0000_0001L, 2, Long.MIN_VALUE + 3, 0);

  @ParameterizedTest
  @ValueSource(strings = {"00" + IDS + "01", "00" + IDS + "03", "01" + IDS + "01-future"})
  void parsesASampledHeader(String header) {
    assertThat(TraceParent.parse(header)).isEqualTo(PARENT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00" + IDS + "00",
        "00" + IDS + "02",
        "ff" + IDS + "01",
        "00" + IDS + "01-x",
        "00-00000000000000000000000000000000-8000000000000003-01",
        "00-ff000000000000010000000000000002-0000000000000000-01"
      })
  void ignoresAnInvalidOrUnsampledHeader(String header) {
    assertThat(TraceParent.parse(header)).isNull();
  }

  @Test
  void travelsInEveryFormOfStamp() {
    for (StreamStamp stamp :
        Arrays.asList(
            null, new StreamStamp(5, Integer.MAX_VALUE, 300), StreamStamp.forKey("ann", "key"))) {
      StreamStamp traced = StreamStamp.addTrace(stamp, PARENT.advanceTo(9));
      WireWriter writer = new WireWriter();
      traced.write(writer);

      assertThat(StreamStamp.read(new WireReader().wrap(writer.toByteArray()))).isEqualTo(traced);
    }
  }
}
