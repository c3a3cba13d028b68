package io.kinetra.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;

/**
 * Each server of a PostgreSQL URL that lists several. The pool takes any writable one, which may be
 * a former primary that has started again beside its successor.
 */
record ListedServers(List<DataSource> servers) {
  static final ListedServers NONE = new ListedServers(List.of());

  /**
   * Returns whether a writable server that lacks no known save was promoted from {@code server}.
   */
  boolean hasSuccessorOf(StoreServer server) {
    List<CompletableFuture<Boolean>> results =
        servers.stream()
            .map(
                other ->
                    CompletableFuture.supplyAsync(
                        () -> isSuccessor(other, server), Database::startDaemon))
            .toList();
    return results.stream().anyMatch(CompletableFuture::join);
  }

  private static boolean isSuccessor(DataSource other, StoreServer server) {
    try (Connection connection = other.getConnection()) {
      PostgresServerReader reader =
          PostgresServerReader.open(new PostgresDialect(connection), connection);
      return reader.readServer(0, StoreServer.Standbys.UNKNOWN).isPromotedFrom(server)
          && !EpochReader.isMarked(reader.dialect(), connection);
    } catch (SQLException standbyOrDown) {
      return false;
    }
  }
}
