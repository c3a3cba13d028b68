package io.kinetra.system;

import static io.kinetra.node.EmbeddedCluster.waitUntil;
import static io.kinetra.system.StoreFaultTest.save;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.store.JdbcCheckpointStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node is lost while its write holds locks in the store. */
@Execution(ExecutionMode.CONCURRENT)
class AbandonedLockTest {
  private static final String NAME = "locked-name";
  private static final String LOCK_ERROR = "SQLITE_BUSY";
  private static final String SYNC_MESSAGE = "S\0\0\0\4";
  private static final String OPEN_COUNT_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND wait_event = 'ClientRead'";

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** Forwards everything up to the Sync message of the batch that names {@link #NAME}. */
  private static void forwardUntilSync(Socket client, Socket server) throws IOException {
    byte[] buffer = new byte[65_536];
    while (true) {
      int length = client.getInputStream().read(buffer);
      String text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
      if (text.contains(NAME) && text.endsWith(SYNC_MESSAGE)) {
        server.getOutputStream().write(buffer, 0, length - SYNC_MESSAGE.length());
        return;
      }
      server.getOutputStream().write(buffer, 0, length);
    }
  }

  @Test
  void endsTheTransactionOfALostNodeButNoOtherClients() throws Exception {
    try (PostgresServer postgres = new PostgresServer();
        ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Socket server = new Socket(InetAddress.getLoopbackAddress(), postgres.getPort());
        JdbcCheckpointStore survivor = JdbcCheckpointStore.open(postgres.getUrl());
        JdbcCheckpointStore lost =
            JdbcCheckpointStore.open(
                postgres
                    .getUrl()
                    .replace(postgres.getAddress(), "127.0.0.1:" + proxy.getLocalPort()));
        Connection otherClient = DriverManager.getConnection(postgres.getUrl())) {
      save(survivor, NAME, 1);
      save(survivor, "other", 1);
      otherClient.setAutoCommit(false);
      otherClient
          .createStatement()
          .execute("SELECT * FROM kinetra_checkpoint_v1 WHERE name = 'other' FOR UPDATE");
      executor.submit(() -> save(lost, NAME, 2));
      try (Socket client = proxy.accept()) {
        executor.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
        forwardUntilSync(client, server);
        waitUntil(() -> postgres.queryNumber(OPEN_COUNT_SQL) == 2);

        waitUntil(() -> StoreFaultTest.trySave(survivor, NAME, 3));

        assertThat(otherClient.isValid(5)).isTrue();
      }
    }
  }

  @Test
  void confirmsNoSaveToSqliteWhileAnotherWriterIsFrozen(@TempDir Path directory) throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("store.db");
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(url)) {
      save(store, "other", 1);
      try (Connection frozen = DriverManager.getConnection(url)) {
        frozen.createStatement().execute("BEGIN IMMEDIATE");

        assertThatThrownBy(() -> save(store, "other", 2)).hasStackTraceContaining(LOCK_ERROR);
      }
      assertThat(save(store, "other", 3)).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "F56: no node ends or bypasses the frozen holder of SQLite's one write lock",
      withExceptions = AssertionError.class)
  void savesToSqliteWhileAnotherWriterIsFrozen(@TempDir Path directory) throws Exception {
    String url = "jdbc:sqlite:" + directory.resolve("store.db");
    try (JdbcCheckpointStore store = JdbcCheckpointStore.open(url)) {
      save(store, "other", 1);
      try (Connection frozen = DriverManager.getConnection(url)) {
        frozen.createStatement().execute("BEGIN IMMEDIATE");

        assertThat(saveUnlessLocked(store)).isTrue();
      }
    }
  }

  private static boolean saveUnlessLocked(JdbcCheckpointStore store) throws SQLException {
    try {
      return save(store, "other", 2);
    } catch (SQLException e) {
      if (Throwables.getStackTrace(e).contains(LOCK_ERROR)) {
        return false;
      }
      throw e;
    }
  }
}
