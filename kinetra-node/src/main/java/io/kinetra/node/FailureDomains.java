package io.kinetra.node;

import io.kinetra.core.model.View;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * The machine and the zone of a view that have the most voters.
 *
 * @param machineAddress the address of one member of that machine
 * @param zone empty if no member has one
 */
public record FailureDomains(
    String machineAddress,
    int machineMemberCount,
    String zone,
    int zoneMemberCount,
    int voterCount) {
  static FailureDomains of(View view) {
    List<Integer> machine = findLargest(view.listSlots(view::isVoter), view::getMachineId);
    List<Integer> zone =
        findLargest(
            view.listSlots(slot -> view.isVoter(slot) && !view.getZone(slot).isEmpty()),
            view::getZone);
    return new FailureDomains(
        machine.isEmpty() ? "" : view.getHostName(machine.get(0)),
        machine.size(),
        zone.isEmpty() ? "" : view.getZone(zone.get(0)),
        zone.size(),
        view.getVoters().getCount());
  }

  private static <K extends Comparable<K>> List<Integer> findLargest(
      List<Integer> slots, IntFunction<K> getKey) {
    return slots.stream()
        .collect(Collectors.groupingBy(getKey::apply, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }
}
