package io.kinetra.core.data.migration;

import java.util.ArrayList;
import java.util.List;

/**
 * The moves of actors that belong together. None of them stops before all are prepared, because
 * each waits for another primary, and a group that one slow primary splits must move again.
 */
final class MoveGroup {
  private final int size;
  private final List<OutboundMigration> prepared = new ArrayList<>(1);

  /** Creates the group for {@code size} moves, which must all start. */
  MoveGroup(int size) {
    this.size = size;
  }

  /** Notes that {@code migration} is prepared; returns all moves if it was the last, or none. */
  List<OutboundMigration> addPrepared(OutboundMigration migration) {
    prepared.add(migration);
    return prepared.size() == size ? prepared : List.of();
  }
}
