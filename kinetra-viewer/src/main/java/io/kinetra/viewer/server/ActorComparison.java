package io.kinetra.viewer.server;

import java.util.List;
import java.util.Map;

/**
 * The activations of an actor at one position, side by side: the latest two that have begun.
 *
 * @param divergenceNanos when the second began, from which on their histories differ; -1 without
 *     one
 */
record ActorComparison(long divergenceNanos, List<Column> columns) {
  /**
   * One activation.
   *
   * @param players those that it has answered so far
   * @param state its fields after its latest step; empty unless a replay has re-executed it
   * @param changed the paths that this step changed
   * @param lines its events near the position
   */
  record Column(
      int index,
      int host,
      List<String> players,
      Map<String, String> state,
      List<String> changed,
      List<Line> lines) {}

  record Line(long timeNanos, int ordinal, String type, String text, boolean isFuture) {}
}
