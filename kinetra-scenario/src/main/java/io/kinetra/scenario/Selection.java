package io.kinetra.scenario;

import java.util.List;
import java.util.stream.IntStream;

/** A set of nodes in a fault. */
public sealed interface Selection {
  /** Every node. */
  Selection ALL = new All();

  /** Returns a selection of the given node indexes. */
  static Selection ofNodes(int... indexes) {
    return new Nodes(IntStream.of(indexes).boxed().toList());
  }

  record All() implements Selection {}

  record Nodes(List<Integer> indexes) implements Selection {}

  record Machines(List<Integer> indexes) implements Selection {}

  /** Up to {@code count} of the nodes that have run without a pause for 2 s. */
  record Random(int count) implements Selection {}
}
