package io.kinetra.store;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLWarning;

/**
 * The calls beyond JDBC that the store needs. They use reflection, because an application's {@code
 * DataSource} may come with its own copy of the driver, in another class loader.
 */
final class PostgresDriver {
  private final Class<?> statementType;
  private final Method setPrepareThreshold;
  private final Method getServerErrorMessage;
  private final Method getRoutine;
  private final Method getBackendPid;

  PostgresDriver(Connection connection) throws SQLException {
    // A pool wraps connections and statements in its own classes, but not arrays.
    ClassLoader loader = connection.createArrayOf("int8", new Long[0]).getClass().getClassLoader();
    try {
      statementType = Class.forName("org.postgresql.PGStatement", false, loader);
      setPrepareThreshold = statementType.getMethod("setPrepareThreshold", int.class);
      getServerErrorMessage =
          Class.forName("org.postgresql.util.PSQLWarning", false, loader)
              .getMethod("getServerErrorMessage");
      getBackendPid =
          Class.forName("org.postgresql.PGConnection", false, loader).getMethod("getBackendPID");
      getRoutine = getServerErrorMessage.getReturnType().getMethod("getRoutine");
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the store needs SQLite or the driver org.postgresql", e);
    }
  }

  /** Returns the process id that the server announced at the login. A pooler invents one. */
  int getAnnouncedPid(Connection connection) throws SQLException {
    try {
      return (int) getBackendPid.invoke(connection.unwrap(getBackendPid.getDeclaringClass()));
    } catch (ReflectiveOperationException e) {
      throw new SQLException("cannot read the server's process id", e);
    }
  }

  /** Makes the driver send the statement's text with each execution. */
  void disableNaming(PreparedStatement statement) throws SQLException {
    try {
      setPrepareThreshold.invoke(statement.unwrap(statementType), 0);
    } catch (ReflectiveOperationException e) {
      throw new SQLException("cannot set prepareThreshold=0", e);
    }
  }

  /**
   * Throws if the commit's wait for a synchronous standby was cancelled, which is only a warning.
   */
  void checkReplicated(PreparedStatement statement) throws SQLException {
    try {
      for (SQLWarning warning = statement.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        // The text is translated, and the SQLSTATE is that of any warning.
        if (getServerErrorMessage.getDeclaringClass().isInstance(warning)
            && String.valueOf(getRoutine.invoke(getServerErrorMessage.invoke(warning)))
                .startsWith("SyncRep")) {
          throw new SQLException(warning.getMessage(), StoreFailure.UNREPLICATED_STATE);
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new SQLException("cannot read a warning of the server", e);
    }
  }
}
