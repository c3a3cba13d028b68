package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.RenamedFrom;
import io.kinetra.core.codec.IncompatibleSchemaException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @SuppressWarnings("unchecked")
  private static <S> byte[] save(byte[] stored, S state) {
    Codec<S> codec = Codecs.forType((Class<S>) state.getClass());
    return new StateRewriter(stored, StoredState.getSchema(codec))
        .rewrite(StoredState.encode(codec, state))
        .toBytes();
  }

  private static <S> S restore(byte[] stored, Class<S> type) {
    Codec<S> codec = Codecs.forType(type);
    new StateRewriter(stored, StoredState.getSchema(codec)).checkReadable();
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

  @Test
  void keepsNestedComponentsByTheirLocation() {
    byte[] stored = save(null, createPlayer(New.Tier.BASIC, new New.Item(5, 0)));
    Old.Player changed =
        new Old.Player(
            Old.Tier.BASIC,
            new Old.Item(100),
            Optional.of(new Old.Cat(3)),
            Map.of("c", new Old.Item(6), "b", new Old.Item(400)),
            List.of(new Old.Item(7), new Old.Item(5)));

    assertThat(restore(save(stored, changed), New.Player.class))
        .isEqualTo(
            new New.Player(
                New.Tier.BASIC,
                new New.Item(100, 10),
                Optional.of(new New.Cat(3, "Tom")),
                Map.of("c", new New.Item(6, 0), "b", new New.Item(400, 40)),
                List.of(new New.Item(7, 0), new New.Item(5, 0))));
  }

  @Test
  void dropsTheComponentsOfARecordThatWasRemoved() {
    Codec<Old.Player> codec = Codecs.forType(Old.Player.class);
    StateRewriter rewriter =
        new StateRewriter(
            save(null, createPlayer(New.Tier.BASIC, new New.Item(5, 0))),
            StoredState.getSchema(codec));
    rewriter.rewrite(
        StoredState.encode(
            codec, new Old.Player(null, null, Optional.of(new Old.Dog(1)), Map.of(), List.of())));
    Old.Player refilled =
        new Old.Player(
            null,
            new Old.Item(1),
            Optional.of(new Old.Cat(1)),
            Map.of("a", new Old.Item(1)),
            List.of());

    assertThat(
            restore(
                rewriter.rewrite(StoredState.encode(codec, refilled)).toBytes(), New.Player.class))
        .isEqualTo(
            new New.Player(
                null,
                new New.Item(1, 0),
                Optional.of(new New.Cat(1, null)),
                Map.of("a", new New.Item(1, 0)),
                List.of()));
  }

  @Test
  void refusesARewriteThatWouldLoseAComponentOfAListElement() {
    byte[] stored = save(null, createPlayer(New.Tier.BASIC, new New.Item(5, 50)));
    Old.Player player = restore(stored, Old.Player.class);

    assertThatThrownBy(() -> save(stored, player))
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining("state.bag[] has the components [level]");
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

  /** An activation of the old release, which changes one decoded state. */
  private static final class OldActivation {
    private final Codec<Old.Player> codec = Codecs.forType(Old.Player.class);
    private final StateRewriter rewriter;
    final DurableState<Old.Player> state;
    final Map<String, Old.Item> chest;

    OldActivation() {
      byte[] stored = save(null, createPlayer(New.Tier.BASIC, new New.Item(5, 0)));
      rewriter = new StateRewriter(stored, StoredState.getSchema(codec));
      state = new DurableState<>(codec, () -> null, stored);
      state.trackRecords(rewriter);
      chest = state.getValue().chest();
    }

    New.Player persist() {
      StoredState encoded = state.encodeValue();
      encoded.checkUnambiguous();
      return restore(rewriter.rewrite(encoded).toBytes(), New.Player.class);
    }
  }

  @Test
  void keepsTheComponentsOfRecordsThatSwapTheirKeys() {
    OldActivation old = new OldActivation();
    old.chest.put("a", old.chest.put("b", old.chest.get("a")));

    assertThat(old.persist().chest())
        .isEqualTo(Map.of("a", new New.Item(4, 40), "b", new New.Item(3, 30)));
  }

  @Test
  void keepsTheComponentsOfRecordsThatExchangeTheirValues() {
    OldActivation old = new OldActivation();
    old.chest.putAll(Map.of("a", new Old.Item(4), "b", new Old.Item(3)));

    assertThat(old.persist().chest())
        .isEqualTo(Map.of("a", new New.Item(4, 30), "b", new New.Item(3, 40)));
  }

  @Test
  void followsARecordFromAMapToAComponentAndThroughItsUpdate() {
    OldActivation old = new OldActivation();
    Old.Player player = old.state.getValue();
    old.state.setValue(
        new Old.Player(
            null, old.chest.put("a", player.hand()), player.pet(), old.chest, List.of()));
    assertThat(old.persist().hand()).isEqualTo(new New.Item(3, 30));
    old.chest.put("a", new Old.Item(2));

    assertThat(old.persist().chest()).containsEntry("a", new New.Item(2, 10));
    assertThat(old.persist().pet()).contains(new New.Cat(2, "Tom"));
  }

  @Test
  void givesNoComponentsToARecordThatHadNone() {
    OldActivation old = new OldActivation();
    old.chest.put("a", old.state.getValue().bag().remove(0));

    assertThat(old.persist().chest()).containsEntry("a", new New.Item(5, 0));
  }

  @Test
  void takesBackAMoveWithItsState() {
    OldActivation old = new OldActivation();
    StoredState previous = old.state.encodeValue();
    old.chest.put("c", old.chest.remove("a"));
    old.persist();
    old.state.revertTo(previous);

    assertThat(old.persist().chest()).containsEntry("a", new New.Item(3, 30));
  }

  @Test
  void revertsToAStateWhoseComponentsWereAllRemoved() {
    OldActivation old = new OldActivation();
    old.state.setValue(new Old.Player(null, null, Optional.empty(), Map.of(), List.of()));
    StoredState emptied = old.state.encodeValue();
    old.state.setValue(
        new Old.Player(null, new Old.Item(9), Optional.empty(), Map.of(), List.of()));
    assertThat(emptied.unknownComponents().isEmpty()).isTrue();
    old.state.revertTo(old.state.encodeValue());

    assertThat(old.persist().hand()).isEqualTo(new New.Item(9, 0));
  }

  @Test
  void givesAMoveNoComponentsOfARemovedRecord() {
    OldActivation old = new OldActivation();
    old.chest.remove("a");
    old.persist();
    old.chest.put("a", new Old.Item(9));

    byte[] moved =
        old.rewriter
            .findMovableComponents(StoredState.getSchema(old.codec))
            .insertInto(Codecs.toBytes(old.codec, old.state.getValue()));

    assertThat(Codecs.fromBytes(Codecs.forType(New.Player.class), moved).chest())
        .isEqualTo(Map.of("a", new New.Item(9, 0), "b", new New.Item(4, 40)));
  }

  @Test
  void refusesANewRecordAtTheLocationOfOneThatHasJustMoved() {
    OldActivation old = new OldActivation();
    old.chest.put("c", old.chest.put("a", new Old.Item(9)));

    assertThatThrownBy(old::persist).hasMessageContaining("may be a copy");
  }

  @Test
  void refusesToMoveARecordThatMayBeAConstant() {
    OldActivation old = new OldActivation();
    old.chest.put("a", new Old.Item(9));
    old.persist();
    old.chest.put("b", old.chest.remove("a"));

    assertThatThrownBy(old::persist).hasMessageContaining("may have moved or be a constant");
  }

  @Test
  void refusesToMoveARecordIntoAList() {
    OldActivation old = new OldActivation();
    old.state.getValue().bag().add(old.chest.remove("a"));

    assertThatThrownBy(old::persist).hasMessageContaining("is in a list");
  }

  @Test
  @ExpectedToFail(
      value = "F21: a replacement is the same call as an update, which keeps the components",
      withExceptions = AssertionError.class)
  void givesNoComponentsToARecordThatReplacesAnother() {
    OldActivation old = new OldActivation();
    old.chest.put("a", new Old.Item(9));

    assertThat(old.persist().chest()).containsEntry("a", new New.Item(9, 0));
  }

  @Test
  void keepsNoCopyOfAStateWithoutUnknownComponents() {
    StoredState state = StoredState.encode(Codecs.forType(byte[].class), new byte[1_000]);

    StateRewriter rewriter = new StateRewriter(state.toBytes(), state.schema());

    assertThat(rewriter).extracting("unknownComponents").isNull();
  }
}
