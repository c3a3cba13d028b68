package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Poll;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The statements of {@link CheckpointStore#takeWakeUps}. None waits for a lock, and only the one
 * that no later poll repeats needs a durable commit: any other change that is lost is made again.
 */
final class WakeUpTable {
  private static final String PENDING_SQL = "wake_millis < " + WakeUp.NEVER;
  private static final String OF_HOST_SQL = "kind = ? AND host = ? AND host <> ''";

  private static final String IS_EXPIRED_SQL = "kind = ? AND expiry_millis NOT BETWEEN ? AND ?";

  static final List<String> CREATE_SQL =
      List.of(
          """
          CREATE TABLE IF NOT EXISTS kinetra_wake_up_v1 (
            kind TEXT NOT NULL, name BYTEA NOT NULL, due_millis BIGINT NOT NULL,
            wake_millis BIGINT NOT NULL, host TEXT NOT NULL, PRIMARY KEY (kind, name))""",
          "CREATE INDEX IF NOT EXISTS kinetra_wake_up_v1_time ON kinetra_wake_up_v1 (kind, wake_millis) WHERE "
              + PENDING_SQL,
          "CREATE INDEX IF NOT EXISTS kinetra_wake_up_v1_host ON kinetra_wake_up_v1 (kind, host) WHERE host <> ''",
          """
          CREATE TABLE IF NOT EXISTS kinetra_host_v1 (
            kind TEXT NOT NULL, host TEXT NOT NULL, expiry_millis BIGINT NOT NULL,
            PRIMARY KEY (kind, host))""");

  static final String INSERT_SQL =
      "INSERT INTO kinetra_wake_up_v1 (kind, name, due_millis, wake_millis, host) ";
  static final String ON_CONFLICT_SQL =
      " ON CONFLICT (kind, name) DO UPDATE SET due_millis = excluded.due_millis,"
          + " wake_millis = excluded.wake_millis, host = excluded.host"
          + " WHERE (kinetra_wake_up_v1.due_millis, kinetra_wake_up_v1.wake_millis, kinetra_wake_up_v1.host)"
          + " <> (excluded.due_millis, excluded.wake_millis, excluded.host)";

  /** A name without a row has this wake-up, so it is written only over another one. */
  static final WakeUp NONE = new WakeUp(WakeUp.NEVER, WakeUp.NEVER, "");

  static final String IS_SET_SQL =
      "(due_millis, wake_millis, host) <> (" + WakeUp.NEVER + ", " + WakeUp.NEVER + ", '')";

  /** A poll skips locked rows, so no timeout reveals those that a lost node's poll holds. */
  private static final Duration ABANDONMENT_CHECK_INTERVAL = Duration.ofSeconds(10);

  /** Each has five of a statement's at most 32,766 parameters. */
  private static final int MAX_POSTPONED_COUNT = 1_024;

  /** Limits the time and the locks of each statement, however many actors a host has. */
  private static final int MAX_UPDATED_COUNT = WakeUps.MAX_RESTART_COUNT;

  private final SqlDialect dialect;
  private final Connection connection;
  private final Poll poll;

  WakeUpTable(SqlDialect dialect, Connection connection, Poll poll) {
    this.dialect = dialect;
    this.connection = connection;
    this.poll = poll;
  }

  /** {@code previousMillis} is the time of this store's previous successful poll of the kind. */
  List<String> takeWakeUps(long previousMillis) throws SQLException {
    dialect.endAbandonedTransactions(connection, ABANDONMENT_CHECK_INTERVAL);
    if (WakeUps.hasClockSteppedBack(previousMillis, poll.nowMillis())) {
      revokeLeases();
    }
    Set<String> names = new LinkedHashSet<>();
    if (!poll.host().isEmpty()) {
      renewHost(poll.nowMillis());
      List<Poll.Running> actors = poll.runningActors();
      for (int start = 0; start < actors.size(); start += MAX_POSTPONED_COUNT) {
        postponeRunningActors(
            actors.subList(start, Math.min(start + MAX_POSTPONED_COUNT, actors.size())));
      }
      wakeStoppedActors();
      names.addAll(poll.isHostNew() ? wakeOwnActors() : List.of());
      wakeActorsOfExpiredHosts();
    }
    names.addAll(takeDueRows());
    return List.copyOf(names);
  }

  private void revokeLeases() throws SQLException {
    String sql =
        createUpdate(
                "kinetra_wake_up_v1",
                "wake_millis = due_millis",
                "kind = ? AND wake_millis > ? AND due_millis < wake_millis AND "
                    + PENDING_SQL
                    + " LIMIT "
                    + MAX_UPDATED_COUNT)
            + " RETURNING name";
    for (int count = MAX_UPDATED_COUNT; count == MAX_UPDATED_COUNT; ) {
      count = queryNames(sql, poll.kind(), poll.getLeaseEndMillis()).size();
    }
  }

  /** The rows of a lost host have the time 0, so later ones get a limit of their own. */
  private List<String> takeDueRows() throws SQLException {
    String dueSql = "kind = ? AND wake_millis <= ? AND " + PENDING_SQL;
    String limitSql = " ORDER BY wake_millis LIMIT ";
    String sql =
        createUpdate(
            "kinetra_wake_up_v1",
            "wake_millis = ?",
            dueSql + limitSql + WakeUps.getMaxTakenCount(poll));
    List<Object> parameters =
        new ArrayList<>(List.of(poll.getLeaseEndMillis(), poll.kind(), poll.nowMillis()));
    if (!poll.host().isEmpty()) {
      sql +=
          " OR "
              + dialect.selectUnlockedRows(
                  "kinetra_wake_up_v1",
                  dueSql + " AND wake_millis > 0" + limitSql + WakeUps.MAX_TAKEN_COUNT);
      Collections.addAll(parameters, poll.kind(), poll.nowMillis());
    }
    return queryNames(sql + " RETURNING name", parameters.toArray());
  }

  /** One statement for many, because a poll that outlasts its leases would postpone nothing. */
  private void postponeRunningActors(List<Poll.Running> actors) throws SQLException {
    long checkMillis = poll.nowMillis() + WakeUps.CHECK_INTERVAL_MILLIS;
    List<Object> parameters = new ArrayList<>(List.of(checkMillis, checkMillis, poll.kind()));
    actors.forEach(actor -> parameters.add(actor.name().getBytes(StandardCharsets.UTF_8)));
    for (Poll.Running actor : actors) {
      Collections.addAll(
          parameters,
          actor.name().getBytes(StandardCharsets.UTF_8),
          actor.leaseEndMillis(),
          actor.host(),
          actor.fencingToken());
    }
    executeUpdate(
        createUpdate(
            "kinetra_wake_up_v1",
            "wake_millis = CASE WHEN due_millis < ? THEN due_millis ELSE ? END",
            "kind = ? AND name IN (?"
                + ", ?".repeat(actors.size() - 1)
                + ") AND due_millis > wake_millis"
                + " AND (name, wake_millis, host, (SELECT fencing_token FROM kinetra_checkpoint_v1"
                + " WHERE kind = kinetra_wake_up_v1.kind AND name = kinetra_wake_up_v1.name))"
                + " IN (VALUES (?, ?, ?, ?)"
                + ", (?, ?, ?, ?)".repeat(actors.size() - 1)
                + ")"),
        parameters.toArray());
  }

  private void wakeStoppedActors() throws SQLException {
    if (!poll.stoppedNames().isEmpty()) {
      String condition =
          "kind = ? AND host = ? AND name IN (?"
              + ", ?".repeat(poll.stoppedNames().size() - 1)
              + ")";
      executeUpdate(
          createUpdate("kinetra_wake_up_v1", "wake_millis = 0", condition),
          Stream.concat(
                  Stream.of(poll.kind(), poll.host()),
                  poll.stoppedNames().stream().map(name -> name.getBytes(StandardCharsets.UTF_8)))
              .toArray());
    }
  }

  private void renewHost(long nowMillis) throws SQLException {
    executeUpdate(
        "INSERT INTO kinetra_host_v1 VALUES (?, ?, ?)"
            + " ON CONFLICT (kind, host) DO UPDATE SET expiry_millis = excluded.expiry_millis",
        poll.kind(),
        poll.host(),
        nowMillis + WakeUps.HOST_TIMEOUT_MILLIS);
  }

  /** Returns the names whose rows are locked. No later poll repeats this, so they start at once. */
  private List<String> wakeOwnActors() throws SQLException {
    String sql =
        createUpdate(
                "kinetra_wake_up_v1",
                "wake_millis = 0",
                OF_HOST_SQL
                    + " AND wake_millis > 0 AND name >= ? ORDER BY name LIMIT "
                    + MAX_UPDATED_COUNT)
            + " RETURNING name";
    for (byte[] firstName = {}; ; ) {
      List<byte[]> page =
          dialect.queryDurably(
              connection, sql, row -> row.getBytes(1), poll.kind(), poll.host(), firstName);
      if (page.size() < MAX_UPDATED_COUNT) {
        break;
      }
      firstName = Collections.max(page, Arrays::compareUnsigned);
      renewHost(dialect.getWallMillis(connection));
    }
    return queryNames(
        "SELECT name FROM kinetra_wake_up_v1 WHERE "
            + OF_HOST_SQL
            + " AND wake_millis > ? LIMIT "
            + WakeUps.getMaxTakenCount(poll),
        poll.kind(),
        poll.host(),
        poll.getLeaseEndMillis());
  }

  /**
   * Makes one batch of rows due. A host stays expired while it may have more, so one that was only
   * late ends the rewriting with its next poll.
   */
  private void wakeActorsOfExpiredHosts() throws SQLException {
    long maxExpiryMillis = WakeUps.getMaxExpiryMillis(poll.nowMillis());
    List<String> hosts =
        queryNames(
            "SELECT host FROM kinetra_host_v1 WHERE " + IS_EXPIRED_SQL,
            poll.kind(),
            poll.nowMillis(),
            maxExpiryMillis);
    int maxCount = (MAX_UPDATED_COUNT - 1) / Math.max(1, hosts.size()) + 1;
    String sql =
        createUpdate(
                "kinetra_wake_up_v1",
                "wake_millis = 0",
                OF_HOST_SQL + " AND wake_millis > ? LIMIT ?")
            + " RETURNING name";
    // A row that is due or leased is taken anyway, and its lock would stop a restart's write.
    long afterMillis = poll.getLeaseEndMillis() + WakeUps.POLL_INTERVAL_MILLIS;
    for (String host : hosts) {
      if (queryNames(sql, poll.kind(), host, afterMillis, maxCount).size() < maxCount) {
        endExpiry(host, maxExpiryMillis);
      }
    }
  }

  /** A host that only lacks the store may die later, so it expires again while rows name it. */
  private void endExpiry(String host, long maxExpiryMillis) throws SQLException {
    long nextExpiryMillis = poll.nowMillis() + WakeUps.HOST_TIMEOUT_MILLIS;
    executeUpdate(
        createUpdate("kinetra_host_v1", "expiry_millis = ?", IS_EXPIRED_SQL + " AND host = ?"),
        nextExpiryMillis,
        poll.kind(),
        poll.nowMillis(),
        maxExpiryMillis,
        host);
    String existsSql = "SELECT 1 FROM kinetra_wake_up_v1 WHERE " + OF_HOST_SQL + " LIMIT 1";
    if (dialect.queryNumber(connection, existsSql, poll.kind(), host) == 0) {
      executeUpdate(
          "DELETE FROM kinetra_host_v1 WHERE kind = ? AND host = ? AND expiry_millis = ?",
          poll.kind(),
          host,
          nextExpiryMillis);
    }
  }

  private String createUpdate(String table, String assignment, String condition) {
    return "UPDATE "
        + table
        + " SET "
        + assignment
        + " WHERE "
        + dialect.selectUnlockedRows(table, condition);
  }

  private void executeUpdate(String sql, Object... parameters) throws SQLException {
    dialect.queryNumber(connection, sql + " RETURNING 1", parameters);
  }

  private List<String> queryNames(String sql, Object... parameters) throws SQLException {
    return dialect.query(
        connection, sql, row -> new String(row.getBytes(1), StandardCharsets.UTF_8), parameters);
  }
}
