package io.kinetra.sim.fabric;

import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.BandwidthQueue;
import io.kinetra.scenario.ClusterSpec;
import io.kinetra.scenario.DiskState;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.sim.engine.Scheduler;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.TraceWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The machines and nodes of one run. Its public methods are called between scheduler runs. */
public final class Fabric {
  private static final long MIN_LATENCY_NANOS = 1_000;

  /** Processes start within this period, so that their timers are not in phase. */
  private static final long START_SPREAD_NANOS = 100_000_000;

  /** Schedulers scan all partitions in each step, so further machines share partitions. */
  private static final int MAX_PARTITION_COUNT = 64;

  private static final int MAX_DESCRIBED_COUNT = 8;

  private final Scenario scenario;
  private final NodeSoftware software;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Socket[] controlSockets;
  private final Socket[] dataSockets;
  private final int[] machinesByNode;
  private final int[] partitionsByMachine;
  private final List<NodeAddress> seeds;

  /** Spare nodes are no seeds, because no cluster is founded while a seed is silent. */
  private List<NodeAddress> seedAddresses = List.of();

  private final NodeAddresses addresses;

  /**
   * Creates the machines of {@code scenario}, with no process running.
   *
   * @param scheduler has {@link #getPartitionCount} partitions
   * @param traces returns the trace stream of a partition
   */
  public Fabric(
      Scenario scenario,
      Scheduler scheduler,
      IntFunction<TraceWriter> traces,
      NodeSoftware software) {
    this.scenario = scenario;
    this.software = software;
    int nodeCount = scenario.cluster().nodeCount();
    machinesByNode = IntStream.range(0, nodeCount).map(scenario.cluster()::getMachine).toArray();
    seeds =
        IntStream.range(0, nodeCount)
            .mapToObj(node -> FabricAddresses.getAddress(node, scenario.cluster().getCore(node)))
            .toList();
    addresses = new NodeAddresses(seeds.toArray(new NodeAddress[0]));
    controlSockets = new Socket[nodeCount];
    dataSockets = new Socket[nodeCount];
    long queueBytes = scenario.network().queueBytes();
    int machineCount = scenario.cluster().machineCount();
    int partitionCount = getPartitionCount(scenario.cluster());
    partitionsByMachine =
        IntStream.range(0, machineCount)
            .map(machine -> machine * partitionCount / machineCount)
            .toArray();
    SharedViews views = new SharedViews();
    List<Machine> machines = new ArrayList<>();
    for (int partition : partitionsByMachine) {
      machines.add(
          new Machine(
              machines.size(),
              scheduler.getPartition(partition),
              traces.apply(partition),
              views,
              new BandwidthQueue(queueBytes),
              new BandwidthQueue(queueBytes),
              new CorePool(scenario.cluster().coreCount())));
    }
    for (int index = 0; index < nodeCount; index++) {
      Machine machine = machines.get(machinesByNode[index]);
      Core core = scenario.cluster().getCore(index);
      SimulatedNode node =
          new SimulatedNode(
              this,
              machine,
              index,
              core.index() == 0 ? new NodeGroup() : nodes.get(index - 1).getGroup());
      node.getGroup().addNode(node);
      nodes.add(node);
      controlSockets[index] = new Socket(this, node, machine, index, Channel.CONTROL);
      dataSockets[index] = new Socket(this, node, machine, index, Channel.DATA);
    }
  }

  /** Returns the number of partitions, which no option changes, because it shapes the trace. */
  public static int getPartitionCount(ClusterSpec cluster) {
    return Math.min(MAX_PARTITION_COUNT, cluster.machineCount());
  }

  /** Returns the least time that any datagram takes, which is the scheduler's lookahead. */
  public static long getLookaheadNanos(NetworkSpec network) {
    return Math.max(MIN_LATENCY_NANOS, network.latencyNanos());
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public NodeAddresses getAddresses() {
    return addresses;
  }

  /** Schedules the first process of each of the first {@code count} nodes; returns when all run. */
  public long scheduleStarts(int count) {
    seedAddresses =
        scenario
            .cluster()
            .listSeedNodes()
            .filter(node -> node < count)
            .mapToObj(seeds::get)
            .toList();
    for (SimulatedNode node : nodes.subList(0, count)) {
      long startNanos =
          RandomStream.START_TIME
              .createRandom(scenario.seed(), node.getIndex())
              .nextLong(START_SPREAD_NANOS);
      if (node.getCore().index() == 0) {
        node.schedule(startNanos, () -> node.getGroup().start(DiskState.EMPTY));
      }
    }
    return START_SPREAD_NANOS;
  }

  /**
   * Replaces the network faults by those of {@code timeline}, whose time 0 is {@code originNanos}.
   */
  public void setNetworkFaults(FaultTimeline timeline, long originNanos) {
    for (int index = 0; index < nodes.size(); index++) {
      controlSockets[index].setNetworkFaults(timeline, originNanos);
      dataSockets[index].setNetworkFaults(timeline, originNanos);
    }
  }

  /**
   * Returns whether every process is leased in one settled view that holds exactly these processes,
   * with no slow start and no eviction's fence still ahead. Every name can then be served.
   */
  public boolean isConverged() {
    List<SimulatedProcess> processes = getProcesses();
    if (processes.isEmpty()) {
      return false;
    }
    long viewId = processes.get(0).getClusterState().view().getId();
    for (SimulatedProcess process : processes) {
      ClusterState state = process.getClusterState();
      if (!process.isLeased()
          || state.view().getId() != viewId
          || state.view().getMemberCount() != processes.size()
          || isAwaitingMaxPause(state.view())
          || state.view().isStarting(state.selfSlot())
          || state.settledViewNumber() != state.view().getNumber()
          || process.getClock().toRunNanos(state.fenceNanos()) > process.getNode().getNowNanos()) {
        return false;
      }
    }
    return true;
  }

  private boolean isAwaitingMaxPause(View view) {
    return !view.getPauseSetting().isSet()
        && getScenario().config().get(TimeoutConfig.MAX_PAUSE) != Timeouts.DEFAULT_MAX_PAUSE_NANOS;
  }

  /** Groups the processes by their view and lease, to explain why a cluster has not converged. */
  public String describeProcesses() {
    Map<String, List<Integer>> nodesByState = new TreeMap<>();
    for (SimulatedProcess process : getProcesses()) {
      ClusterState state = process.getClusterState();
      String text =
          "view="
              + state.view().getNumber()
              + " members="
              + state.view().getMemberCount()
              + " settled="
              + state.settledViewNumber()
              + " member="
              + state.isMember()
              + " leased="
              + process.isLeased()
              + (process.isPaused() ? " paused" : "");
      nodesByState
          .computeIfAbsent(text, unused -> new ArrayList<>())
          .add(process.getNode().getIndex());
    }
    return nodesByState.entrySet().stream()
        .limit(MAX_DESCRIBED_COUNT)
        .map(
            entry ->
                entry.getValue().size()
                    + " nodes "
                    + entry.getValue().stream().limit(MAX_DESCRIBED_COUNT).toList()
                    + " have "
                    + entry.getKey())
        .collect(Collectors.joining("; "));
  }

  /** Returns the running and paused processes in node order. */
  public List<SimulatedProcess> getProcesses() {
    List<SimulatedProcess> processes = new ArrayList<>();
    for (SimulatedNode node : nodes) {
      SimulatedProcess process = node.getProcess();
      if (process != null) {
        processes.add(process);
      }
    }
    return processes;
  }

  /** Returns the virtual CPU time that all processes have spent. */
  public long getCpuNanos() {
    return nodes.stream().mapToLong(SimulatedNode::getCpuNanos).sum();
  }

  Scenario getScenario() {
    return scenario;
  }

  NodeSoftware getSoftware() {
    return software;
  }

  NodeAddress getAddress(int node) {
    return seeds.get(node);
  }

  List<NodeAddress> getSeeds() {
    return seedAddresses;
  }

  int getNodeCount() {
    return machinesByNode.length;
  }

  int getMachineIndex(int node) {
    return machinesByNode[node];
  }

  int getPartitionIndex(int machine) {
    return partitionsByMachine[machine];
  }

  Socket getSocket(int node, Channel channel) {
    return channel == Channel.CONTROL ? controlSockets[node] : dataSockets[node];
  }
}
