package io.kinetra.core.data.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.StartReason;
import io.kinetra.core.actor.Input;
import io.kinetra.core.actor.StateLayout;
import io.kinetra.core.codec.Schema;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** Pins wire version 4. A change of these bytes needs a new version. */
class MovedStatesTest {
  private static final HexFormat HEX = HexFormat.of();

  /** The schema and a value of {@code record Sword(int damage, float weight)}. */
  private static final String SCHEMA =
      "030b020664616d616765000100067765696768740002000300" + "0600";

  private static final String STATE = "05000000120000c03f";

  @Test
  void writesAndReadsTheGoldenBytes() {
    MovedStates states =
        new MovedStates(new StateLayout(Schema.fromBytes(HEX.parseHex(SCHEMA)), new byte[0], true));
    byte[] claim = {0x77};
    String expected = "0177" + "1b" + SCHEMA + "00" + STATE;

    assertThat(HEX.formatHex(states.wrapState(this, HEX.parseHex(STATE), claim, null, null)))
        .isEqualTo(expected);
    assertThat(states.createStart(this, StartReason.MIGRATED, HEX.parseHex(expected)))
        .usingRecursiveComparison()
        .isEqualTo(new Input.Start(StartReason.MIGRATED, HEX.parseHex(STATE), claim));
  }
}
