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
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One page of a {@link StateScan}. */
final class JdbcStateScan {
  private static final int MAX_ROW_COUNT = 1_024;

  /** A driver holds all rows of a result, so a page ends with the row that exceeds this. */
  private static final int MAX_PAGE_LENGTH = 8 << 20;

  private static final String FROM_SQL =
      " FROM kinetra_checkpoint_v1 WHERE kind = ? AND name >= ? ORDER BY name LIMIT ?";

  private record NamedRow(String name, Row row) {
    Optional<StoredState> findState() {
      return Optional.ofNullable(ReplicaRows.toNullable(row.state()))
          .map(StoredState::fromBytes)
          .filter(state -> !state.streams().isDeleted() || state.streams().outbox().length > 0);
    }
  }

  /**
   * The stored names among a few consecutive ones; {@code lastName} is empty if no further one can
   * match.
   */
  record StoredNames(String lastName, List<String> names) {
    /**
     * Returns the name after which to continue, or an empty string once {@code target} has {@code
     * limit} names.
     */
    String addNamesTo(List<String> target, int limit) {
      target.addAll(names.subList(0, Math.min(names.size(), limit - target.size())));
      return target.size() == limit ? "" : lastName;
    }
  }

  private JdbcStateScan() {}

  static StateScan.Page scanPage(
      Connection connection, String kind, String afterName, byte[] schema, DiscardDecision decision)
      throws SQLException {
    String name = "";
    for (NamedRow next : readPage(connection, kind, getSuccessor(afterName), MAX_ROW_COUNT)) {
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
    List<NamedRow> page = readPage(connection, kind, getSuccessor(afterName), MAX_ROW_COUNT);
    Map<String, Long> tokensByName = new LinkedHashMap<>();
    page.stream()
        .filter(next -> next.row().isOpen())
        .forEach(next -> tokensByName.put(next.name(), next.row().token()));
    return new StateScan.OpenNames(
        page.isEmpty() ? "" : page.get(page.size() - 1).name(), tokensByName);
  }

  static StoredNames listStoredNames(
      Connection connection, String kind, String prefix, String afterName) throws SQLException {
    boolean isPastPrefix =
        Arrays.compareUnsigned(
                afterName.getBytes(StandardCharsets.UTF_8), prefix.getBytes(StandardCharsets.UTF_8))
            >= 0;
    List<NamedRow> page =
        readPage(connection, kind, isPastPrefix ? getSuccessor(afterName) : prefix, MAX_ROW_COUNT);
    String lastName = page.isEmpty() ? "" : page.get(page.size() - 1).name();
    return new StoredNames(
        lastName.startsWith(prefix) ? lastName : "",
        page.stream()
            .filter(next -> next.name().startsWith(prefix) && next.findState().isPresent())
            .map(NamedRow::name)
            .toList());
  }

  /** A deleted state counts for as long as it has undelivered messages. */
  static Optional<StoredState> findState(Connection connection, String kind, String name)
      throws SQLException {
    return readPage(connection, kind, name, 1).stream()
        .filter(next -> next.name().equals(name))
        .findAny()
        .flatMap(NamedRow::findState);
  }

  /** Returns the first name that follows {@code name}. */
  private static String getSuccessor(String name) {
    return name + '\0';
  }

  private static List<NamedRow> readPage(
      Connection connection, String kind, String firstName, int maxRowCount) throws SQLException {
    int rowCount = countPageRows(connection, kind, firstName, maxRowCount);
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT name, state" + FROM_SQL)) {
      setParameters(statement, kind, firstName, rowCount);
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

  private static int countPageRows(
      Connection connection, String kind, String firstName, int maxRowCount) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT length(state)" + FROM_SQL)) {
      setParameters(statement, kind, firstName, maxRowCount);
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
      PreparedStatement statement, String kind, String firstName, int rowCount)
      throws SQLException {
    statement.setString(1, kind);
    statement.setBytes(2, firstName.getBytes(StandardCharsets.UTF_8));
    statement.setInt(3, rowCount);
  }
}
