package io.kinetra.store;

import java.sql.SQLException;

/**
 * A failure of the database. Its message reaches callers and their clients, so it names only the
 * kind of fault; its cause, which the node logs, names hosts, users and files.
 */
final class StoreFailure extends SQLException {
  static final String LOCKED_STATE = "55P03";

  /** The standard's "transaction resolution unknown". */
  static final String UNREPLICATED_STATE = "08007";

  /** PostgreSQL's "invalid text representation", which a transaction's guard provokes. */
  static final String GUARD_STATE = "22P02";

  /** The standard's class "insufficient resources": the database finishes other operations. */
  static final String BUSY_STATE = "53000";

  private static final String CANCELED_STATE = "57014";
  static final String READ_ONLY_STATE = "25006";

  private static final String MISSING_TABLE_STATE = "42P01";
  private static final long serialVersionUID = 1;
  private static final int SQLITE_READONLY = 8;
  private static final int SQLITE_FULL = 13;
  private static final int SQLITE_CANTOPEN = 14;
  private static final int SQLITE_NOTADB = 26;

  private final boolean isMisconfiguration;

  private StoreFailure(String problem, boolean isMisconfiguration, Exception cause) {
    super("the checkpoint store " + problem, getState(cause), cause);
    this.isMisconfiguration = isMisconfiguration;
  }

  /** Creates the failure of a database that answers. */
  StoreFailure(String problem) {
    super("the checkpoint store " + problem);
    isMisconfiguration = false;
  }

  /** Returns the failure of a database that is not used until an operator acts. */
  static StoreFailure createRefusal(EpochRefusal refusal) {
    return new StoreFailure(refusal.getPredicate(), true, new SQLException(refusal.getAdvice()));
  }

  /** Returns the failure of an operation that has timed out while others succeed. */
  static SQLException createBusy(SQLException timeout) {
    return new SQLException(timeout.toString(), BUSY_STATE);
  }

  static boolean isTimeout(SQLException failure) {
    return CANCELED_STATE.equals(failure.getSQLState());
  }

  static StoreFailure classify(Exception cause) {
    if (cause instanceof StoreFailure failure) {
      return failure;
    }
    if (cause instanceof StoreMismatchException) {
      return new StoreFailure(String.valueOf(cause.getMessage()), true, cause);
    }
    if (!(cause instanceof SQLException outer)) {
      return new StoreFailure("cannot be opened; see the node's log", true, cause);
    }
    // The pool wraps the driver's failure to connect.
    SQLException driverFailure = cause.getCause() instanceof SQLException inner ? inner : outer;
    String state = getState(driverFailure);
    int code = driverFailure.getErrorCode();
    if (state.startsWith("28") || state.equals("42501")) {
      return new StoreFailure("denies access", true, driverFailure);
    }
    if (state.startsWith("3D") || state.startsWith("3F") || state.startsWith("42")) {
      return new StoreFailure("has no such database, table or column", true, driverFailure);
    }
    if (code == SQLITE_READONLY || code == SQLITE_CANTOPEN || code == SQLITE_NOTADB) {
      return new StoreFailure("has a file that cannot be written", true, driverFailure);
    }
    return new StoreFailure(describeOutage(state, code), false, driverFailure);
  }

  private static String describeOutage(String state, int code) {
    if (state.equals(READ_ONLY_STATE)) {
      return "is read-only";
    } else if (state.equals(LOCKED_STATE)) {
      return "has another client that locks this actor's row";
    } else if (state.equals(BUSY_STATE)) {
      return "is busy";
    } else if (state.equals(UNREPLICATED_STATE)) {
      return "has no synchronous standby that confirms its writes";
    } else if (state.equals("53100") || code == SQLITE_FULL) {
      return "has a full disk";
    } else if (state.isEmpty() || state.startsWith("08") || state.startsWith("57")) {
      return "does not answer";
    } else {
      return "failed with SQLSTATE " + state;
    }
  }

  /** Returns whether {@code failure} comes from another database, server or epoch. */
  static boolean isGuardFailure(SQLException failure) {
    return GUARD_STATE.equals(failure.getSQLState())
        || MISSING_TABLE_STATE.equals(failure.getSQLState());
  }

  /** Returns whether {@code failure} comes from a server that has become a standby. */
  static boolean isFromStandby(SQLException failure) {
    return READ_ONLY_STATE.equals(failure.getSQLState());
  }

  /** Returns whether the fault lasts until an operator changes a setting. */
  boolean isMisconfiguration() {
    return isMisconfiguration;
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // An effect's caller receives this text.
  public String toString() {
    return String.valueOf(getMessage());
  }

  private static String getState(Exception failure) {
    return failure instanceof SQLException sql && sql.getSQLState() != null
        ? sql.getSQLState()
        : "";
  }
}
