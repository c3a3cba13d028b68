package io.kinetra.store;

import static io.kinetra.store.SqlDialect.INSERT_SQL;
import static io.kinetra.store.SqlDialect.ON_CLAIM_CONFLICT_SQL;
import static io.kinetra.store.SqlDialect.ON_SAVE_CONFLICT_SQL;

import io.kinetra.store.CheckpointStore.WakeUp;

/**
 * The statements with which {@link PostgresDialect} handles a batch, given as one array for each
 * column.
 */
final class PostgresBatchSql {
  static final String INPUT_SQL =
      """
      WITH input AS (
        SELECT * FROM unnest(?::text[], ?::bytea[], ?::bigint[], ?::bigint[], ?::bytea[])
          WITH ORDINALITY AS input (kind, name, fencing_token, sequence, state, number))""";

  /**
   * Makes this transaction wait for the disk and any synchronous standby, whatever the server's
   * default. The lock timeout is set after the tables are locked, so it concerns only rows.
   */
  private static final String DURABLE_ROWS_SQL =
      """
      SELECT kind, name, fencing_token, sequence, state FROM input
      WHERE (SELECT set_config('synchronous_commit',
        CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END,
        true) || set_config('client_min_messages', 'warning', true)
        || set_config('lock_timeout', '200ms', true)) IS NOT NULL
      ORDER BY kind, name""";

  /** Its result has the claimed names without a state, and whether each had no row before. */
  static final String CLAIM_SQL =
      INPUT_SQL
          + ", claimed AS ("
          + INSERT_SQL
          + DURABLE_ROWS_SQL
          + ON_CLAIM_CONFLICT_SQL
          + " RETURNING kind, name, state IS NULL AS is_empty)"
          + " SELECT number, (SELECT true FROM kinetra_checkpoint_v1"
          + " WHERE kind = input.kind AND name = input.name) IS NULL FROM input"
          + " WHERE ((kind, name) IN (SELECT kind, name FROM claimed WHERE is_empty)) IS TRUE";

  static final String RELEASE_SQL =
      INPUT_SQL
          + """
          DELETE FROM kinetra_checkpoint_v1 AS stored USING input, LATERAL (
            SELECT FROM kinetra_checkpoint_v1 WHERE kind = input.kind AND name = input.name
              AND fencing_token = input.fencing_token AND sequence = input.sequence AND state IS NULL
            FOR UPDATE SKIP LOCKED) AS unused
          WHERE stored.kind = input.kind AND stored.name = input.name RETURNING 1""";

  /** The lateral subquery keeps the plan an index lookup, whatever the table's statistics say. */
  static final String READ_SQL =
      INPUT_SQL
          + """
          SELECT stored.* FROM input, LATERAL (
            SELECT fencing_token, sequence, state FROM kinetra_checkpoint_v1
            WHERE kind = input.kind AND name = input.name LIMIT 1) AS stored
          ORDER BY number""";

  private static final String WRITE_SQL =
      INPUT_SQL
          + ", written AS ("
          + INSERT_SQL
          + DURABLE_ROWS_SQL
          + ON_SAVE_CONFLICT_SQL
          + " RETURNING kind, name";

  /**
   * A statement overwrites the newest version of a row, but reads those of its snapshot. If that
   * version is not the one which this transaction has replaced, a write has committed since, and
   * its wake-up is invisible. An inserted row has an {@code xmax} of 0.
   */
  private static final String WRITE_AND_COMPARE_SQL =
      WRITE_SQL
          + ", NOT (xmax = 0 OR (xmin = (SELECT seen.xmax FROM kinetra_checkpoint_v1 AS seen"
          + " WHERE seen.kind = stored.kind AND seen.name = stored.name)) IS TRUE)"
          + " AS is_snapshot_stale)";

  private static final String MAY_HAVE_WAKE_UP_SQL =
      "(kind, name) IN (SELECT kind, name FROM written WHERE is_snapshot_stale) OR (SELECT "
          + WakeUpTable.IS_SET_SQL
          + " FROM kinetra_wake_up_v1 WHERE kind = written.kind AND name = written.name)";

  /** For a batch in which each wake-up is {@link WakeUpTable#NONE}. */
  private static final String CLEAR_WAKE_UPS_SQL =
      ", woken AS ("
          + WakeUpTable.INSERT_SQL
          + "SELECT kind, name, "
          + WakeUp.NEVER
          + ", "
          + WakeUp.NEVER
          + ", '' FROM written WHERE "
          + MAY_HAVE_WAKE_UP_SQL
          + WakeUpTable.ON_CONFLICT_SQL
          + ")";

  /** The names are joined by hashing, which stays linear whatever the planner expects. */
  private static final String WRITE_WAKE_UPS_SQL =
      ", woken AS ("
          + WakeUpTable.INSERT_SQL
          + """
          SELECT * FROM (SELECT kind, name, (?::bigint[])[number] AS due_millis,
              (?::bigint[])[number] AS wake_millis, (?::text[])[number] AS host FROM input
            WHERE (?::boolean[])[number] AND ((kind, name) IN (SELECT kind, name FROM written)) IS TRUE)
          AS written WHERE\s"""
          + WakeUpTable.IS_SET_SQL
          + " OR "
          + MAY_HAVE_WAKE_UP_SQL
          + WakeUpTable.ON_CONFLICT_SQL
          // A host that dies before its first poll must expire too.
          + " RETURNING kind, host), hosts AS (INSERT INTO kinetra_host_v1"
          + " SELECT DISTINCT kind, host, 0 FROM woken WHERE host <> '' AND NOT EXISTS"
          + " (SELECT FROM kinetra_host_v1 WHERE kind = woken.kind AND host = woken.host)"
          + " ON CONFLICT DO NOTHING)";

  private static final String LIST_REJECTED_SQL =
      " SELECT number FROM input WHERE (kind, name) NOT IN (SELECT kind, name FROM written)";

  /** The counter's value is the one negative number in the result. */
  private static final String COUNT_AND_LIST_REJECTED_SQL =
      ", counted AS ("
          + SaveCounters.POSTGRES_UPDATE_SQL
          + ")"
          + LIST_REJECTED_SQL
          + " UNION ALL SELECT -sequence FROM counted";

  static final String SAVE_SQL = WRITE_SQL + ")" + COUNT_AND_LIST_REJECTED_SQL;
  static final String SAVE_AND_CLEAR_SQL =
      WRITE_AND_COMPARE_SQL + CLEAR_WAKE_UPS_SQL + COUNT_AND_LIST_REJECTED_SQL;

  static final String SAVE_WITH_WAKE_UPS_SQL =
      WRITE_AND_COMPARE_SQL + WRITE_WAKE_UPS_SQL + COUNT_AND_LIST_REJECTED_SQL;
  static final String TRANSFER_SQL =
      INPUT_SQL
          + ", written AS ("
          + INSERT_SQL
          + DURABLE_ROWS_SQL
          + ON_CLAIM_CONFLICT_SQL
          + " AND (stored.fencing_token = excluded.fencing_token"
          + " OR (stored.kind, stored.name, stored.fencing_token)"
          + " IN (SELECT kind, name, (?::bigint[])[number] FROM input)) RETURNING kind, name)"
          + LIST_REJECTED_SQL;

  private PostgresBatchSql() {}
}
