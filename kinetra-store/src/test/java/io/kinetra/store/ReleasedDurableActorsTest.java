package io.kinetra.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.Writer;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the tables that build 5c0f94f wrote for two durable actors. They are never regenerated. */
class ReleasedDurableActorsTest {
  record Balance(long coins, int reminderCount) {}

  private static final Codec<Balance> CODEC = Codecs.forType(Balance.class);

  private JdbcCheckpointStore store;

  @BeforeEach
  void copyTables(@TempDir Path directory) throws Exception {
    try (InputStream input = getClass().getResourceAsStream("durable-actors-1.db")) {
      Files.copy(input, directory.resolve("copy.db"));
    }
    store = JdbcCheckpointStore.openEmbedded(directory.resolve("copy.db"));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource({
    "guild, red, 272, 2027-01-08T18:17:59.313788547Z",
    "wallet, ada, 137, 2027-01-08T18:17:59.331375069Z"
  })
  void readsTheStateAndItsReminders(String kind, String name, long coins, Instant interestTime)
      throws Exception {
    byte[] bytes = store.load(new Writer(kind, name, store.getHighestToken() + 1, 5)).state();
    new StateRewriter(bytes, StoredState.getSchema(CODEC), DiscardDecision.NONE).checkRewritable();
    DurableState<Balance> state = new DurableState<>(CODEC, () -> null, bytes);

    assertThat(state.getValue()).isEqualTo(new Balance(coins, 13));
    assertThat(state.reminders.copyDueTimes())
        .isEqualTo(
            Map.of("expiry", Instant.parse("2100-01-01T00:00:00Z"), "interest", interestTime));
    assertThat(state.encode().toBytes()).isEqualTo(bytes);
  }

  @Test
  void takesTheWakeUpOfAReminderWhenItIsDue() throws Exception {
    long dueMillis = 1_799_432_276_332L;

    assertThat(store.takeWakeUps(new Poll("wallet", dueMillis - 1, "", false, List.of())))
        .isEmpty();
    assertThat(store.takeWakeUps(new Poll("wallet", dueMillis, "", false, List.of())))
        .containsExactly("ada");
  }

  @Test
  void wakesTheActorOfARestartedHost() throws Exception {
    assertThat(store.takeWakeUps(new Poll("guild", 1, "127.0.0.1:14866", true, List.of())))
        .containsExactly("red");
  }
}
