package io.kinetra.replay.merge;

import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Numbers the nodes as a scenario does: the nodes of a machine and of a process are consecutive.
 */
final class NodeOrder {
  private final Set<NodeAddress> seen = new TreeSet<>();
  private final Set<NodeAddress> furtherCores = new HashSet<>();
  private final Map<NodeAddress, Integer> machineIds = new HashMap<>();
  private final List<NodeAddress> seeds;

  NodeOrder(List<ProcessSurvey> surveys) {
    for (ProcessSurvey survey : surveys) {
      seen.add(survey.process.getAddress());
      seen.addAll(survey.memberAddresses);
      furtherCores.addAll(survey.views.furtherCores);
      machineIds.put(survey.process.getAddress(), survey.process.getHeader().process().machineId());
    }
    seeds = surveys.get(0).process.getHeader().process().seeds();
  }

  /** Returns the address of the first core of the process that has {@code member}. */
  NodeAddress findProcessAddress(NodeAddress member) {
    NodeAddress address = member;
    while (furtherCores.contains(address)) {
      address = new Core(1, 2).getProcessAddress(address);
    }
    return address;
  }

  /**
   * Follows the seed list, which gives a socket run's nodes their indexes in that run. A node
   * without a recording has no known machine.
   */
  List<NodeAddress> listAddresses() {
    List<NodeAddress> listed =
        Stream.concat(seeds.stream().filter(seen::contains), seen.stream()).distinct().toList();
    Map<Object, Integer> ranks = new HashMap<>();
    for (NodeAddress address : listed) {
      ranks.putIfAbsent(findMachine(address), ranks.size());
      ranks.putIfAbsent(findProcessAddress(address), ranks.size());
    }
    return listed.stream()
        .sorted(
            Comparator.<NodeAddress>comparingInt(
                    address -> ranks.getOrDefault(findMachine(address), 0))
                .thenComparingInt(address -> ranks.getOrDefault(findProcessAddress(address), 0))
                .thenComparingInt(NodeAddress::port))
        .toList();
  }

  private Object findMachine(NodeAddress address) {
    NodeAddress processAddress = findProcessAddress(address);
    Integer id = machineIds.get(processAddress);
    return id == null ? processAddress : id;
  }
}
