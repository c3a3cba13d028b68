package io.kinetra.store;

import io.kinetra.store.CheckpointStore.Write;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The latest confirmed saves of one process, without their states. They show a single row that has
 * gone back while its writer's {@link SaveCounters} have not.
 */
final class RecentSaves {
  private static final int MAX_COUNT = 1_024;

  /** An operator may delete a row, after which a claim can add it again without a state. */
  private static final String FIND_OLDER_ROW_SQL =
      PostgresBatchSql.INPUT_SQL
          + """
          SELECT 1 FROM input WHERE (
            SELECT (fencing_token, sequence) < (input.fencing_token, input.sequence)
            FROM kinetra_checkpoint_v1
            WHERE kind = input.kind AND name = input.name AND state IS NOT NULL) LIMIT 1""";

  private final ArrayDeque<Write> saves = new ArrayDeque<>(0);

  /** {@code results} has the result of each of {@code writes}. */
  synchronized void addSaves(List<Write> writes, List<Boolean> results) {
    for (int index = 0; index < writes.size(); index++) {
      if (results.get(index)) {
        if (saves.size() == MAX_COUNT) {
          saves.remove();
        }
        saves.add(new Write(writes.get(index).writer(), writes.get(index).sequence(), null));
      }
    }
  }

  boolean hasOlderRow(SqlDialect dialect, Connection connection) throws SQLException {
    List<Write> expected = listSaves();
    return !expected.isEmpty()
        && dialect.queryNumber(
                connection, FIND_OLDER_ROW_SQL, PostgresDialect.listColumns(expected).toArray())
            == 1;
  }

  private synchronized List<Write> listSaves() {
    return List.copyOf(saves);
  }
}
