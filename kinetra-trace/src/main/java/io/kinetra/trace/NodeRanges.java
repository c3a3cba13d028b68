package io.kinetra.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Formats sets of nodes as a scenario writes them. */
public final class NodeRanges {
  private NodeRanges() {}

  /** Returns text such as {@code 3, 7-12}. */
  public static String format(BitSet nodes) {
    List<String> ranges = new ArrayList<>();
    int first = nodes.nextSetBit(0);
    while (first >= 0) {
      int last = nodes.nextClearBit(first) - 1;
      ranges.add(first == last ? Integer.toString(first) : first + "-" + last);
      first = nodes.nextSetBit(last + 1);
    }
    return String.join(", ", ranges);
  }
}
