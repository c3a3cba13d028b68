package io.kinetra.store;

import io.kinetra.store.EpochTable.StandbyName;
import io.kinetra.store.StandbySetting.Receiver;
import io.kinetra.store.StoreServer.Standbys;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the {@link StoreServer} of one PostgreSQL process. It needs no privilege. {@code dialect}
 * fails on any other process, to which a pooler could lead.
 */
record PostgresServerReader(SqlDialect dialect, Connection connection, String instance) {
  static final String TABLE_ID_SQL = "to_regclass('kinetra_checkpoint_v1')::oid";

  private static final String TABLE_PATH_SQL =
      "(SELECT oid FROM pg_database WHERE datname = current_database()), " + TABLE_ID_SQL;
  private static final String INSTANCE_SQL =
      "concat_ws('.', (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint, "
          + TABLE_PATH_SQL
          + ")";
  private static final String SETTING_SQL = "current_setting('synchronous_standby_names')";

  /** A standby that connects again gets another process. */
  private static final String STANDBY_HASH_SQL =
      "(SELECT hashtextextended(concat("
          + SETTING_SQL
          + ", ';', string_agg(pid::text, ',' ORDER BY pid)), 0) FROM pg_stat_get_wal_senders())";

  private static final String STATE_HASH_SQL =
      "(SELECT coalesce(hashtextextended(string_agg(pid || sync_state, ',' ORDER BY pid), 0), 0)"
          + " FROM pg_stat_get_wal_senders())";

  /** A function is unsupported, disabled, denied or missing, as a hosted service may have it. */
  private static final Set<String> UNSUPPORTED_FUNCTION_STATES =
      Set.of("0A000", "55000", "42501", "42883", "XX000");

  private static final Pattern APPLICATION_NAME =
      Pattern.compile("(?<!\\w)application_name\\s*=\\s*(?:'([^']*)'|([^\\s&]+))");

  /** The standbys of a server, and whether commits wait for more than are connected. */
  record Replication(Standbys standbys, boolean lacksStandby) {
    static final Replication UNKNOWN = new Replication(Standbys.UNKNOWN, false);
  }

  private record ReplicationRow(String setting, long hash, long stateHash) {}

  static PostgresServerReader open(SqlDialect dialect, Connection connection) throws SQLException {
    String instance = queryText(dialect, connection, INSTANCE_SQL);
    SqlDialect pinned = dialect.withCondition(createInstanceCondition(instance));
    PostgresDialect.requirePrimary(pinned, connection);
    return new PostgresServerReader(pinned, connection, instance);
  }

  static String createInstanceCondition(String instance) {
    return INSTANCE_SQL + " = '" + instance + "'";
  }

  /** Returns a condition that holds for as long as commits wait for {@code standbys}. */
  static String createStandbyCondition(Standbys standbys) {
    if (standbys.equals(Standbys.UNKNOWN)) {
      return "true";
    }
    if (standbys.equals(Standbys.NONE)) {
      return SETTING_SQL + " = ''";
    }
    return STANDBY_HASH_SQL
        + " = "
        + standbys.hash()
        + (standbys.stateHash() == 0
            ? ""
            : " AND " + STATE_HASH_SQL + " = " + standbys.stateHash());
  }

  StoreServer readServer(long locationHash, Standbys standbys) throws SQLException {
    String timeline = queryOptionalText("left(pg_walfile_name(pg_current_wal_lsn()), 8)");
    return new StoreServer(
        readSystemId()
            + "."
            + queryText(dialect, connection, "concat_ws('.', " + TABLE_PATH_SQL + ")"),
        timeline.isEmpty() ? 0 : Long.parseLong(timeline, 16),
        instance,
        queryText(dialect, connection, "concat_ws(' ', inet_server_addr(), inet_server_port())"),
        locationHash,
        standbys);
  }

  /** Returns an empty string if the server does not tell. */
  String readSystemId() throws SQLException {
    return queryOptionalText("system_identifier FROM pg_control_system()");
  }

  Replication readReplication() throws SQLException {
    if (queryText(dialect, connection, SETTING_SQL).isBlank()) {
      return new Replication(Standbys.NONE, false);
    }
    try {
      String sql = "SELECT " + SETTING_SQL + ", " + STANDBY_HASH_SQL + ", " + STATE_HASH_SQL;
      ReplicationRow row =
          dialect
              .query(
                  connection,
                  sql,
                  result ->
                      new ReplicationRow(result.getString(1), result.getLong(2), result.getLong(3)))
              .get(0);
      List<Receiver> receivers = readReceivers(row);
      StandbySetting setting = StandbySetting.parse(row.setting());
      return new Replication(
          new Standbys(
              row.hash(),
              row.stateHash(),
              setting.listRequiredNames(receivers),
              !receivers.isEmpty() && setting.selectRequired(receivers).size() == receivers.size()),
          setting.lacksStandby(receivers));
    } catch (SQLException failure) {
      requireUnsupported(failure);
      return Replication.UNKNOWN;
    }
  }

  private List<Receiver> readReceivers(ReplicationRow row) throws SQLException {
    return dialect
        .withCondition(
            createStandbyCondition(new Standbys(row.hash(), row.stateHash(), List.of(), false)))
        .query(
            connection,
            "SELECT lower(application_name), sync_state = 'sync' FROM pg_stat_replication",
            result -> new Receiver(String.valueOf(result.getString(1)), result.getBoolean(2)));
  }

  /** A standby's name is that in its connection string, or else its {@code cluster_name}. */
  StandbyName readStandbyName() throws SQLException {
    Matcher name =
        APPLICATION_NAME.matcher(queryOptionalText("current_setting('primary_conninfo')"));
    return name.find()
        ? new StandbyName(name.group(name.group(1) == null ? 2 : 1).toLowerCase(Locale.ROOT), true)
        : new StandbyName(
            queryText(dialect, connection, "lower(current_setting('cluster_name'))"), false);
  }

  /** Returns an empty string if the server does not offer a function in {@code selection}. */
  private String queryOptionalText(String selection) throws SQLException {
    try {
      return queryText(dialect, connection, selection);
    } catch (SQLException failure) {
      requireUnsupported(failure);
      return "";
    }
  }

  private static void requireUnsupported(SQLException failure) throws SQLException {
    if (!UNSUPPORTED_FUNCTION_STATES.contains(String.valueOf(failure.getSQLState()))) {
      throw failure;
    }
  }

  private static String queryText(SqlDialect dialect, Connection connection, String selection)
      throws SQLException {
    return dialect.query(connection, "SELECT " + selection, row -> row.getString(1)).get(0);
  }
}
