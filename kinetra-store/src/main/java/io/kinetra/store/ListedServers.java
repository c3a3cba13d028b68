package io.kinetra.store;

import io.kinetra.store.SqlDialect.Identity;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Each server of a PostgreSQL URL that lists several. The driver takes the first writable one,
 * which may be a former primary that has started again beside its successor.
 */
record ListedServers(List<DataSource> servers) {
  static final ListedServers NONE = new ListedServers(List.of());

  /** Throws if a server that answers has replaced the one of {@code identity}, and is in use. */
  void checkNotReplaced(Identity identity) throws SQLException {
    for (DataSource server : servers) {
      Identity other = tryReadIdentity(server);
      if (other != null && !other.isRolledBack() && other.isSuccessorOf(identity)) {
        throw new SQLException(
            "two servers of the URL are writable, and this one was replaced in a failover; stop"
                + " the one that must not be used",
            StoreFailure.REPLACED_STATE);
      }
    }
  }

  /** Returns null for a standby, and for a server that does not answer. */
  private static @Nullable Identity tryReadIdentity(DataSource server) {
    try (Connection connection = server.getConnection()) {
      return new PostgresDialect(connection).readIdentity(connection);
    } catch (SQLException notWritable) {
      return null;
    }
  }
}
