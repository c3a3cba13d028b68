package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.DiscardDecision;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads states that 0.3.0 rewrote without knowing {@code level} and {@code gems}. */
class ReleasedRewriteTest {
  record Item(String type, int level) {}

  record Bag(long coins, Map<String, Item> slots, long gems) {}

  private static final String SCHEMA_AND_HASH =
      "0144080b0305636f696e7300010005736c6f74730002010467656d73000700040010020000030000000400"
          + "08000b020474797065000501056c6576656c000600080003000400fd98a5e6";

  @ParameterizedTest
  @CsvSource({
    "0, 150000000401010468616e6407000000010573776f7264f80a, 19000000",
    "90, 170000000401010468616e6409000000010573776f7264b401f80a, 1b000000"
  })
  void readsAllComponents(int level, String value, String length) {
    byte[] bytes = HexFormat.of().parseHex(value + SCHEMA_AND_HASH + length + "4b4e5452419dc0ff");
    Codec<Bag> codec = Codecs.forType(Bag.class);

    new StateRewriter(bytes, StoredState.getSchema(codec), DiscardDecision.NONE).checkRewritable();

    assertThat(new DurableState<>(codec, () -> null, bytes).getValue())
        .isEqualTo(new Bag(2, Map.of("hand", new Item("sword", level)), 700));
  }
}
