package io.kinetra.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.random.SeededRandom;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CodecsTest {
  enum Team {
    RED,
    BLUE
  }

  sealed interface Command {}

  record Move(
      int x, long y, float speed, double angle, char key, byte mask, short level, boolean isRunning)
      implements Command {}

  record Join(String player, Team team, Optional<String> clan, Map<String, Integer> scores)
      implements Command {}

  record Batch(List<Command> commands) implements Command {}

  enum Signal implements Command {
    PAUSE
  }

  record OldState(int tick) {}

  record NewState(int tick, long seed, List<String> players, String mode) {}

  record Unsupported(Queue<String> tags) {}

  record Receipt(UUID id, Instant time, Duration validity, BigDecimal price, Set<String> tags) {}

  record Samples(
      boolean[] flags,
      short[] levels,
      char[] keys,
      int[] counts,
      long[] times,
      float[] speeds,
      double[] angles) {}

  record Invite(ActorRef<Invite, Long> host, List<ActorRef<?, ?>> guests) {}

  record Tree(int value, Tree left, List<Tree> children) {}

  record Positive(int value) {
    Positive {
      if (value <= 0) {
        throw new IllegalArgumentException("value=" + value + " must be > 0");
      }
    }
  }

  private static final ActorKind<Invite, Long> LOBBY =
      ActorKind.of(
          "lobby",
          Codecs.forType(Invite.class, () -> List.of(CodecsTest.LOBBY)),
          Codecs.LONG,
          () -> (context, message, reply) -> {});

  private static final Codec<Command> CODEC = Codecs.forType(Command.class);
  private static final Command SAMPLE =
      new Batch(
          List.of(
              new Move(-5, Long.MIN_VALUE, 1.5f, -0.25, '\u20ac', (byte) -1, Short.MAX_VALUE, true),
              new Join("J\u00fcrgen", Team.BLUE, Optional.of("x"), Map.of("round", 3)),
              new Join(null, null, Optional.empty(), Map.of()),
              new Batch(List.of(Signal.PAUSE))));

  @Test
  void roundTripsEverySupportedType() {
    assertThat(Codecs.fromBytes(CODEC, Codecs.toBytes(CODEC, SAMPLE))).isEqualTo(SAMPLE);
  }

  private static <T> T roundTrip(Class<T> type, T value) {
    return Codecs.fromBytes(Codecs.forType(type), Codecs.toBytes(Codecs.forType(type), value));
  }

  @Test
  void roundTripsLibraryTypesAtTheirExtremes() {
    for (Receipt receipt :
        List.of(
            new Receipt(
                new UUID(-1, 7),
                Instant.MAX,
                Duration.ofNanos(-1),
                new BigDecimal("-19.90"),
                Set.of("a", "b")),
            new Receipt(
                null,
                Instant.MIN,
                Duration.ofSeconds(Long.MAX_VALUE),
                new BigDecimal("1e400"),
                Set.of()))) {
      assertThat(roundTrip(Receipt.class, receipt)).isEqualTo(receipt);
    }
    assertThatThrownBy(() -> roundTrip(BigDecimal.class, new BigDecimal("1e999999999")))
        .hasMessageContaining("scale=-999999999");
  }

  @Test
  void roundTripsPrimitiveArrays() {
    Samples samples =
        new Samples(
            new boolean[] {true, false},
            new short[] {Short.MIN_VALUE},
            new char[] {Character.MAX_VALUE},
            new int[] {Integer.MIN_VALUE, 0},
            new long[] {Long.MAX_VALUE},
            new float[] {1.5f},
            new double[0]);

    assertThat(roundTrip(Samples.class, samples)).usingRecursiveComparison().isEqualTo(samples);
  }

  @Test
  void encodesEqualSetsToEqualBytes() {
    Codec<Receipt> codec = Codecs.forType(Receipt.class);

    assertThat(
            Codecs.toBytes(
                codec, new Receipt(null, null, null, null, new LinkedHashSet<>(List.of("a", "b")))))
        .isEqualTo(
            Codecs.toBytes(
                codec,
                new Receipt(null, null, null, null, new LinkedHashSet<>(List.of("b", "a")))));
  }

  @Test
  void roundTripsReferencesOfDeclaredKindsOnly() {
    Invite invite = new Invite(LOBBY.getRef("main").pinTo(7), List.of(LOBBY.getRef("other")));

    assertThat(Codecs.fromBytes(LOBBY.messageCodec(), Codecs.toBytes(LOBBY.messageCodec(), invite)))
        .isEqualTo(invite);
    assertThatThrownBy(() -> roundTrip(Invite.class, invite))
        .hasMessageContaining("Codecs.forType(type, kinds)");
  }

  @Test
  void roundTripsARecordThatContainsItself() {
    Tree leaf = new Tree(1, null, List.of());
    Tree tree = new Tree(2, leaf, List.of(leaf, new Tree(3, leaf, List.of())));

    assertThat(roundTrip(Tree.class, tree)).isEqualTo(tree);
  }

  @Test
  void reportsAConstructorsRejectionAsMalformedInput() {
    byte[] bytes = Codecs.toBytes(Codecs.forType(OldState.class), new OldState(0));

    assertThatThrownBy(() -> Codecs.fromBytes(Codecs.forType(Positive.class), bytes))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("value=0 must be > 0");
  }

  @Test
  void readsRecordsOfOlderAndNewerReleases() {
    Codec<OldState> oldCodec = Codecs.forType(OldState.class);
    Codec<NewState> newCodec = Codecs.forType(NewState.class);

    assertThat(Codecs.fromBytes(newCodec, Codecs.toBytes(oldCodec, new OldState(7))))
        .isEqualTo(new NewState(7, 0, List.of(), null));
    assertThat(
            Codecs.fromBytes(
                oldCodec, Codecs.toBytes(newCodec, new NewState(7, 1, List.of("a"), "b"))))
        .isEqualTo(new OldState(7));
  }

  @Test
  void namesAnUnsupportedComponent() {
    assertThatThrownBy(() -> Codecs.forType(Unsupported.class))
        .hasMessageContaining("Unsupported.tags")
        .hasMessageContaining("java.util.Queue");
  }

  @Test
  void refusesNestingBeyondTheLimit() {
    Command nested = Signal.PAUSE;
    for (int depth = 0; depth < 64; depth++) {
      nested = new Batch(List.of(nested));
    }
    Command tooDeep = new Batch(List.of(nested));

    assertThat(Codecs.fromBytes(CODEC, Codecs.toBytes(CODEC, nested))).isEqualTo(nested);
    assertThatThrownBy(() -> Codecs.toBytes(CODEC, tooDeep)).hasMessageContaining("deeper than 64");
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = Codecs.toBytes(CODEC, SAMPLE);
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Codecs.fromBytes(CODEC, prefix))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  @Test
  void throwsOnlyMalformedMessageExceptionForAlteredBytes() {
    SeededRandom random = new SeededRandom(1);
    int rejectedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Codecs.toBytes(CODEC, SAMPLE);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextLong();
      try {
        Codecs.fromBytes(CODEC, bytes);
      } catch (MalformedMessageException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isBetween(1_000, 19_000);
  }

  record Gem(String color) {}

  record CutGem(String color, int carats) {}

  record Vault(List<String> seats, Set<Gem> gems, Map<Gem, Long> counts) {}

  record CutVault(List<String> seats, Set<CutGem> gems, Map<CutGem, Long> counts) {}

  private static <W, R> R convertValue(Class<W> writtenType, W value, Class<R> readType) {
    return Codecs.fromBytes(
        Codecs.forType(readType), Codecs.toBytes(Codecs.forType(writtenType), value));
  }

  @Test
  void refusesElementsAndKeysThatDifferOnlyInUnknownComponents() {
    CutGem small = new CutGem("red", 1);
    CutGem large = new CutGem("red", 9);
    CutVault withSet = new CutVault(List.of(), Set.of(small, large), Map.of());
    CutVault withMap = new CutVault(List.of(), Set.of(), Map.of(small, 1L, large, 2L));

    assertThatThrownBy(() -> convertValue(CutVault.class, withSet, Vault.class))
        .hasMessageContaining("Vault.gems");
    assertThatThrownBy(() -> convertValue(CutVault.class, withMap, Vault.class))
        .hasMessageContaining("Vault.counts");
  }

  @Test
  void opensASetInWhichAnEarlierReleaseReplacedTwoSurrogatesByQuestionMarks() {
    byte[] bytes = HexFormat.of().parseHex("11000000" + "00" + "0102" + "0300000001013f".repeat(2));

    assertThat(Codecs.fromBytes(Codecs.forType(Vault.class), bytes).gems())
        .containsExactly(new Gem("?"));
  }

  @Test
  void keepsUnpairedSurrogates() {
    for (String text :
        List.of("a\ud83d", "\udd25\ud83d", "\ufffd\ud83d\ud83d\udd25?\udfff\ud7ff")) {
      Vault vault = new Vault(List.of(text), Set.of(), Map.of());
      assertThat(convertValue(Vault.class, vault, Vault.class)).isEqualTo(vault);
      assertThat(Codecs.fromBytes(Codecs.STRING, Codecs.toBytes(Codecs.STRING, text)))
          .isEqualTo(text);
    }
  }

  @Test
  void keepsNullsInCollections() {
    Vault vault =
        new Vault(
            Arrays.asList("ada", null),
            new HashSet<>(Arrays.asList(null, new Gem("red"))),
            new HashMap<>());
    vault.counts().put(null, 1L);
    vault.counts().put(new Gem("red"), null);

    assertThat(convertValue(Vault.class, vault, Vault.class)).isEqualTo(vault);
  }

  @Test
  void decodesModifiableCollections() {
    Vault empty = new Vault(List.of(), Set.of(), Map.of());
    Vault withoutComponents = Codecs.fromBytes(Codecs.forType(Vault.class), new byte[4]);
    for (Vault vault : List.of(convertValue(Vault.class, empty, Vault.class), withoutComponents)) {
      assertThat(vault.seats().add("eve") && vault.gems().add(new Gem("red"))).isTrue();
      assertThat(vault.counts().put(new Gem("red"), 1L)).isNull();
    }
  }
}
