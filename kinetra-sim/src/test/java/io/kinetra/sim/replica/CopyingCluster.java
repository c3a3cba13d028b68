package io.kinetra.sim.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.replica.CopyStatus;
import io.kinetra.core.data.replica.FrozenCopies;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.core.model.MemberRef;
import io.kinetra.core.model.View;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.fabric.SimulatedProcess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A cluster whose members copy records without actors, so that a test controls every write. */
final class CopyingCluster implements AutoCloseable {
  static final String KIND_NAME = "match";
  static final Duration TICK = Duration.ofMillis(33);

  private static final ActorKind<String, String> KIND =
      ActorKind.of(KIND_NAME, Codecs.STRING, Codecs.STRING, () -> (context, message, reply) -> {});

  final SimulatedCluster nodes;
  boolean isStoreComplete = true;

  private final Map<MemberRef, CopyingHost> hosts = new LinkedHashMap<>();
  private final Set<SimulatedProcess> enabledProcesses = new LinkedHashSet<>();

  /** Starts the cluster; the nodes from {@code hostCount} on lack the kind. */
  CopyingCluster(ClusterBuilder builder, int hostCount) {
    nodes =
        builder
            .addNodeApplication(
                node ->
                    node < hostCount ? application -> application.addKind(KIND) : application -> {})
            .start();
    attachHosts();
  }

  static CopyingCluster startPaired(ClusterBuilder builder) {
    CopyingCluster cluster = new CopyingCluster(builder, Integer.MAX_VALUE);
    cluster.runUntilPaired(Duration.ofSeconds(10));
    return cluster;
  }

  CopyingHost getHost(int node) {
    return listHosts().stream()
        .filter(host -> host.process.getNode().getIndex() == node)
        .findFirst()
        .orElseThrow();
  }

  List<CopyingHost> listHosts() {
    return hosts.values().stream().filter(CopyingHost::isCurrent).toList();
  }

  CopyStatus getStatus(int node) {
    return nodes.getProcess(node).getDataLoop().getCopies().getStatus();
  }

  /** Returns the nodes that the pair of {@code node} names. */
  int[] listHolders(int node) {
    return getHost(node).getPair().holders().stream()
        .mapToInt(holder -> hosts.get(holder).process.getNode().getIndex())
        .toArray();
  }

  View getView(int node) {
    return nodes.getProcess(node).getClusterState().view();
  }

  /** Runs until the running processes are converged and each has a whole pair. */
  void runUntilPaired(Duration timeout) {
    nodes.runUntil(
        "whole pairs",
        timeout,
        () -> {
          attachHosts();
          int processCount = nodes.getProcesses().size();
          List<CopyingHost> current = listHosts();
          return current.size() == processCount
              && current.stream().allMatch(host -> isPaired(host, processCount));
        });
    nodes.runFor(Duration.ofMillis(300));
  }

  /** Makes every host write {@code nameCount} names once in each of {@code tickCount} ticks. */
  void runTicks(int tickCount, int nameCount, int stateLength) {
    for (int tick = 0; tick < tickCount; tick++) {
      attachHosts();
      listHosts().forEach(host -> host.write(nameCount, stateLength));
      nodes.runFor(TICK);
    }
  }

  /**
   * Checks that the heirs of each removed host together have every record that it ever confirmed,
   * and returns the number of hosts of which all heirs have frozen.
   */
  int checkInheritances() {
    int count = 0;
    for (CopyingHost host : hosts.values()) {
      List<FrozenCopies> heirs = host.inheritances;
      if (!heirs.isEmpty() && heirs.size() == heirs.get(0).getHeirs().size()) {
        host.confirmedSequences.forEach((key, sequence) -> checkName(host, key, sequence));
        count++;
      }
    }
    return count;
  }

  @Override
  public void close() {
    try (nodes) {
      checkInheritances();
    }
  }

  private static boolean isPaired(CopyingHost host, int processCount) {
    View view = host.process.getClusterState().view();
    return view.getMemberCount() == processCount && host.getPair().isWholeIn(view);
  }

  private void checkName(CopyingHost host, ActorKey key, long confirmedSequence) {
    long highestSequence = -1;
    for (FrozenCopies heir : host.inheritances) {
      ReplicaRecord record = heir.get(key);
      if (record != null) {
        ReplicaRecord expected = host.getRecord(key, record.sequence());
        assertThat(record.state()).isEqualTo(expected.state());
        assertThat(record.metadata()).isEqualTo(expected.metadata());
        highestSequence = Math.max(highestSequence, record.sequence());
      }
    }
    assertThat(highestSequence)
        .as("heirs' sequence of name=%s of host=%s, seed=%d", key, host.member, nodes.getSeed())
        .isGreaterThanOrEqualTo(confirmedSequence);
  }

  private void attachHosts() {
    for (SimulatedProcess process : nodes.getProcesses()) {
      if (process.getClusterState().isMember()) {
        CopyingHost host = new CopyingHost(process);
        hosts.putIfAbsent(host.member, host);
        List<String> kinds =
            process.getClusterState().view().getProfile(host.member.slot()).kinds();
        if (enabledProcesses.add(process)) {
          host.copies.table.setListener(this::addInheritance);
          process.execute(system -> host.copies.sender.enable(kinds, () -> isStoreComplete));
        }
      }
    }
  }

  private void addInheritance(FrozenCopies copies) {
    if (copies.getCause() == FrozenCopies.Cause.HOST_REMOVED) {
      hosts.get(copies.getHost()).inheritances.add(copies);
    }
  }
}
