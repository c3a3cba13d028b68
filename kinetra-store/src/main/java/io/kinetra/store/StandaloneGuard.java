package io.kinetra.store;

import io.kinetra.store.EpochTable.Loss;
import io.kinetra.store.EpochTable.Reading;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Guards the calls of a {@link JdbcCheckpointStore} that no node has made, such as a tool's. They
 * begin no epoch, and so use only the server of the store's present one.
 */
final class StandaloneGuard {
  private final EpochReader reader;

  /** The server processes that had the mark. On those, its removal accepts the loss. */
  private final Set<String> markedInstances = new HashSet<>();

  private final String writerName = "process " + UUID.randomUUID();
  private SaveCounters counters = createCounters(0);
  private volatile @Nullable SqlDialect activeDialect;
  private volatile boolean isRefusing;

  StandaloneGuard(Database database) {
    reader = new EpochReader(database);
  }

  <T> T runOperation(SqlDialect dialect, Connection connection, Database.Operation<T> operation)
      throws SQLException {
    SqlDialect current = activeDialect;
    if (current != null) {
      try {
        current.checkCondition(connection);
        return operation.run(current, connection);
      } catch (SQLException failure) {
        if (!StoreFailure.isGuardFailure(failure)) {
          throw failure;
        }
      }
    }
    return operation.run(verifyServer(dialect, connection), connection);
  }

  boolean isRefusing() {
    return isRefusing;
  }

  boolean hasRows() {
    return activeDialect instanceof PostgresDialect;
  }

  /** A database that has the deletion has all of this process's saves. */
  synchronized boolean deleteRows(Connection connection) throws SQLException {
    if (activeDialect instanceof PostgresDialect postgres) {
      counters.deleteRows(postgres, connection);
    }
    activeDialect = null;
    return true;
  }

  private synchronized SqlDialect verifyServer(SqlDialect unpinned, Connection connection)
      throws SQLException {
    activeDialect = null;
    Reading reading = reader.readEpoch(unpinned, connection, /* hasViewEpochs= */ false);
    SqlDialect dialect = EpochReader.pinServer(unpinned, reading);
    EpochRefusal refusal = findRefusal(dialect, connection, reading);
    isRefusing = refusal != null;
    if (refusal != null) {
      throw StoreFailure.createRefusal(refusal);
    }
    dialect = dialect.withCondition("NOT " + EpochReader.createMarkCondition(dialect));
    if (dialect instanceof PostgresDialect postgres) {
      counters.insertRows(postgres, connection);
      dialect = dialect.withCounters(counters, reading.server());
    }
    activeDialect = dialect;
    return dialect;
  }

  private @Nullable EpochRefusal findRefusal(
      SqlDialect dialect, Connection connection, Reading reading) throws SQLException {
    if (reading.loss() == Loss.REPLACED) {
      return EpochRefusal.REPLACED;
    }
    StoreServer server = reading.server();
    if (reading.loss() == Loss.MARKED || markLostSaves(dialect, connection, reading)) {
      markedInstances.add(server.instance());
      return EpochRefusal.LOST_SAVES;
    }
    markedInstances.clear();
    if (!(dialect instanceof PostgresDialect)) {
      return null; // A tool may open a copy of an SQLite file, which it has named itself.
    }
    boolean isConfirmed = counters.confirmTimeline(dialect, connection, server).isEmpty();
    EpochRow row = reading.row();
    if (row == null) {
      return isConfirmed && reading.loss() == Loss.NONE ? null : EpochRefusal.PROMOTED;
    }
    if (server.isInstanceOf(row.server()) || server.isRestartOf(row.server())) {
      return null;
    }
    return server.isPromotedFrom(row.server()) ? EpochRefusal.PROMOTED : EpochRefusal.COPY;
  }

  private boolean markLostSaves(SqlDialect dialect, Connection connection, Reading reading)
      throws SQLException {
    long acceptedNumber = reading.row() == null ? 0 : reading.row().acceptedNumber();
    if (acceptedNumber > counters.acceptedNumber
        || markedInstances.contains(reading.server().instance())) {
      counters = createCounters(acceptedNumber);
    }
    if (counters.areAllStored(dialect, connection)) {
      return false;
    }
    EpochReader.markStore(dialect, connection, reading);
    return true;
  }

  private SaveCounters createCounters(long acceptedNumber) {
    return new SaveCounters(writerName, acceptedNumber, new long[0], values -> {});
  }
}
