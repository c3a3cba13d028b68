package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.node.KinetraNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A PostgreSQL server that may lack confirmed saves serves nothing until it is accepted. */
@Execution(ExecutionMode.CONCURRENT)
class StoreRollbackTest {
  private static final String PROMOTED = "is a promoted standby";
  private static final String COPY = "is a copy or a restored backup";
  private static final String OUTDATED = "is a former primary or an older copy";
  private static final String UNCONFIRMED = "has restarted or failed over";
  private static final String LOST_SAVES = "has lost confirmed saves";
  private static final String FROM_COUNTERS_SQL =
      " FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.counter'";
  private static final long LASTING_REFUSAL_NANOS = 20_000_000_000L;

  @AutoClose private final PostgresServer primary = new PostgresServer();
  @AutoClose private WalletNode node;

  StoreRollbackTest() throws Exception {}

  @BeforeEach
  void saveOneCoin(@TempDir Path directory) throws Exception {
    node = new WalletNode(directory.resolve("data"));
    node.start(primary.getUrl()).initialize();
    node.spendCoins("a", 1);
  }

  /** The node that has made the saves is lost, so only its data directory knows anything. */
  private void restartNode(String url) throws Exception {
    node.crash();
    node.start(url);
  }

  @Test
  void refusesAnAsynchronousStandbyUntilTheOperatorAcceptsIt() throws Exception {
    try (PostgresServer standby = new PostgresServer(primary)) {
      standby.crash();
      node.spendCoins("a", 20);
      primary.crash();
      standby.start();
      standby.promote();

      restartNode(standby.getUrl());
      node.waitForRefusal(PROMOTED);

      node.acceptStore();
      assertThat(node.spendCoins("a", 0)).isEqualTo(1);
    }
  }

  @Test
  void savesTheStatesOfRunningActorsInAnAcceptedDatabase() throws Exception {
    try (PostgresServer standby = new PostgresServer(primary)) {
      restartNode(primary.getUrl().replace("//", "//" + standby.getAddress() + ","));
      node.spendCoins("a", 1);
      standby.waitForCommitsOf(primary);
      standby.crash();
      node.spendCoins("idle", 20);
      primary.crash();
      standby.start();
      standby.promote();
      node.waitForRefusal(PROMOTED);

      node.acceptStore();
      waitUntil(
          () ->
              standby.queryNumber(
                      "SELECT count(state) FROM kinetra_checkpoint_v1 WHERE name = 'idle'")
                  == 1);
      node.stop();
      node.start(standby.getUrl());

      assertThat(node.spendCoins("idle", 0)).isEqualTo(20);
    }
  }

  @Test
  void servesTheSavesWhenTheFormerPrimaryIsBackBeforeAnAcceptance() throws Exception {
    try (PostgresServer standby = new PostgresServer(primary)) {
      restartNode(primary.getUrl().replace("//", "//" + standby.getAddress() + ","));
      node.spendCoins("a", 1);
      standby.waitForCommitsOf(primary);
      standby.crash();
      node.spendCoins("a", 20);
      primary.crash();
      standby.start();
      standby.promote();
      node.waitForRefusal(PROMOTED);

      standby.crash();
      primary.start();

      assertThat(node.spendCoins("a", 1)).isEqualTo(23);
    }
  }

  @Test
  void refusesAFormerPrimaryWhoseSuccessorIsNotListed() throws Exception {
    try (PostgresServer standby = new PostgresServer(primary)) {
      primary.crash();
      standby.promote();
      restartNode(standby.getUrl());
      node.waitForRefusal(PROMOTED);
      node.acceptStore();
      node.spendCoins("a", 20);
      node.stop();
      standby.crash();
      primary.start();

      node.start(primary.getUrl());

      node.waitForRefusal(OUTDATED);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "a", "ANY 1 (a, absent)"})
  void failsOverToTheOnlySynchronousStandbyWithoutAnOperator(String setting) throws Exception {
    try (PostgresServer standby = primary.createStandby("a")) {
      restartNode(primary.getUrl().replace("//", "//" + standby.getAddress() + ","));
      primary.setStandbyNames(setting);
      node.spendCoins("a", 20);
      node.spendCoins("purged", 1);
      primary.execute("DELETE FROM kinetra_checkpoint_v1 WHERE name = 'purged'");
      primary.crash();
      standby.promote();

      assertThat(node.spendCoins("a", 1)).isEqualTo(22);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "FIRST 1 (a, b)"})
  void tellsTheSynchronousStandbyFromAnotherBesideIt(String setting) throws Exception {
    try (PostgresServer synchronous = primary.createStandby("a");
        PostgresServer other = primary.createStandby("b")) {
      primary.setStandbyNames(setting);
      node.spendCoins("a", 20);
      other.waitForCommitsOf(primary);
      primary.crash();
      other.promote();
      synchronous.promote();

      restartNode(other.getUrl());
      node.waitForRefusal(PROMOTED);

      restartNode(synchronous.getUrl());
      assertThat(node.spendCoins("a", 1)).isEqualTo(22);
    }
  }

  @Test
  void refusesOneOfSeveralStandbysOfAQuorum() throws Exception {
    try (PostgresServer first = primary.createStandby("a");
        PostgresServer second = primary.createStandby("b")) {
      primary.setStandbyNames("ANY 1 (a, b)");
      node.spendCoins("a", 20);
      second.waitForCommitsOf(primary);
      primary.crash();
      first.crash();
      second.promote();

      restartNode(second.getUrl());

      node.waitForRefusal(PROMOTED);
    }
  }

  @Test
  void refusesAStandbyThatWasSynchronousUntilItStopped() throws Exception {
    try (PostgresServer standby = primary.createStandby("a")) {
      primary.setStandbyNames("a");
      node.spendCoins("a", 1);
      standby.crash();
      primary.setStandbyNames("");
      node.spendCoins("a", 20);
      node.stop();
      primary.crash();
      standby.start();
      standby.promote();

      node.start(standby.getUrl());

      node.waitForRefusal(OUTDATED);
    }
  }

  /** The server lets a waiting commit succeed, without a warning, when the setting is cleared. */
  @Test
  void confirmsNoCommitThatAClearedSettingHasReleasedBeforeTheViewKnows() throws Exception {
    try (PostgresServer standby = primary.createStandby("a")) {
      primary.setStandbyNames("a");
      node.spendCoins("a", 1);
      String epochSql =
          "SELECT sequence FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.store_epoch'";
      long synchronousEpochId = primary.queryNumber(epochSql);
      standby.pauseReceiver();
      var purchase = node.requestPurchase("a", 20);
      waitUntil(
          () ->
              primary.queryNumber(
                      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                  > 0);

      primary.setStandbyNames("");

      purchase.get();
      assertThat(primary.queryNumber(epochSql)).isNotEqualTo(synchronousEpochId);
    }
  }

  @Test
  void refusesALogicalCopyAndFencesTheOriginalOnceItIsAccepted() throws Exception {
    String dump = primary.getDirectory().resolve("backup.dump").toString();
    primary.runClient("pg_dump", "--format=custom", "--table=kinetra_*", "--file=" + dump);
    node.spendCoins("a", 20);
    try (PostgresServer copy = new PostgresServer()) {
      copy.runClient("pg_restore", "--clean", "--if-exists", "--single-transaction", dump);

      restartNode(copy.getUrl());
      node.waitForRefusal(COPY);

      node.acceptStore();
      assertThat(node.spendCoins("a", 0)).isEqualTo(1);
      node.stop();
      node.start(primary.getUrl());
      node.waitForRefusal(OUTDATED);
    }
  }

  @Test
  void refusesAPhysicalCopyOnTheSameTimeline() throws Exception {
    try (PostgresServer copy = primary.createSnapshot()) {
      node.spendCoins("a", 20);
      copy.start();

      restartNode(copy.getUrl());

      node.waitForRefusal(COPY);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void findsItsSavesMissingFromARestoredDiskSnapshot(int laterNameCount) throws Exception {
    try (PostgresServer snapshot = primary.createSnapshot()) {
      node.spendCoins("b", 20);
      for (int index = 0; index < laterNameCount; index++) {
        node.spendCoins("new" + index, 1);
      }
      primary.crash();

      snapshot.startInPlaceOf(primary);

      node.waitForRefusal(LOST_SAVES);
      restartNode(primary.getUrl());
      node.waitForRefusal(LOST_SAVES);
      node.acceptStore();
      assertThat(node.spendCoins("b", 0)).isZero();
    }
  }

  @Test
  void findsTheSavesOfItsCrashedProcessMissingFromARestoredDiskSnapshot() throws Exception {
    try (PostgresServer snapshot = primary.createSnapshot()) {
      node.spendCoins("a", 20);
      node.crash();
      primary.crash();
      snapshot.startInPlaceOf(primary);
      node.start(primary.getUrl());

      node.waitForRefusal(LOST_SAVES);
      node.acceptStore();
      assertThat(node.spendCoins("a", 0)).isEqualTo(1);
    }
  }

  /** The nodes that have saved since the snapshot may be down. */
  @Test
  void refusesARestoredDiskSnapshotOnANodeThatHasSavedNothingSince() throws Exception {
    try (PostgresServer snapshot = primary.createSnapshot()) {
      String sql = "SELECT max(sequence) FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.counter'";
      for (int renewal = 0; renewal < 2; renewal++) {
        long value = primary.queryNumber(sql);
        waitUntil(() -> primary.queryNumber(sql) > value);
      }
      primary.crash();
      snapshot.startInPlaceOf(primary);

      node.waitForRefusal(LOST_SAVES);
    }
  }

  /** The snapshot has this node's last write, and the other node has saved after it. */
  @Test
  void waitsForEachRecentWriterOnARestartedServer() throws Exception {
    node.crash();
    primary.execute(
        "INSERT INTO kinetra_checkpoint_v1 SELECT kind, 'other:1/0', 0, sequence, state FROM"
            + " kinetra_checkpoint_v1 WHERE kind = 'kinetra.counter' ORDER BY 4 DESC LIMIT 1");
    try (PostgresServer snapshot = primary.createSnapshot()) {
      primary.execute(
          "UPDATE kinetra_checkpoint_v1 SET sequence = sequence + 1 WHERE name = 'other:1/0'");
      primary.crash();
      snapshot.startInPlaceOf(primary);
      KinetraNode restarted = node.start(primary.getUrl());

      assertThat(isReadyBeforeLastingRefusal(restarted)).isFalse();
    }
  }

  /** Adds a writer that is down, and whose last write is {@code delayMillis} after this node's. */
  private void addWriter(int delayMillis) throws Exception {
    primary.execute(
        "INSERT INTO kinetra_checkpoint_v1 SELECT kind, 'other:1/0', 0, sequence + "
            + delayMillis
            + ", state FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.counter'"
            + " ORDER BY 4 DESC LIMIT 1");
  }

  @Test
  void continuesOnceEachRecentWriterHasCheckedTheRestartedServer() throws Exception {
    node.crash();
    addWriter(0);
    primary.crash();
    primary.start();
    node.start(primary.getUrl());
    node.waitForRefusal("wait for the nodes [other:1]");

    primary.execute(
        "INSERT INTO kinetra_checkpoint_v1 SELECT kind, 'other:1/instance', 0, 0, state"
            + " FROM kinetra_checkpoint_v1 WHERE name LIKE '%/instance'");

    assertThat(node.spendCoins("a", 1)).isEqualTo(2);
  }

  @Test
  void continuesWithoutAnotherWriterIfItHasWrittenUntilTheServerCrashed() throws Exception {
    addWriter(0);
    primary.crash();
    primary.start();

    assertThat(node.spendCoins("a", 1)).isEqualTo(2);
  }

  /** This node has the same inputs as in the test above. The lock stands for a short pause. */
  @Test
  @ExpectedToFail(
      value = "K17: only a peer's acknowledgement of each save would tell this from a power loss",
      withExceptions = AssertionError.class)
  void refusesASnapshotFromJustAfterItsLastWrite() throws Exception {
    String epochSql =
        "SELECT sequence FROM kinetra_checkpoint_v1 WHERE kind = 'kinetra.store_epoch'";
    long epochId = primary.queryNumber(epochSql);
    try (Connection locker = lockCounters()) {
      addWriter(0);
      try (PostgresServer snapshot = primary.createSnapshot()) {
        primary.execute(
            "UPDATE kinetra_checkpoint_v1 SET sequence = sequence + 1 WHERE name = 'other:1/0'");
        primary.crash();
        locker.abort(Runnable::run);
        snapshot.startInPlaceOf(primary);

        waitUntil(() -> snapshot.queryNumber(epochSql) != epochId || node.hasProblem("[other:1]"));
        assertThat(snapshot.queryNumber(epochSql)).isEqualTo(epochId);
      }
    }
  }

  /** Returns a connection whose transaction keeps the node from raising its counters. */
  private Connection lockCounters() throws Exception {
    Connection locker = DriverManager.getConnection(primary.getUrl());
    locker.setAutoCommit(false);
    locker.createStatement().execute("SELECT" + FROM_COUNTERS_SQL + " FOR UPDATE");
    return locker;
  }

  @Test
  void continuesWithoutAnotherWriterAfterAShutdownOfTheServer() throws Exception {
    node.stop();
    addWriter(0);
    primary.shutDown();
    primary.start();
    node.start(primary.getUrl());

    assertThat(node.spendCoins("a", 1)).isEqualTo(2);
  }

  /** The lock keeps this node from writing, as a split would, while the other node writes on. */
  @Test
  void waitsForAnotherWriterIfItHasNotWrittenUntilTheServerCrashed() throws Exception {
    try (Connection locker = lockCounters()) {
      addWriter(4_000);
      String isPastSql = "SELECT (max(sequence) < extract(epoch FROM now()) * 1000)::int";
      waitUntil(() -> primary.queryNumber(isPastSql + FROM_COUNTERS_SQL) == 1);
      primary.crash();
      locker.abort(Runnable::run);
    }
    primary.start();

    node.waitForRefusal("wait for the nodes [other:1]");
  }

  /**
   * A node reports {@link #UNCONFIRMED} for a moment even if a witness then confirms the server.
   */
  private static boolean isReadyBeforeLastingRefusal(KinetraNode restarted)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long refusalStartNanos = startNanos;
    for (var status = restarted.getStatus(); !status.isReady(); status = restarted.getStatus()) {
      long nowNanos = System.nanoTime();
      if (nowNanos - startNanos > 3 * LASTING_REFUSAL_NANOS) {
        throw new IllegalStateException("neither ready nor refused, with status=" + status);
      } else if (!String.valueOf(status.blocker()).contains(UNCONFIRMED)) {
        refusalStartNanos = nowNanos;
      } else if (nowNanos - refusalStartNanos > LASTING_REFUSAL_NANOS) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }

  @Test
  void refusesARestartedServerOfWhichNoNodeHasARecord() throws Exception {
    node.crash();
    node.deleteRecordOfSaves();
    primary.crash();
    primary.start();
    node.start(primary.getUrl());

    node.waitForRefusal(UNCONFIRMED);
    node.acceptStore();
    assertThat(node.spendCoins("a", 0)).isEqualTo(1);
  }

  @Test
  void continuesAfterACrashOfTheServerAndOfTheNode() throws Exception {
    node.crash();
    primary.crash();
    primary.start();
    node.start(primary.getUrl());

    assertThat(node.spendCoins("a", 1)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheStandbyOfTheSynchronousStandby(boolean hasRecord) throws Exception {
    try (PostgresServer synchronous = new PostgresServer(primary);
        PostgresServer cascading = new PostgresServer(synchronous)) {
      primary.setStandbyNames("*");
      node.spendCoins("a", 1);
      cascading.waitForCommitsOf(primary);
      cascading.crash();
      node.spendCoins("a", 20);
      node.crash();
      primary.crash();
      synchronous.crash();
      cascading.start();
      cascading.promote();
      if (!hasRecord) {
        node.deleteRecordOfSaves();
      }
      node.start(cascading.getUrl());

      node.waitForRefusal(hasRecord ? LOST_SAVES : UNCONFIRMED);
    }
  }

  /** Another node has written until the failover, and may have saves that the standby lacks. */
  @Test
  void waitsForEachRecentWriterOnAStandbyWithoutAName() throws Exception {
    try (PostgresServer standby = new PostgresServer(primary)) {
      restartNode(primary.getUrl().replace("//", "//" + standby.getAddress() + ","));
      primary.setStandbyNames("*");
      node.spendCoins("a", 1);
      primary.execute(
          "INSERT INTO kinetra_checkpoint_v1 SELECT kind, 'other:1/0', 0, sequence, state FROM"
              + " kinetra_checkpoint_v1 WHERE kind = 'kinetra.counter' ORDER BY 4 DESC LIMIT 1");
      primary.crash();
      standby.promote();

      node.waitForRefusal("wait for the nodes [other:1]");
      node.acceptStore();
      assertThat(node.spendCoins("a", 1)).isEqualTo(3);
    }
  }

  @Test
  void findsItsSavesMissingFromRowsThatWereRestoredIntoTheRunningServer() throws Exception {
    primary.execute("CREATE TABLE backup AS SELECT * FROM kinetra_checkpoint_v1");
    node.spendCoins("a", 20);
    primary.execute(
        "TRUNCATE kinetra_checkpoint_v1; INSERT INTO kinetra_checkpoint_v1 SELECT * FROM backup");

    node.waitForRefusal(LOST_SAVES);
  }

  @Test
  void continuesAfterACrashOfTheServerAndAPurgeOfRows() throws Exception {
    node.spendCoins("purged", 1);
    primary.execute("DELETE FROM kinetra_checkpoint_v1 WHERE name = 'purged'");

    primary.crash();
    primary.start();

    assertThat(node.spendCoins("a", 1)).isEqualTo(2);
  }

  @Test
  void refusesAPromotedStandbyBehindAPoolerWhoseConnectionsStayOpen() throws Exception {
    try (PostgresServer standby = new PostgresServer(primary);
        PgBouncer pooler = new PgBouncer(primary)) {
      restartNode(pooler.getUrl());
      node.spendCoins("a", 1);
      standby.waitForCommitsOf(primary);
      standby.crash();
      node.spendCoins("a", 20);
      primary.crash();

      standby.startInPlaceOf(primary);
      standby.promote();

      node.waitForRefusal(PROMOTED);
    }
  }
}
