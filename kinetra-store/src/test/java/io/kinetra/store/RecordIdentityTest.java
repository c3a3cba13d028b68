package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.core.codec.Schema;
import io.kinetra.core.codec.UnknownComponents;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old release rearranges items whose level it does not know. */
class RecordIdentityTest {
  record OldItem(String type, int count) {}

  record OldInventory(Map<String, OldItem> slots, List<OldItem> loot) {}

  record Item(String type, int count, int level) {}

  record Inventory(Map<String, Item> slots, List<Item> loot) {}

  private static final Codec<Inventory> CODEC = Codecs.forType(Inventory.class);
  private static final Codec<OldInventory> OLD_CODEC = Codecs.forType(OldInventory.class);
  private static final Item SWORD = new Item("sword", 1, 90);
  private static final Item STICK = new Item("stick", 1, 2);
  private static final OldItem OLD_SWORD = new OldItem("sword", 1);
  private static final OldItem OLD_STICK = new OldItem("stick", 1);
  private static final OldItem OLD_SPOON = new OldItem("spoon", 1);
  private static final Inventory INVENTORY =
      new Inventory(Map.of("hand", SWORD, "bag", STICK), List.of());

  private final StateRewriter rewriter =
      new StateRewriter(
          StoredState.encode(CODEC, INVENTORY).toBytes(), StoredState.getSchema(OLD_CODEC));

  @Test
  void savesTheLevelsOfSwappedMovedAndChangedItems() {
    assertThat(saveSlots(Map.of("hand", OLD_STICK, "bag", OLD_SWORD)))
        .isEqualTo(Map.of("hand", STICK, "bag", SWORD));
    assertThat(saveSlots(Map.of("hand", OLD_STICK, "bag", OLD_SPOON, "bank", OLD_SWORD)))
        .isEqualTo(Map.of("hand", STICK, "bag", new Item("spoon", 1, 0), "bank", SWORD));
    assertThat(saveSlots(Map.of("bank", new OldItem("sword", 2))))
        .isEqualTo(Map.of("bank", new Item("sword", 2, 90)));
  }

  @Test
  void refusesToSaveAnItemThatWasRenamedOrReplaced() {
    assertThatThrownBy(() -> saveSlots(Map.of("hand", OLD_SPOON)))
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining("state.slots[] may have been changed or replaced");

    assertThat(saveSlots(Map.of("hand", OLD_SWORD, "bag", OLD_STICK))).isEqualTo(INVENTORY.slots());
  }

  @Test
  void movesAReplacementWithoutTheLevelOfItsPredecessor() {
    assertThat(moveState(INVENTORY, Map.of("hand", OLD_SPOON, "bank", OLD_STICK)).slots())
        .isEqualTo(Map.of("hand", new Item("spoon", 1, 0), "bank", STICK));
  }

  @Test
  void movesTheLevelOfAChangedListElement() {
    Inventory arrived = new Inventory(Map.of(), List.of(SWORD, STICK));

    assertThat(moveState(arrived, Map.of(), OLD_STICK, new OldItem("sword", 2)).loot())
        .containsExactly(STICK, new Item("sword", 2, 90));
  }

  @Test
  @ExpectedToFail(
      value = "F21: a renamed record has the same bytes as a replacement",
      withExceptions = AssertionError.class)
  void movesTheLevelOfARenamedItem() {
    assertThat(moveState(INVENTORY, Map.of("hand", new OldItem("blunt sword", 1))).slots())
        .isEqualTo(Map.of("hand", new Item("blunt sword", 1, 90)));
  }

  private Map<String, Item> saveSlots(Map<String, OldItem> slots) {
    StoredState state = StoredState.encode(OLD_CODEC, new OldInventory(slots, List.of()));
    return Codecs.fromBytes(CODEC, rewriter.rewrite(state).value()).slots();
  }

  private static Inventory moveState(
      Inventory arrived, Map<String, OldItem> slots, OldItem... loot) {
    UnknownComponents components =
        UnknownComponents.extract(
            Codecs.toBytes(CODEC, arrived),
            Schema.fromBytes(StoredState.getSchema(CODEC)),
            Schema.fromBytes(StoredState.getSchema(OLD_CODEC)));
    byte[] saved = Codecs.toBytes(OLD_CODEC, new OldInventory(slots, List.of(loot)));
    return Codecs.fromBytes(CODEC, components.insertInto(saved, /* allowsAmbiguity= */ true));
  }
}
