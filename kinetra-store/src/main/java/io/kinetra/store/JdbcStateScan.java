package io.kinetra.store;

import io.kinetra.core.actor.ReplicaEffects.Row;
import io.kinetra.core.actor.StateScan;
import io.kinetra.core.codec.DiscardDecision;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** One page of a {@link StateScan}. */
final class JdbcStateScan {
  private static final int MAX_ROW_COUNT = 1_024;

  /** A driver holds all rows of a result, so a page ends with the row that exceeds this. */
  private static final int MAX_PAGE_LENGTH = 8 << 20;

  private static final String FROM_SQL =
      " FROM kinetra_checkpoint_v1 WHERE kind = ? AND name > ? ORDER BY name LIMIT ?";

  private record NamedRow(String name, Row row) {}

  private JdbcStateScan() {}

  static StateScan.Page scanPage(
      Connection connection, String kind, String afterName, byte[] schema, DiscardDecision decision)
      throws SQLException {
    String name = "";
    for (NamedRow next : readPage(connection, kind, afterName)) {
      name = next.name();
      byte[] state = ReplicaRows.toNullable(next.row().state());
      String loss = new StateRewriter(state, schema, decision).findLoss();
      if (loss != null) {
        return new StateScan.Page(name, loss);
      }
    }
    return new StateScan.Page(name, "");
  }

  static StateScan.OpenNames listOpenNames(Connection connection, String kind, String afterName)
      throws SQLException {
    List<NamedRow> page = readPage(connection, kind, afterName);
    return new StateScan.OpenNames(
        page.isEmpty() ? "" : page.get(page.size() - 1).name(),
        page.stream().filter(next -> next.row().isOpen()).map(NamedRow::name).toList());
  }

  private static List<NamedRow> readPage(Connection connection, String kind, String afterName)
      throws SQLException {
    int rowCount = countPageRows(connection, kind, afterName);
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT name, state" + FROM_SQL)) {
      setParameters(statement, kind, afterName, rowCount);
      List<NamedRow> page = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          String name = new String(rows.getBytes(1), StandardCharsets.UTF_8);
          page.add(new NamedRow(name, ReplicaRows.decodeRow(rows.getBytes(2))));
        }
      }
      return page;
    }
  }

  private static int countPageRows(Connection connection, String kind, String afterName)
      throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT length(state)" + FROM_SQL)) {
      setParameters(statement, kind, afterName, MAX_ROW_COUNT);
      int rowCount = 0;
      try (ResultSet rows = statement.executeQuery()) {
        for (long length = 0; length < MAX_PAGE_LENGTH && rows.next(); rowCount++) {
          length += rows.getLong(1);
        }
      }
      return rowCount;
    }
  }

  private static void setParameters(
      PreparedStatement statement, String kind, String afterName, int rowCount)
      throws SQLException {
    statement.setString(1, kind);
    statement.setBytes(2, afterName.getBytes(StandardCharsets.UTF_8));
    statement.setInt(3, rowCount);
  }
}
