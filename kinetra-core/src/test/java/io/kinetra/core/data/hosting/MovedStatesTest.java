package io.kinetra.core.data.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.actor.StateTypes;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the headers. Those of wire version 4 are what release 0.3.0 has sent. */
class MovedStatesTest {
  private static final HexFormat HEX = HexFormat.of();

  /** {@code record Wallet(long coins, long gems)}, and its predecessor without {@code gems}. */
  private static final String WALLET = "020b0205636f696e730001000467656d730001000400";

  private static final String OLD_WALLET = "020b0105636f696e730001000400";
  private static final String MERGED_WALLET = "030b0205636f696e730001000467656d7300020004000400";
  private static final String HEADER = "020b01056f776e65720001010800";
  private static final String VALUE = "020000000a12";
  private static final String DESCRIPTION = "0683dcda52bb9c56d083dcda52bb9c56d016" + WALLET + "00";

  private static final String TYPED = "017716" + WALLET + "00" + VALUE;
  private static final String KEPT = "017718" + MERGED_WALLET + "0e" + OLD_WALLET + "020000000c12";
  private static final String BASE64 = "0177002a01" + DESCRIPTION + "4167414141416f53";
  private static final String HAND_WRITTEN = "0177000055";

  private static MovedStates.Content decodeContent(String digits) {
    return MovedStates.decodeContent(HEX.parseHex(digits));
  }

  private static List<String> listSchemas(MovedStates.Content content) {
    return content.types().types().stream().map(type -> HEX.formatHex(type.schema())).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {TYPED, KEPT, BASE64, HAND_WRITTEN})
  void keepsAStateOfVersion4WhenItIsWrittenAgain(String digits) {
    MovedStates.Content content = decodeContent(digits);

    MovedStates.Content rewritten = MovedStates.decodeContent(MovedStates.encodeContent(content));

    assertThat(rewritten.claim()).isEqualTo(content.claim());
    assertThat(rewritten.state()).isEqualTo(content.state());
    assertThat(rewritten.types().isTyped()).isEqualTo(content.types().isTyped());
    assertThat(rewritten.types().senderSchema()).isEqualTo(content.types().senderSchema());
    assertThat(listSchemas(rewritten)).isEqualTo(listSchemas(content));
  }

  @Test
  void readsKeptComponentsAsTyped() {
    MovedStates.Content content = decodeContent(KEPT);

    assertThat(content.claim()).containsExactly(0x77);
    assertThat(content.types().isTyped()).isTrue();
    assertThat(listSchemas(content)).containsExactly(MERGED_WALLET);
    assertThat(HEX.formatHex(content.types().senderSchema())).isEqualTo(OLD_WALLET);
  }

  @Test
  void readsAValueBehindAPrefixAsWrapped() {
    MovedStates.Content content = decodeContent("017716" + WALLET + "0001" + VALUE);

    assertThat(content.types().isTyped()).isFalse();
    assertThat(listSchemas(content)).containsExactly(WALLET);
    assertThat(HEX.formatHex(content.state())).isEqualTo("01" + VALUE);
  }

  @Test
  void readsAllTypesOfAValueBeforeAnother() {
    String descriptions = "02092a6bdc8aa9dbd0572a6bdc8aa9dbd0570e" + HEADER + "00" + DESCRIPTION;

    MovedStates.Content content =
        decodeContent("017761" + WALLET + descriptions + "00" + VALUE + "050000000103616e6e");

    assertThat(content.types().isTyped()).isFalse();
    assertThat(listSchemas(content)).containsExactly(WALLET, HEADER);
  }

  @Test
  void writesAndReadsVersion6() {
    StateTypes.Type type = new StateTypes.Type("W", HEX.parseHex(WALLET), new byte[0]);
    MovedStates.Content content =
        new MovedStates.Content(
            null,
            new StateTypes(List.of(type), true, new byte[0]),
            null,
            /* sessions= */ new byte[] {7},
            HEX.parseHex(VALUE));
    String digits = "00" + "0100" + "01015716" + WALLET + "010000" + "0107" + "00" + VALUE;

    assertThat(HEX.formatHex(MovedStates.encodeContent(content))).isEqualTo(digits);
    assertThat(decodeContent(digits)).usingRecursiveComparison().isEqualTo(content);
  }
}
