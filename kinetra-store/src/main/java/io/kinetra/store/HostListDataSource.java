package io.kinetra.store;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.util.DriverDataSource;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the primary among the hosts of a PostgreSQL URL. The driver would try them one after
 * another, and wait 16 s in each login for a host that hangs. This source begins with the host that
 * answered last, and overlaps the attempts, so it needs no timeout that a slow login could exceed.
 */
final class HostListDataSource implements DataSource {
  private static final long ATTEMPT_DELAY_MILLIS = 500;

  private final List<DataSource> hosts;
  private volatile int preferredIndex;
  private volatile int loginTimeoutSeconds;

  /** {@code hostList} is the part of the URL of {@code config} that lists the hosts. */
  HostListDataSource(HikariConfig config, String hostList) {
    hosts = listHosts(config, hostList);
  }

  /** Returns a source for each host in {@code hostList}. */
  static List<DataSource> listHosts(HikariConfig config, String hostList) {
    List<DataSource> sources = new ArrayList<>();
    for (String host : hostList.split(",", -1)) {
      sources.add(
          new DriverDataSource(
              config.getJdbcUrl().replace("//" + hostList, "//" + host),
              config.getDriverClassName(),
              config.getDataSourceProperties(),
              null,
              null));
    }
    return sources;
  }

  @Override
  public Connection getConnection() throws SQLException {
    CompletableFuture<Connection> winner = new CompletableFuture<>();
    List<CompletableFuture<?>> attempts = new ArrayList<>();
    int firstIndex = preferredIndex;
    while (attempts.size() < hosts.size() && !winner.isDone()) {
      int index = (firstIndex + attempts.size()) % hosts.size();
      CompletableFuture<?> attempt =
          CompletableFuture.runAsync(() -> connectTo(index, winner), Database::startDaemon);
      attempts.add(attempt);
      CompletableFuture.anyOf(winner, attempt)
          .exceptionally(failure -> false)
          .completeOnTimeout(false, ATTEMPT_DELAY_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
    CompletableFuture<?> all =
        CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new));
    CompletableFuture.anyOf(winner, all).exceptionally(failure -> false).join();
    if (winner.isDone()) {
      return winner.join();
    }
    throw selectFailure(attempts);
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    throw new SQLFeatureNotSupportedException("the URL names the user");
  }

  @Override
  public @Nullable PrintWriter getLogWriter() {
    return null;
  }

  @Override
  public void setLogWriter(PrintWriter writer) {}

  @Override
  public int getLoginTimeout() {
    return loginTimeoutSeconds;
  }

  /** Only bounds the pool's shutdown. A login that outlasts it serves the next operation. */
  @Override
  public void setLoginTimeout(int seconds) {
    loginTimeoutSeconds = seconds;
  }

  @Override
  public Logger getParentLogger() throws SQLFeatureNotSupportedException {
    throw new SQLFeatureNotSupportedException();
  }

  @Override
  public boolean isWrapperFor(Class<?> type) {
    return false;
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    throw new SQLFeatureNotSupportedException();
  }

  private void connectTo(int index, CompletableFuture<Connection> winner) {
    try {
      Connection connection = hosts.get(index).getConnection();
      if (winner.complete(connection)) {
        preferredIndex = index;
      } else {
        connection.close();
      }
    } catch (SQLException failure) {
      throw new CompletionException(failure);
    }
  }

  /** A server's own refusal, such as of a password, says more than that another is down. */
  private static SQLException selectFailure(List<CompletableFuture<?>> attempts) {
    List<SQLException> failures = new ArrayList<>();
    for (CompletableFuture<?> attempt : attempts) {
      Throwable cause = attempt.handle((unused, failure) -> failure).join().getCause();
      failures.add(cause instanceof SQLException failure ? failure : new SQLException(cause));
    }
    return failures.stream()
        .filter(failure -> !String.valueOf(failure.getSQLState()).startsWith("08"))
        .findFirst()
        .orElse(failures.get(0));
  }
}
