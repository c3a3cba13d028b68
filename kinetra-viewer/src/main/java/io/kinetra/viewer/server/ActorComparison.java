package io.kinetra.viewer.server;

import java.util.List;
import java.util.Map;

/**
 * The activations of an actor at one position, side by side: the latest two that have begun.
 *
 * @param divergenceNanos when the second began, if the two ran at once; otherwise -1
 * @param divergenceOrdinal the index of that start among the actor's events of the same time
 */
record ActorComparison(long divergenceNanos, int divergenceOrdinal, List<Column> columns) {
  /**
   * One activation.
   *
   * @param players those that it has answered so far
   * @param state its fields after its latest step; empty unless a replay has re-executed it
   * @param changed the paths that this step changed
   * @param note why {@code state} is empty or not current, or else empty
   * @param lines its events near the position
   */
  record Column(
      int index,
      int host,
      List<String> players,
      Map<String, String> state,
      List<String> changed,
      String note,
      List<Line> lines) {}

  record Line(long timeNanos, int ordinal, String type, String text, boolean isFuture) {}
}
