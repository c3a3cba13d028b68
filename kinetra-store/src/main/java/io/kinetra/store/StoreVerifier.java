package io.kinetra.store;

import io.kinetra.store.SqlDialect.Identity;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs operations only on the expected store: the cluster's, or until that is known, the first that
 * answered. It creates tables and an id only while it expects no store.
 *
 * <p>It also refuses a store that has lost confirmed saves, and marks it so that all nodes do.
 */
final class StoreVerifier {
  private static final String INSERT_ID_SQL =
      SqlDialect.INSERT_SQL + "VALUES ('kinetra.store_id', ?, 0, ?, NULL) ON CONFLICT DO NOTHING";

  private static final String MARK_ROLLBACK_SQL =
      "UPDATE kinetra_checkpoint_v1 SET state = 'rolled back' WHERE kind = 'kinetra.store_id'";

  /** {@code dialect} fails on a database with another {@code identity}. */
  private record Verified(Identity identity, SqlDialect dialect) {}

  final ConfirmedSaves confirmedSaves = new ConfirmedSaves();
  final WriterRegistration registration = new WriterRegistration();

  /** The instances that had the mark since the last verification. Any other must have the saves. */
  private final Set<Long> markedInstances = new HashSet<>();

  volatile ListedServers listedServers = ListedServers.NONE;
  private volatile @Nullable Verified verified;
  private volatile long clusterStoreId;

  /** Sets the id that the cluster expects, or 0 if there is none. */
  void setClusterStoreId(long storeId) {
    clusterStoreId = storeId;
  }

  /** Returns the id of the store that has been verified last, or 0. */
  long getVerifiedId() {
    Verified current = verified;
    return current == null ? 0 : current.identity().storeId();
  }

  /** Returns the id that the store must have, or 0 if any store will do. */
  long getExpectedId() {
    long storeId = clusterStoreId;
    return storeId == 0 ? getVerifiedId() : storeId;
  }

  <T> T runOperation(Connection connection, Database.Operation<T> operation) throws SQLException {
    Verified current = verified;
    if (current != null && current.identity().storeId() == getExpectedId()) {
      try {
        current.dialect().checkIdentity(connection);
        if (registration.isRenewalDue()) {
          registration.renewRow(current.dialect(), connection);
        }
        return operation.run(current.dialect(), connection);
      } catch (SQLException failure) {
        if (!StoreFailure.mayBeOtherIdentity(failure)) {
          throw failure;
        }
      }
    }
    return operation.run(verifyStore(connection), connection);
  }

  private synchronized SqlDialect verifyStore(Connection connection) throws SQLException {
    try {
      return attemptVerification(connection);
    } catch (SQLException failure) {
      if (!StoreFailure.mayBeOtherIdentity(failure)) {
        throw failure;
      }
      return attemptVerification(connection); // Another node may have marked the store meanwhile.
    }
  }

  private SqlDialect attemptVerification(Connection connection) throws SQLException {
    boolean isSqlite = connection.getMetaData().getDatabaseProductName().equals("SQLite");
    SqlDialect dialect = isSqlite ? new SqliteDialect() : new PostgresDialect(connection);
    long expectedId = getExpectedId();
    Identity identity = dialect.readIdentity(connection);
    if (expectedId != 0 && identity.storeId() != expectedId) {
      throw new StoreMismatchException(identity.storeId(), expectedId, null);
    }
    checkRollback(dialect, connection, identity);
    Verified previous = verified;
    if (previous == null
        || (previous.identity().instanceId() != identity.instanceId()
            && !identity.isSuccessorOf(previous.identity()))) {
      listedServers.checkNotReplaced(identity);
    }
    if (previous == null) {
      dialect.prepareTables(connection);
      // An empty batch fails as a full one does if the user may not write.
      dialect.saveAll(connection, List.of());
    }
    if (identity.storeId() == 0) {
      long candidate = new SecureRandom().nextLong(1L << 32, Long.MAX_VALUE);
      dialect.executeDurably(connection, INSERT_ID_SQL, new byte[0], candidate);
      identity = dialect.readIdentity(connection);
    }
    SqlDialect guarded = dialect.withIdentity(identity);
    registration.confirmTimeline(guarded, connection, identity.timeline());
    verified = new Verified(identity, guarded);
    return guarded;
  }

  private void checkRollback(SqlDialect dialect, Connection connection, Identity identity)
      throws SQLException {
    if (!identity.isRolledBack()) {
      if (markedInstances.contains(identity.instanceId())) {
        // The operator who removed the mark has accepted the loss.
        confirmedSaves.clearSaves();
      }
      Verified previous = verified;
      boolean isSameOrigin =
          previous != null && previous.identity().origin().equals(identity.origin());
      if (confirmedSaves.checkSaves(dialect, connection, isSameOrigin)) {
        markedInstances.clear();
        return;
      }
      dialect.withIdentity(identity).executeDurably(connection, MARK_ROLLBACK_SQL);
      // The guard fails on a marked store.
      WriterRegistration.removeEarlierRows(dialect, connection, identity.timeline());
    }
    markedInstances.add(identity.instanceId());
    throw new SQLException(
        "the database failed over to an asynchronous standby, or was restored while nodes ran;"
            + " bring back the server that has the saves, or accept their loss with:"
            + " UPDATE kinetra_checkpoint_v1 SET state = NULL WHERE kind = 'kinetra.store_id'",
        StoreFailure.ROLLED_BACK_STATE);
  }
}
