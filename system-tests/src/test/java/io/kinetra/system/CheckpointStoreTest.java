package io.kinetra.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.store.CheckpointStore;
import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.Transfer;
import io.kinetra.store.CheckpointStore.WakeUp;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The contract of {@link CheckpointStore}, for every implementation. */
class CheckpointStoreTest {
  @TempDir static Path directory;
  private static PostgresServer postgres;
  private static PgBouncer pooler;

  @BeforeAll
  static void startPostgres() throws Exception {
    postgres = new PostgresServer();
    postgres.execute("CREATE DATABASE pooled");
    pooler = new PgBouncer(postgres);
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    pooler.close();
    postgres.close();
  }

  static Stream<Named<CheckpointStore>> openStores() {
    return Stream.of(
        Named.of("memory", new InMemoryCheckpointStore()),
        Named.of("sqlite", JdbcCheckpointStore.openEmbedded(directory.resolve("odd name?.db"))),
        Named.of("postgresql", JdbcCheckpointStore.open(postgres.getUrl())),
        Named.of(
            "pgbouncer",
            JdbcCheckpointStore.open(pooler.getUrl().replace("/postgres?", "/pooled?"))));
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
  void releasesOnlyItsOwnClaimOfANameThatWasNeverSaved(CheckpointStore store) throws Exception {
    long token = 1L << 50;
    List<String> names = List.of("only-read", "read-and-saved", "read-and-deleted", "read-twice");
    List<Writer> readers = names.stream().map(name -> new Writer("match", name, token, 7)).toList();
    assertThat(store.loadAll(readers)).allMatch(CheckpointStore.Loaded::isNew);
    save(store, readers.get(1), 1, "saved");
    save(store, readers.get(2), 1, null);
    assertThat(store.load(createWriter("read-twice", token + 1)).isNew()).isFalse();

    store.releaseAll(readers);

    assertThat(store.loadAll(names.stream().map(name -> createWriter(name, 1)).toList()))
        .extracting(CheckpointStore.Loaded::isOwner)
        .containsExactly(true, false, false, false);
  }

  @Test
  void keepsTheHighestTokenOfAReleasedName() throws Exception {
    try (JdbcCheckpointStore store = JdbcCheckpointStore.openEmbedded(directory.resolve("r.db"))) {
      Writer reader = createWriter("a", 1L << 50);
      store.load(reader);

      store.releaseAll(List.of(reader));

      assertThat(store.getHighestToken()).isEqualTo(reader.fencingToken());
    }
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
  void transfersAClaimOnlyFromItsHolder(CheckpointStore store) throws Exception {
    Writer rival = createWriter("taken", 12);
    Writer source = createWriter("moved", 12);
    save(store, rival, 1, "rival");
    save(store, source, 1, "source");
    List<Transfer> transfers =
        List.of(
            new Transfer(11, createWriter("taken", 20)),
            new Transfer(12, createWriter("moved", 20)));

    assertThat(store.transferAll(transfers)).containsExactly(false, true);
    assertThat(store.transferAll(transfers)).as("repeated").containsExactly(false, true);

    assertThat(save(store, rival, 2, "later")).isTrue();
    assertThat(save(store, source, 2, "late")).isFalse();
    assertThat(loadText(store, createWriter("moved", 20))).isEqualTo("source");
  }

  private static Write createWakeUp(String kind, String name, long token, WakeUp wakeUp) {
    return new Write(new Writer(kind, name, token), 1, null, wakeUp);
  }

  private static List<String> poll(
      CheckpointStore store,
      String kind,
      long nowMillis,
      String host,
      Poll.Running... runningActors)
      throws Exception {
    return store.takeWakeUps(new Poll(kind, nowMillis, host, false, List.of(runningActors)));
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void leasesDueWakeUpsUntilTheirOwnerReplacesThem(CheckpointStore store) throws Exception {
    WakeUp never = new WakeUp(WakeUp.NEVER, WakeUp.NEVER, "");
    store.saveAll(
        List.of(
            createWakeUp("alarm", "plain", 2, null),
            createWakeUp("alarm", "Zo\u00eb\0", 2, new WakeUp(100, 100, "")),
            createWakeUp("alarm", "later", 2, new WakeUp(1_000, 1_000, "")),
            createWakeUp("other", "a", 2, new WakeUp(0, 0, ""))));

    assertThat(poll(store, "alarm", 99, "")).isEmpty();
    assertThat(poll(store, "alarm", 100, "")).containsExactly("Zo\u00eb\0");
    assertThat(poll(store, "alarm", 1_000, "")).containsExactly("later");
    assertThat(store.save(createWakeUp("alarm", "later", 1, never))).as("a predecessor").isFalse();
    store.save(createWakeUp("alarm", "later", 3, null));
    store.save(createWakeUp("alarm", "Zo\u00eb\0", 3, never));

    assertThat(poll(store, "alarm", 2_999, "")).isEmpty();
    assertThat(poll(store, "alarm", 3_000, "")).containsExactly("later");
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void wakesTheActorsOfASilentOrRestartedHost(CheckpointStore store) throws Exception {
    store.save(createWakeUp("world", "a", 1, new WakeUp(WakeUp.NEVER, 300_000, "host-a")));
    store.save(createWakeUp("world", "b", 1, new WakeUp(WakeUp.NEVER, 300_000, "host-b")));
    assertThat(poll(store, "world", 0, "host-a")).isEmpty();
    assertThat(poll(store, "world", 4_000, "host-b")).isEmpty();

    assertThat(poll(store, "world", 4_001, "host-b")).containsExactly("a");
    assertThat(poll(store, "world", 5_000, "host-a", new Poll.Running("a", 6_001, "host-a", 1)))
        .isEmpty();
    assertThat(poll(store, "world", 7_000, "host-b")).as("postponed").isEmpty();

    assertThat(store.takeWakeUps(new Poll("world", 8_000, "host-b", true, List.of())))
        .containsExactly("b");
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void repeatsAWakeUpUntilTheRunningActivationHasClaimedItAndNamedItsHost(CheckpointStore store)
      throws Exception {
    List<String> names = List.of("low-token", "other-host", "owner");
    for (String name : names) {
      store.save(createWakeUp("realm", name, 5, new WakeUp(WakeUp.NEVER, 0, "host-a")));
    }
    assertThat(poll(store, "realm", 0, "host-a")).containsExactlyInAnyOrderElementsOf(names);

    poll(
        store,
        "realm",
        1_000,
        "host-a",
        new Poll.Running("low-token", 2_000, "host-a", 4),
        new Poll.Running("other-host", 2_000, "host-b", 5),
        new Poll.Running("owner", 2_000, "host-a", 5));

    assertThat(poll(store, "realm", 2_000, "host-a"))
        .containsExactlyInAnyOrder("low-token", "other-host");
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void wakesAnActorThatHasStoppedOnALiveHostOrWhoseHostNeverPolled(CheckpointStore store)
      throws Exception {
    for (String name : List.of("stopped", "running", "moved")) {
      String host = name.equals("moved") ? "host-b" : "host-a";
      store.save(createWakeUp("zone", name, 1, new WakeUp(WakeUp.NEVER, 300_000, host)));
    }

    assertThat(
            store.takeWakeUps(
                new Poll("zone", 0, "host-a", false, List.of(), List.of("stopped", "moved"))))
        .containsExactly("stopped");
    assertThat(poll(store, "zone", 1_000, "host-a")).containsExactly("moved");
  }

  @ParameterizedTest
  @MethodSource("openStores")
  void revokesTheLeasesOfAClockThatWasAhead(CheckpointStore store) throws Exception {
    store.save(createWakeUp("clock", "a", 1, new WakeUp(20_000, 20_000, "")));
    assertThat(poll(store, "clock", 3_600_000, "")).containsExactly("a");

    assertThat(poll(store, "clock", 3_000, "")).isEmpty();
    assertThat(poll(store, "clock", 20_000, "")).containsExactly("a");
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
