package io.kinetra.benchmarks;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.KinetraNode;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * Short replicated matches for each CPU-second of PostgreSQL. A request starts a match, which
 * replicates 4 KiB and replies; half a second later it changes its state and stops. The three nodes
 * share this JVM, because only the database's time counts.
 */
final class MatchStartCase {
  private static final int STATE_LENGTH = 4_096;
  private static final int PACED_RATE = 600;
  private static final int PACED_COUNT = 6_000;
  private static final int BURST_COUNT = 30_000;
  private static final int MAX_PENDING_COUNT = 1_000;
  private static final Duration LIFETIME = Duration.ofMillis(500);
  private static final ActorKind<Long, Long> KIND =
      DurableKind.of("match", Codecs.BYTES, () -> new byte[0], Codecs.LONG, Codecs.LONG, Match::new)
          .withReplication()
          .toKind();

  /** Its message is the number of random words in the state, whose other bytes are 0. */
  private static final class Match implements DurableActor<byte[], Long, Long> {
    @Override
    public void onStart(DurableContext<byte[], Long, Long> context, StartReason reason) {}

    @Override
    public void onMessage(
        DurableContext<byte[], Long, Long> context, Long wordCount, Reply<Long> reply) {
      replicateState(context, wordCount.intValue());
      reply.send(wordCount);
      context.schedule(
          LIFETIME,
          () -> {
            replicateState(context, wordCount.intValue());
            context.stop();
          });
    }

    private static void replicateState(DurableContext<byte[], ?, ?> context, int wordCount) {
      ByteBuffer state = ByteBuffer.allocate(STATE_LENGTH);
      for (int index = 0; index < wordCount; index++) {
        state.putInt(index * (STATE_LENGTH / wordCount), context.getRandom().nextInt());
      }
      context.replicate(state.array());
    }
  }

  private final ResultTable table;
  private int nextName;

  MatchStartCase(ResultTable table) {
    this.table = table;
  }

  void measure() throws IOException, InterruptedException {
    try (DatabaseServer database = DatabaseServer.start();
        EmbeddedCluster cluster = new EmbeddedCluster(3, builder -> builder.addKind(KIND))) {
      List<KinetraNode> nodes =
          cluster.startAll(
              builder -> builder.addApplication(JdbcCheckpointStore.open(database.getUrl())));
      playMatches(nodes, database, PACED_COUNT, /* isPaced= */ true, STATE_LENGTH / 64);
      for (boolean isPaced : List.of(true, false)) {
        for (boolean isRandom : List.of(false, true)) {
          int count = isPaced ? PACED_COUNT : BURST_COUNT;
          long startNanos = database.readCpuNanos();
          playMatches(nodes, database, count, isPaced, STATE_LENGTH / (isRandom ? 4 : 64));
          table.addSample(
              SystemName.KINETRA,
              "Matches per CPU-second of PostgreSQL: "
                  + (isPaced ? PACED_RATE + "/s" : "burst")
                  + (isRandom ? ", random states" : ", sparse states"),
              count * 1e9 / (database.readCpuNanos() - startNanos));
        }
      }
    } catch (IOException | InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException("the matches have failed", e);
    }
  }

  /** Returns once every match has ended, and its row has the last state. */
  private void playMatches(
      List<KinetraNode> nodes, DatabaseServer database, int count, boolean isPaced, int wordCount)
      throws Exception {
    Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
    long startNanos = System.nanoTime();
    for (int index = 0; index < count; index++) {
      if (isPaced) {
        LockSupport.parkNanos(startNanos + index * 1_000_000_000L / PACED_RATE - System.nanoTime());
      }
      permits.acquire();
      startMatch(nodes.get(index % nodes.size()), "match-" + nextName++, wordCount, permits);
    }
    permits.acquire(MAX_PENDING_COUNT);
    for (KinetraNode node : nodes) {
      EmbeddedCluster.waitUntil(
          () -> Objects.requireNonNull(node.getStatus().data()).actorCount() == 0);
    }
    long rowCount = countRows(database);
    if (rowCount != nextName) {
      throw new IOException("rowCount=" + rowCount + ", but " + nextName + " matches have ended");
    }
  }

  private static void startMatch(KinetraNode node, String name, int wordCount, Semaphore permits) {
    var unused =
        node.ask(KIND.getRef(name), (long) wordCount)
            .thenAccept(
                outcome -> {
                  if (outcome instanceof Outcome.Ok) {
                    permits.release();
                  } else {
                    node.execute(
                        system ->
                            system.schedule(
                                LIFETIME, () -> startMatch(node, name, wordCount, permits)));
                  }
                });
  }

  private static long countRows(DatabaseServer database) throws SQLException {
    try (Connection connection = DriverManager.getConnection(database.getUrl());
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT count(state) FROM kinetra_checkpoint_v1 WHERE kind = 'match'")) {
      return rows.next() ? rows.getLong(1) : 0;
    }
  }
}
