package io.kinetra.store;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs operations only on a database with the expected id: the cluster's, or until that is known,
 * that of the first to answer. It creates tables and an id only while it expects none. Which of the
 * copies with that id may serve is up to the {@link EpochGuard}.
 */
final class StoreVerifier {
  private static final String INSERT_ID_SQL =
      SqlDialect.INSERT_SQL + "VALUES ('kinetra.store_id', ?, 0, ?, NULL) ON CONFLICT DO NOTHING";

  /** {@code dialect} fails on a database with another id. */
  private record Verified(long storeId, SqlDialect dialect) {}

  private volatile @Nullable Verified verified;
  private volatile long clusterStoreId;
  private volatile long formerClusterStoreId;

  /** Sets the id that the cluster expects, or 0 if there is none. */
  void setClusterStoreId(long storeId) {
    clusterStoreId = storeId;
  }

  /** An operation can outlast its node, and must then create no store in place of this one. */
  void setFormerClusterStoreId(long storeId) {
    formerClusterStoreId = storeId;
  }

  /** Returns the id of a store that exists somewhere, or 0 if one may be created. */
  long getExistingId() {
    long storeId = getExpectedId();
    return storeId == 0 ? formerClusterStoreId : storeId;
  }

  /** Returns the id of the store that has been verified last, or 0. */
  long getVerifiedId() {
    Verified current = verified;
    return current == null ? 0 : current.storeId();
  }

  /** Returns whether the store that has been verified last is a PostgreSQL database. */
  boolean isPostgres() {
    Verified current = verified;
    return current != null && current.dialect() instanceof PostgresDialect;
  }

  /** Returns the id that the store must have, or 0 if any store will do. */
  long getExpectedId() {
    long storeId = clusterStoreId;
    return storeId == 0 ? getVerifiedId() : storeId;
  }

  <T> T runOperation(Connection connection, Database.Operation<T> operation) throws SQLException {
    Verified current = verified;
    if (current != null && current.storeId() == getExpectedId()) {
      try {
        current.dialect().checkCondition(connection);
        return operation.run(current.dialect(), connection);
      } catch (SQLException failure) {
        if (!StoreFailure.isGuardFailure(failure)) {
          throw failure;
        }
      }
    }
    return operation.run(verifyStore(connection), connection);
  }

  private synchronized SqlDialect verifyStore(Connection connection) throws SQLException {
    boolean isSqlite = connection.getMetaData().getDatabaseProductName().equals("SQLite");
    SqlDialect dialect = isSqlite ? new SqliteDialect() : new PostgresDialect(connection);
    long storeId = dialect.readStoreId(connection);
    long expectedId = storeId == 0 ? getExistingId() : getExpectedId();
    if (expectedId != 0 && storeId != expectedId) {
      throw new StoreMismatchException(storeId, expectedId, null);
    }
    if (verified == null) {
      dialect.prepareTables(connection);
      // An empty batch fails as a full one does if the user may not write.
      dialect.saveAll(connection, List.of());
    }
    if (storeId == 0) {
      dialect.executeDurably(connection, JdbcEpochTable.INSERT_EMPTY_ROW_SQL, (Object) new byte[0]);
      long candidate = new SecureRandom().nextLong(1L << 32, Long.MAX_VALUE);
      dialect.executeDurably(connection, INSERT_ID_SQL, new byte[0], candidate);
      storeId = dialect.readStoreId(connection);
    }
    SqlDialect guarded =
        dialect.withCondition(
            "EXISTS (SELECT 1"
                + SqlDialect.FROM_ID_ROW_SQL
                + "AND name = "
                + dialect.getEmptyNameSql()
                + " AND sequence = "
                + storeId
                + ")");
    verified = new Verified(storeId, guarded);
    return guarded;
  }
}
