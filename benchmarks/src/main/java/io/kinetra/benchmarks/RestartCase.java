package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.Load;
import io.kinetra.benchmarks.worker.StateSettings;
import io.kinetra.benchmarks.worker.StateSettings.Confirmation;
import io.kinetra.benchmarks.worker.WorkerSettings.SystemName;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * The time from {@code kill -9} of one of three nodes until its 100,000 actors have restarted
 * without a message. A restart counts once the actor's wake-up in PostgreSQL names another host.
 */
record RestartCase(
    Map<String, String> config,
    Path logDirectory,
    int firstCore,
    int coreCount,
    ResultTable table) {
  private static final int NODE_COUNT = 3;
  private static final int ACTOR_COUNT = 100_000;
  private static final int STATE_LENGTH = 100;
  private static final int MIN_SWEEP_COUNT = 500;
  private static final long POLL_MILLIS = 200;
  private static final double MAX_SECONDS = 90;
  private static final List<Integer> PERCENTILES = List.of(50, 90, 100);

  /** The last worker has the address 127.0.0.3. */
  private static final String COUNT_SQL =
      "SELECT count(*) FROM kinetra_wake_up_v1 WHERE kind = 'session' AND host <> ''"
          + " AND host BETWEEN '127.0.0.3:0' AND '127.0.0.3:99999'";

  void measure() throws IOException, InterruptedException {
    try (DatabaseServer database = DatabaseServer.start();
        BenchmarkCluster cluster = new BenchmarkCluster(SystemName.KINETRA, config, logDirectory);
        Connection connection = DriverManager.getConnection(database.getUrl())) {
      cluster.setState(
          new StateSettings(
              Confirmation.STORE_WITH_RESTART, STATE_LENGTH, 5, 0, database.getUrl()));
      cluster.start(NODE_COUNT, firstCore, coreCount);
      cluster.awaitAllShards();
      try (PreparedStatement statement = connection.prepareStatement(COUNT_SQL)) {
        activateNames(cluster, statement);
        measureRestarts(cluster, statement);
      }
    } catch (SQLException e) {
      throw new IOException("cannot count the wake-ups", e);
    }
  }

  /** Cold nodes refuse some requests, so it adds names until the last worker has enough. */
  private static void activateNames(BenchmarkCluster cluster, PreparedStatement statement)
      throws IOException, SQLException {
    int nextName = Load.TRACKED_NAME_COUNT;
    for (long count = 0; count < ACTOR_COUNT; count = queryCount(statement)) {
      int nameCount = NODE_COUNT * (int) Math.max(ACTOR_COUNT - count, MIN_SWEEP_COUNT);
      if (cluster.activateNames(nextName, nameCount, /* isHeapMeasured= */ false).replyCount == 0) {
        throw new IOException("no name has answered; see " + cluster.getDirectory());
      }
      nextName += nameCount;
    }
  }

  private void measureRestarts(BenchmarkCluster cluster, PreparedStatement statement)
      throws SQLException, InterruptedException {
    long totalCount = queryCount(statement);
    long killNanos = System.nanoTime();
    cluster.killLastWorker();
    double idleSeconds = 0;
    for (int index = 0; index < PERCENTILES.size(); ) {
      Thread.sleep(POLL_MILLIS);
      long restartedCount = totalCount - queryCount(statement);
      double seconds = (System.nanoTime() - killNanos) / 1e9;
      if (seconds > MAX_SECONDS) {
        throw new IllegalStateException(restartedCount + " of " + totalCount + " have restarted");
      }
      idleSeconds = restartedCount == 0 ? seconds : idleSeconds;
      while (index < PERCENTILES.size()
          && 100 * restartedCount >= PERCENTILES.get(index) * totalCount) {
        report("from the first to " + PERCENTILES.get(index++) + "%, s", seconds - idleSeconds);
      }
    }
    report("from the kill to the first, s", idleSeconds);
    report("actors", (double) totalCount);
  }

  private static long queryCount(PreparedStatement statement) throws SQLException {
    try (ResultSet rows = statement.executeQuery()) {
      return rows.next() ? rows.getLong(1) : 0;
    }
  }

  private void report(String name, double value) {
    table.addSample(SystemName.KINETRA, "Restarts: " + name, value);
  }
}
