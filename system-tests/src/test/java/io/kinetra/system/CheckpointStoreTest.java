package io.kinetra.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.store.CheckpointStore;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.InMemoryCheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The contract of {@link CheckpointStore}, for every implementation. */
class CheckpointStoreTest {
  @TempDir static Path directory;
  private static PostgresServer postgres;

  @BeforeAll
  static void startPostgres() throws Exception {
    postgres = new PostgresServer();
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    postgres.close();
  }

  static Stream<Named<CheckpointStore>> openStores() {
    return Stream.of(
        Named.of("memory", new InMemoryCheckpointStore()),
        Named.of("sqlite", JdbcCheckpointStore.openEmbedded(directory.resolve("odd name?.db"))),
        Named.of("postgresql", JdbcCheckpointStore.open(postgres.getUrl())));
  }

  private static Writer createWriter(String name, long token) {
    return new Writer("match", name, token);
  }

  private static boolean save(CheckpointStore store, Writer writer, long sequence, String state)
      throws Exception {
    return store.save(new Write(writer, sequence, state == null ? null : state.getBytes(UTF_8)));
  }

  private static String loadText(CheckpointStore store, Writer writer) throws Exception {
    CheckpointStore.Loaded loaded = store.load(writer);
    assertThat(loaded.isOwner()).isTrue();
    return loaded.state() == null ? null : new String(loaded.state(), UTF_8);
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void rejectsAPredecessorOnceItsSuccessorHasLoaded(CheckpointStore store) throws Exception {
    Writer predecessor = createWriter("late", 1);
    Writer successor = createWriter("late", 2);
    assertThat(loadText(store, predecessor)).isNull();
    assertThat(save(store, predecessor, 5, "confirmed")).isTrue();

    assertThat(loadText(store, successor)).isEqualTo("confirmed");

    assertThat(save(store, predecessor, 6, "late")).isFalse();
    assertThat(store.load(predecessor).isOwner()).isFalse();
    assertThat(loadText(store, successor)).isEqualTo("confirmed");
    assertThat(save(store, successor, 1, "next")).isTrue();
    assertThat(loadText(store, successor)).isEqualTo("next");
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void keepsTheLaterOfTwoReorderedWrites(CheckpointStore store) throws Exception {
    Writer writer = createWriter("reordered", 1);

    assertThat(save(store, writer, 2, "second")).isTrue();
    assertThat(loadText(store, writer)).isEqualTo("second");
    assertThat(save(store, writer, 1, "first")).isFalse();
    assertThat(save(store, writer, 2, "second")).as("a repeated write").isTrue();

    assertThat(loadText(store, writer)).isEqualTo("second");
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void rejectsAnotherActivationWithTheSameToken(CheckpointStore store) throws Exception {
    Writer owner = new Writer("match", "equal", 5, 20);
    assertThat(save(store, owner, 3, "confirmed")).isTrue();

    for (int claimId : new int[] {0, 19, 21, Writer.MAX_CLAIM_ID}) {
      Writer other = new Writer("match", "equal", 5, claimId);
      assertThat(store.load(other)).isEqualTo(new CheckpointStore.Loaded(false, null, 5));
      assertThat(save(store, other, 1, "lost")).isFalse();
      assertThat(save(store, other, 4, "lost")).isFalse();
    }

    assertThat(loadText(store, owner)).isEqualTo("confirmed");
    assertThat(save(store, owner, 2, "earlier")).isFalse();
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void givesEachRowOfABatchItsOwnResult(CheckpointStore store) throws Exception {
    Writer fenced = createWriter("batch-z", 1);
    Writer first = createWriter("batch-y", 1);
    Writer second = createWriter("batch-x", 1);
    Writer successor = createWriter("batch-z", Long.MAX_VALUE);
    store.load(successor);

    assertThat(
            store.saveAll(
                List.of(
                    new Write(first, 2, new byte[] {2}),
                    new Write(fenced, 1, new byte[] {9}),
                    new Write(second, 1, null),
                    new Write(first, 1, new byte[] {1}),
                    new Write(second, 2, new byte[] {3}))))
        .containsExactly(true, false, true, false, true);
    assertThat(store.loadAll(List.of(fenced, first, second, successor)))
        .extracting(CheckpointStore.Loaded::state)
        .containsExactly(null, new byte[] {2}, new byte[] {3}, null);
    assertThat(store.getHighestToken()).isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void keepsTheTokenOfADeletedCheckpoint(CheckpointStore store) throws Exception {
    save(store, createWriter("deleted", 2), 1, "state");
    save(store, createWriter("deleted", 2), 2, null);

    assertThat(save(store, createWriter("deleted", 1), 9, "late")).isFalse();
    assertThat(loadText(store, createWriter("deleted", 3))).isNull();
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void treatsNamesAsTextAndKeepsAnEmptyState(CheckpointStore store) throws Exception {
    List<String> names =
        List.of("a\0b", "a\0c", "'; DROP TABLE kinetra_checkpoint_v1; --", "1", "01", "A", "a");
    for (String name : names) {
      save(store, createWriter(name, 1), 1, name);
    }
    save(store, createWriter("empty", 1), 1, "");

    for (String name : names) {
      assertThat(loadText(store, createWriter(name, 2))).isEqualTo(name);
    }
    assertThat(loadText(store, createWriter("empty", 2))).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void loadsTheLastConfirmedWriteOfARacingPredecessor(CheckpointStore store) throws Exception {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      for (int round = 0; round < 10; round++) {
        Writer predecessor = createWriter("race-" + round, 1);
        CompletableFuture<Void> firstWrite = new CompletableFuture<>();
        Future<Long> lastConfirmed =
            executor.submit(
                () -> {
                  long sequence = 0;
                  while (save(store, predecessor, sequence + 1, Long.toString(sequence + 1))) {
                    sequence++;
                    firstWrite.complete(null);
                    Thread.yield();
                  }
                  return sequence;
                });
        firstWrite.get(30, TimeUnit.SECONDS);

        String loaded = loadText(store, createWriter("race-" + round, 2));

        assertThat(loaded).isEqualTo(Long.toString(lastConfirmed.get()));
      }
    } finally {
      executor.shutdownNow();
    }
  }
}
