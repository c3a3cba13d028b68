package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a table that release 0.1.0 wrote, and pins the format of today's states. */
class ReleasedTableTest {
  private static final long FIRST_TOKEN = 41L << 36;
  private static final long NEW_TOKEN = FIRST_TOKEN + 100;

  enum Team {
    RED,
    BLUE
  }

  sealed interface Item {}

  record Sword(int damage, float weight) implements Item {}

  record Bag(List<Item> items) implements Item {}

  enum Token implements Item {
    GOLD
  }

  record Profile(
      String player,
      long coins,
      boolean isOnline,
      byte flags,
      short level,
      char rank,
      double rating,
      Integer streak,
      byte[] avatar,
      Team team,
      Optional<String> clan,
      Map<String, Integer> scores,
      Item item) {}

  private static final Codec<Profile> CODEC = Codecs.forType(Profile.class);
  private static final Profile PROFILE =
      new Profile(
          "Zo\u00eb",
          -5_000_000_000L,
          true,
          (byte) -1,
          (short) 300,
          '\u20ac',
          1500.25,
          3,
          new byte[] {1, 2},
          Team.BLUE,
          Optional.of("x"),
          Map.of("round", 3),
          new Bag(List.of(new Sword(9, 1.5f), Token.GOLD)));

  @TempDir Path directory;
  private JdbcCheckpointStore store;

  @BeforeEach
  void copyTable() throws Exception {
    try (InputStream input = getClass().getResourceAsStream("checkpoints-0.1.0.db")) {
      Files.copy(input, directory.resolve("copy.db"));
    }
    store = JdbcCheckpointStore.openEmbedded(directory.resolve("copy.db"));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  private <S> S restore(String kind, String name, Codec<S> codec) throws Exception {
    byte[] bytes = store.load(new Writer(kind, name, NEW_TOKEN, 5)).state();
    new StateRewriter(bytes, StoredState.getSchema(codec), DiscardDecision.NONE).checkRewritable();
    return Codecs.fromBytes(codec, StoredState.fromBytes(bytes).value());
  }

  @Test
  void readsEveryRow() throws Exception {
    assertThat(store.getHighestToken()).isEqualTo(FIRST_TOKEN + 4);
    assertThat(restore("profile", "Zo\u00eb", CODEC)).usingRecursiveComparison().isEqualTo(PROFILE);
    assertThat(restore("profile", "blank", CODEC))
        .isEqualTo(
            new Profile(
                null,
                0,
                false,
                (byte) 0,
                (short) 0,
                '\0',
                0,
                null,
                null,
                null,
                Optional.empty(),
                Map.of(),
                null));
    assertThat(restore("counter", "c", Codecs.LONG)).isEqualTo(42);
    assertThat(store.load(new Writer("profile", "deleted", NEW_TOKEN, 5)))
        .isEqualTo(new CheckpointStore.Loaded(true, null, NEW_TOKEN));
  }

  @Test
  void encodesTheSameBytes() throws Exception {
    assertThat(Codecs.toBytes(CODEC, PROFILE))
        .isEqualTo(store.load(new Writer("profile", "Zo\u00eb", NEW_TOKEN, 5)).state());
  }

  @Test
  void refusesAnActivationThatRepeatsAStoredToken() throws Exception {
    Writer writer = new Writer("counter", "c", FIRST_TOKEN + 4, 5);

    assertThat(store.load(writer).isOwner()).isFalse();
    assertThat(store.save(new Write(writer, 9, new byte[1]))).isFalse();
    assertThat(restore("counter", "c", Codecs.LONG)).isEqualTo(42);
  }

  @Test
  void pinsTheRowOfTheStoreId() throws Exception {
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("copy.db"));
        Statement statement = connection.createStatement()) {
      statement.execute(
          "INSERT INTO kinetra_checkpoint_v1 (kind, name, fencing_token, sequence)"
              + " VALUES ('kinetra.store_id', x'', 0, 5000000000)");
    }

    assertThat(store.getStoreId()).isEqualTo(5_000_000_000L);
  }

  @Test
  void pinsTheFormatOfAStateWithItsSchema() {
    Codec<Sword> codec = Codecs.forType(Sword.class);
    byte[] bytes = StoredState.encode(codec, new Sword(9, 1.5f)).toBytes();

    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo(
            "05000000120000c03f"
                + "01"
                + "1b030b020664616d616765000100067765696768740002000300"
                + "0600"
                + "00000000"
                + "09000000"
                + "4b4e5452419dc0ff");
    assertThat(Codecs.fromBytes(codec, bytes)).isEqualTo(new Sword(9, 1.5f));
  }
}
