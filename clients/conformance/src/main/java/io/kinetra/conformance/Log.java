package io.kinetra.conformance;

import java.util.ArrayList;
import java.util.List;

/**
 * The numbers that an actor has handled, in their order. Clients judge the cluster by it alone.
 *
 * @param origin random, and the same for all states that descend from one first message
 * @param digest of the numbers, so that a client notices a wrongly decoded delta
 */
public record Log(int origin, List<Run> runs, int digest) {
  /** Consecutive numbers of one player. */
  public record Run(String player, int first, int last) {}

  /** Appends {@code number}, unless it is 0, which only asks for the log. */
  public record Append(String player, int number) {}

  static final Log EMPTY = new Log(0, List.of(), 0);

  Log append(Append message, int newOrigin) {
    if (message.number() == 0) {
      return this;
    }
    List<Run> next = new ArrayList<>(runs);
    int index = next.size() - 1;
    while (index >= 0 && !next.get(index).player().equals(message.player())) {
      index--;
    }
    if (index >= 0 && next.get(index).last() + 1 == message.number()) {
      next.set(index, new Run(message.player(), next.get(index).first(), message.number()));
    } else {
      next.add(new Run(message.player(), message.number(), message.number()));
    }
    return new Log(runs.isEmpty() ? newOrigin : origin, next, digest + message.number());
  }
}
