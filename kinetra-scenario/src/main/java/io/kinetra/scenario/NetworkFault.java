package io.kinetra.scenario;

import io.kinetra.core.config.Config;
import java.util.BitSet;
import java.util.List;

/** A network condition whose selections are resolved. It is immutable and thread-safe. */
public final class NetworkFault {
  /** The group of a node that is in none. */
  static final int NO_GROUP = -1;

  private final Fault fault;
  private final long streamSeed;
  private final BitSet sources;
  private final BitSet destinations;
  private final int[] groupByNode;

  /** {@code groupByNode} is empty unless the fault is a partition. */
  NetworkFault(
      Fault fault, long streamSeed, BitSet sources, BitSet destinations, int[] groupByNode) {
    this.fault = fault;
    this.streamSeed = streamSeed;
    this.sources = sources;
    this.destinations = destinations;
    this.groupByNode = groupByNode;
  }

  /** Resolves one network condition outside a scenario, with every node taken as running. */
  public static NetworkFault resolve(Fault fault, ClusterSpec cluster, long seed) {
    Scenario scenario =
        new Scenario(
            "",
            seed,
            fault.atNanos() + 1,
            cluster,
            NetworkSpec.DEFAULT,
            Config.DEFAULT,
            WorkloadSpec.NONE,
            List.of(fault));
    return FaultTimeline.resolve(scenario).networkFaults().get(0);
  }

  public Fault getFault() {
    return fault;
  }

  public boolean isActive(long timeNanos) {
    return fault.atNanos() <= timeNanos && timeNanos < fault.getEndNanos();
  }

  /** Returns whether the condition, while active, acts on this direction of a link. */
  public boolean appliesTo(int source, int destination) {
    return sources.get(source)
        && destinations.get(destination)
        && (groupByNode.length == 0 || groupByNode[source] != groupByNode[destination]);
  }

  /** Returns whether the condition can act on any datagram from {@code source}. */
  public boolean hasSource(int source) {
    return sources.get(source);
  }

  /** Returns whether the condition can act on any datagram to {@code destination}. */
  public boolean hasDestination(int destination) {
    return destinations.get(destination);
  }

  /** Returns the index of the partition group of {@code node}, or -1 if it has none. */
  public int getGroup(int node) {
    return groupByNode.length == 0 ? NO_GROUP : groupByNode[node];
  }

  long getStreamSeed() {
    return streamSeed;
  }
}
