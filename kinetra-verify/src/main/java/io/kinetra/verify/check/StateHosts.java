package io.kinetra.verify.check;

import io.kinetra.trace.ReplicaStep;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The hosts on which the state of each replicated name of one shard depends. A predecessor and its
 * holders count until a successor's output is received, which shows that it has its own copy.
 */
final class StateHosts {
  private final Long2ObjectOpenHashMap<List<NameEvent.Hosting>> hostsByName =
      new Long2ObjectOpenHashMap<>();

  void onHosting(NameEvent.Hosting hosting) {
    List<NameEvent.Hosting> hosts =
        hostsByName.computeIfAbsent(hosting.nameId(), unused -> new ArrayList<>());
    hosts.removeIf(earlier -> earlier.hostKey() == hosting.hostKey());
    hosts.add(hosting);
  }

  void onStep(ReplicaStep step) {
    List<NameEvent.Hosting> hosts = hostsByName.get(step.nameId());
    if (hosts != null && step.kind() == ReplicaStep.Kind.RECEIVED) {
      hosts.removeIf(hosting -> hosting.fencingToken() < step.version().writerToken());
    }
  }

  /** Returns the {@link NameEvent.Hosting#hostKey} of each present host of {@code nameId}. */
  List<Long> listHostKeys(long nameId) {
    return hostsByName.getOrDefault(nameId, List.of()).stream()
        .map(NameEvent.Hosting::hostKey)
        .toList();
  }
}
