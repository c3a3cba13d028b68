package io.kinetra.core.model;

import java.util.List;

/**
 * What the seal of a recovery tells a host about the processes that have kept their memory.
 *
 * @param membershipViewNumber the oldest view that is known to have the members of the last one
 * @param weakenedViewNumber the last view whose {@link CopySeparation} a proposal weakens, or 0
 * @param lastSteps the result of {@link ViewHistory#encodeStepsBefore} at the coordinator
 */
public record SurvivorList(
    List<Entry> entries, int membershipViewNumber, int weakenedViewNumber, byte[] lastSteps) {
  public static final SurvivorList EMPTY = ofCurrentHosts(List.of());

  /** A host, and the number of the last view that it has stored. */
  public record Entry(Survivor host, int viewNumber) {}

  /** Returns the list of wire version 6, whose {@code hosts} have missed no relevant view. */
  public static SurvivorList ofCurrentHosts(List<Survivor> hosts) {
    return new SurvivorList(
        hosts.stream().map(host -> new Entry(host, View.MAX_NUMBER)).toList(), 0, 0, new byte[0]);
  }

  public List<Survivor> listHosts() {
    return entries.stream().map(Entry::host).toList();
  }
}
