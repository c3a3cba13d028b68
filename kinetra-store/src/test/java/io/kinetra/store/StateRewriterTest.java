package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.RenamedFrom;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.codec.IncompatibleSchemaException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two releases of an application take turns with one stored state. */
class StateRewriterTest {
  interface Old {
    enum Tier {
      BASIC
    }

    sealed interface Pet {}

    record Cat(int age) implements Pet {}

    record Dog(int age) implements Pet {}

    record Item(int count) {}

    record Wallet(long coins, long gems) {}

    record Player(
        Tier tier, Item hand, Optional<Pet> pet, Map<String, Item> chest, List<Item> bag) {}
  }

  interface New {
    enum Tier {
      GOLD,
      BASIC
    }

    sealed interface Pet {}

    record Cat(int age, String name) implements Pet {}

    record Dog(int age, String name) implements Pet {}

    record Item(int count, int level) {}

    record Wallet(long coins, long gems, Tier tier, Set<UUID> ids, Instant time, BigDecimal debt) {}

    record Player(
        Tier tier, Item hand, Optional<Pet> pet, Map<String, Item> chest, List<Item> bag) {}
  }

  record Swapped(long gems, long coins) {}

  record Retyped(long coins, double gems) {}

  record Narrowed(int coins, int gems) {}

  record Renamed(long coins, @RenamedFrom("gems") long crystals) {}

  record Diverged(long coins, long gems, String country) {}

  private static final New.Wallet NEW_WALLET =
      new New.Wallet(1, 2, New.Tier.GOLD, Set.of(new UUID(1, 2)), Instant.EPOCH, BigDecimal.TEN);

  private static <S> byte[] save(byte[] stored, S state) {
    return save(stored, state, DiscardDecision.NONE);
  }

  @SuppressWarnings("unchecked")
  private static <S> byte[] save(byte[] stored, S state, DiscardDecision decision) {
    Codec<S> codec = Codecs.forType((Class<S>) state.getClass());
    return new StateRewriter(stored, StoredState.getSchema(codec), decision)
        .rewrite(StoredState.encode(codec, state).withDecision(decision))
        .toBytes();
  }

  private static <S> S restore(byte[] stored, Class<S> type) {
    Codec<S> codec = Codecs.forType(type);
    new StateRewriter(stored, StoredState.getSchema(codec), DiscardDecision.NONE).checkReadable();
    return Codecs.fromBytes(codec, StoredState.fromBytes(stored).value());
  }

  private static New.Player createPlayer(New.Tier tier, New.Item bagItem) {
    return new New.Player(
        tier,
        new New.Item(1, 10),
        Optional.of(new New.Cat(2, "Tom")),
        Map.of("a", new New.Item(3, 30), "b", new New.Item(4, 40)),
        List.of(bagItem));
  }

  @Test
  void keepsAppendedComponentsThroughRepeatedRewrites() {
    byte[] once = save(save(null, NEW_WALLET), new Old.Wallet(5, 5));
    byte[] twice = save(once, new Old.Wallet(7, 8));

    assertThat(twice).hasSameSizeAs(once);
    assertThat(restore(twice, Old.Wallet.class)).isEqualTo(new Old.Wallet(7, 8));
    assertThat(restore(twice, New.Wallet.class))
        .isEqualTo(
            new New.Wallet(7, 8, New.Tier.GOLD, NEW_WALLET.ids(), Instant.EPOCH, BigDecimal.TEN));
    assertThatThrownBy(() -> restore(twice, Diverged.class)).hasMessageContaining("'tier'");
  }

  @Test
  void keepsAppendedComponentsOfAStateWithoutASchema() {
    byte[] stored = Codecs.toBytes(Codecs.forType(New.Wallet.class), NEW_WALLET);

    assertThat(
            restore(
                save(save(stored, new Old.Wallet(9, 9)), new Old.Wallet(1, 2)), New.Wallet.class))
        .isEqualTo(NEW_WALLET);
    assertThat(restore(stored, Swapped.class)).isEqualTo(new Swapped(1, 2));
  }

  private static Stream<Arguments> listPlayersWithOneNewComponent() {
    New.Item item = new New.Item(1, 7);
    Optional<New.Pet> cat = Optional.of(new New.Cat(1, "Tom"));
    return Stream.of(
        Arguments.of(
            new New.Player(null, item, Optional.empty(), Map.of(), List.of()), "state.hand.level"),
        Arguments.of(new New.Player(null, null, cat, Map.of(), List.of()), "state.pet[].Cat.name"),
        Arguments.of(
            new New.Player(null, null, Optional.empty(), Map.of("a", item), List.of()),
            "state.chest[].level"),
        Arguments.of(
            new New.Player(null, null, Optional.empty(), Map.of(), List.of(item)),
            "state.bag[].level"));
  }

  @ParameterizedTest
  @MethodSource("listPlayersWithOneNewComponent")
  void readsButDoesNotReplaceAStateWithANestedUnknownComponent(New.Player player, String path) {
    byte[] stored = save(null, player);
    Old.Player read = restore(stored, Old.Player.class);

    assertThatThrownBy(() -> save(stored, read))
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContainingAll("would lose " + path, "--discard-new-components");
  }

  @Test
  void replacesAStateWhoseNestedUnknownComponentsAreEmpty() {
    New.Player player =
        new New.Player(
            null, new New.Item(1, 0), Optional.of(new New.Cat(2, null)), Map.of(), List.of());
    byte[] stored = save(null, player);

    assertThat(restore(save(stored, restore(stored, Old.Player.class)), New.Player.class))
        .isEqualTo(player);
  }

  @Test
  void discardsOnlyFromStatesThatTheDecisionCovers() {
    New.Player player = createPlayer(New.Tier.BASIC, new New.Item(5, 50));
    Old.Player read = restore(save(null, player), Old.Player.class);
    DiscardDecision reader = DiscardDecision.of(10, /* generation= */ 12);

    for (DiscardDecision earlierWriter :
        List.of(DiscardDecision.NONE, DiscardDecision.of(10, 10), DiscardDecision.of(4, 8))) {
      byte[] rewritten = save(save(null, player, earlierWriter), read, reader);
      assertThat(restore(rewritten, New.Player.class).bag()).containsExactly(new New.Item(5, 0));
    }
    for (DiscardDecision laterWriter :
        List.of(DiscardDecision.of(10, 11), DiscardDecision.of(20, 15))) {
      assertThatThrownBy(() -> save(save(null, player, laterWriter), read, reader))
          .hasMessageContaining("would lose");
    }
  }

  record OldTree(List<OldTree> children) {}

  record NewTree(List<NewTree> children, int weight) {}

  @Test
  void keepsTheOutermostComponentOfARecursiveTypeButNoNestedOne() {
    NewTree tree = new NewTree(List.of(new NewTree(List.of(), 0)), 9);
    OldTree read = new OldTree(List.of(new OldTree(List.of())));

    assertThat(restore(save(save(save(null, tree), read), read), NewTree.class)).isEqualTo(tree);
    assertThatThrownBy(() -> save(save(null, new NewTree(List.of(tree), 0)), read))
        .hasMessageContaining("state.children[].weight");
  }

  @Test
  void namesAnEnumConstantThatThisReleaseLacks() {
    byte[] stored = save(null, createPlayer(New.Tier.GOLD, new New.Item(5, 0)));

    assertThatThrownBy(() -> restore(stored, Old.Player.class))
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining("state.tier is GOLD");
  }

  @Test
  void refusesSwappedRetypedAndOverflowingComponents() {
    byte[] stored = save(null, new Old.Wallet(1, 1L << 40));

    assertThatThrownBy(() -> restore(stored, Swapped.class))
        .hasMessageContaining("written as the primitive 'coins' and read as the primitive 'gems'");
    assertThatThrownBy(() -> save(stored, new Swapped(0, 0)))
        .hasMessageContaining("cannot be replaced");
    assertThatThrownBy(() -> restore(stored, Retyped.class))
        .hasMessageContaining("state.gems is written as long and read as double");
    assertThatThrownBy(() -> restore(stored, Narrowed.class))
        .hasMessageContaining("state.gems does not fit in int");
  }

  @Test
  void acceptsWidenedAndRenamedComponentsInBothDirections() {
    assertThat(restore(save(null, new Narrowed(1, 2)), Old.Wallet.class))
        .isEqualTo(new Old.Wallet(1, 2));
    assertThat(restore(save(null, new Old.Wallet(1, 2)), Narrowed.class))
        .isEqualTo(new Narrowed(1, 2));
    assertThat(restore(save(null, new Old.Wallet(1, 2)), Renamed.class))
        .isEqualTo(new Renamed(1, 2));
    assertThat(restore(save(null, new Renamed(1, 2)), Old.Wallet.class))
        .isEqualTo(new Old.Wallet(1, 2));
  }

  @Test
  void keepsNoCopyOfAStateWithoutUnknownComponents() {
    StoredState state = StoredState.encode(Codecs.forType(byte[].class), new byte[1_000]);

    StateRewriter rewriter =
        new StateRewriter(state.toBytes(), state.schema(), DiscardDecision.NONE);

    assertThat(rewriter).extracting("unknownComponents").isNull();
  }
}
