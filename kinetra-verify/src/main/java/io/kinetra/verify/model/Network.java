package io.kinetra.verify.model;

import io.kinetra.trace.Impairment;
import io.kinetra.trace.RunManifest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The quality of every link under one set of impairments. Nodes that the impairments treat alike
 * form a group, so that the work grows with the square of the groups and not of the nodes.
 */
public final class Network {
  /**
   * With a {@code cluster.max_pause} of at most {@link #FAST_FAILOVER_PAUSE_NANOS}, names fail over
   * in this time, so a lease must cover a pause and a round trip within it (journal/max-pause.md).
   */
  private static final long FAST_FAILOVER_NANOS = Limits.SECOND;

  private static final long FAST_FAILOVER_PAUSE_NANOS = 300 * Limits.MILLISECOND;

  private static final double MAX_LOSS_RATE = 0.05 + 1e-9;
  private static final double MAX_BURST_LENGTH = 8;
  private static final double MAX_DELAY_NANOS = 500.0 * Limits.MILLISECOND;
  static final double MAX_CPU_FACTOR = 20;
  private static final double MIN_MACHINE_BITS_PER_SECOND = 10e6;
  private static final double MIN_NODE_BITS_PER_SECOND = 1e6;

  /** A shorter handler delays its host's other actors by less than a deadline may be late. */
  private static final double MIN_BLOCKING_HANDLER_NANOS = 250.0 * Limits.MILLISECOND;

  /** The state of a link in both directions. */
  enum Quality {
    /** Full-size datagrams pass within the loss and delay that the promises assume. */
    GOOD,
    /** Nothing passes. */
    CUT,
    DEGRADED
  }

  /** One direction of a link. */
  private record Direction(Quality quality, double timeoutProbability) {
    static final Direction CUT = new Direction(Quality.CUT, 1);
  }

  private final List<Impairment> linkImpairments = new ArrayList<>();
  private final BitSet slowNodes = new BitSet();
  private final BitSet starvedNodes = new BitSet();
  private final BitSet readOnlyNodes = new BitSet();
  private final BitSet slowActorHosts;
  private final BitSet parallelActorHosts;
  private final BitSet delayedNodes = new BitSet();
  private final List<Impairment> cpuImpairments = new ArrayList<>();

  /** The largest one-way delay of a good link. */
  private final double maxDelayNanos;

  private final int[] groupByNode;
  private final Quality[][] qualities;
  private final float[][] timeoutProbabilities;
  private boolean hasBandwidthLimit;
  private boolean hasSlowHandler;
  private boolean isSaturated;
  private boolean isPerfect;
  private double maxCpuFactor = 1;
  private double maxHandlerNanos;

  /** {@code isCongested} tells whether a queue has overflowed under the present impairments. */
  Network(
      RunManifest manifest,
      List<Impairment> impairments,
      boolean isCongested,
      BitSet slowActorHosts,
      BitSet parallelActorHosts,
      long maxPauseNanos) {
    maxDelayNanos =
        maxPauseNanos > FAST_FAILOVER_PAUSE_NANOS
            ? MAX_DELAY_NANOS
            : (FAST_FAILOVER_NANOS - maxPauseNanos) / 2.0;
    this.parallelActorHosts = parallelActorHosts;
    this.slowActorHosts = slowActorHosts;
    isPerfect =
        manifest.baseLossRate() <= MAX_LOSS_RATE
            && manifest.baseDelayNanos() < 100 * Limits.MILLISECOND;
    impairments.forEach(impairment -> classify(impairment, manifest, isCongested));
    slowActorHosts.stream()
        .filter(host -> computeHandlerNanos(host) >= MIN_BLOCKING_HANDLER_NANOS)
        .forEach(slowNodes::set);
    groupByNode = new int[manifest.nodeCount()];
    IntArrayList representatives = assignGroups();
    int groupCount = representatives.size();
    qualities = new Quality[groupCount][groupCount];
    timeoutProbabilities = new float[groupCount][groupCount];
    for (int left = 0; left < groupCount; left++) {
      for (int right = 0; right < groupCount; right++) {
        Direction forward =
            assess(manifest, representatives.getInt(left), representatives.getInt(right));
        Direction backward =
            assess(manifest, representatives.getInt(right), representatives.getInt(left));
        qualities[left][right] =
            forward.quality() == backward.quality() ? forward.quality() : Quality.DEGRADED;
        timeoutProbabilities[left][right] =
            (float) Math.max(forward.timeoutProbability(), backward.timeoutProbability());
      }
    }
  }

  int getGroupCount() {
    return qualities.length;
  }

  int getGroup(int node) {
    return groupByNode[node];
  }

  /** Returns the quality between two different nodes of the given groups. */
  Quality getGroupQuality(int leftGroup, int rightGroup) {
    return qualities[leftGroup][rightGroup];
  }

  public boolean canReach(int left, int right) {
    return left == right || qualities[groupByNode[left]][groupByNode[right]] == Quality.GOOD;
  }

  /** Returns the highest probability that the network times out a call among {@code nodes}. */
  double computeTimeoutProbability(BitSet nodes) {
    int[] counts = new int[getGroupCount()];
    nodes.stream().forEach(node -> counts[groupByNode[node]]++);
    double probability = 0;
    for (int left = 0; left < counts.length; left++) {
      for (int right = 0; counts[left] > 0 && right < counts.length; right++) {
        if (counts[right] > (left == right ? 1 : 0)) {
          probability = Math.max(probability, timeoutProbabilities[left][right]);
        }
      }
    }
    return probability;
  }

  /**
   * Returns whether the node's timers may be late. A parallel handler also runs on the loop, until
   * it is known to be slow.
   */
  public boolean isSlow(int node) {
    return slowNodes.get(node) || delayedNodes.get(node);
  }

  /** Returns the nodes whose CPU cost is raised; the caller must not modify them. */
  public BitSet getSlowNodes() {
    return slowNodes;
  }

  /** Returns whether nothing is impaired but CPU costs, by at most {@code maxFactor}. */
  public boolean isOnlySlow(double maxFactor) {
    return linkImpairments.isEmpty() && !hasBandwidthLimit && maxCpuFactor <= maxFactor;
  }

  /** Returns whether the node is too slow to count as healthy. */
  public boolean isStarved(int node) {
    return starvedNodes.get(node);
  }

  /** Returns how long one slow handler occupies the node's loop, or 0 if the node hosts none. */
  public double computeHandlerNanos(int node) {
    return slowActorHosts.get(node) ? computeCpuFactor(node) * maxHandlerNanos : 0;
  }

  /** Returns the factor on the node's CPU cost. */
  public double computeCpuFactor(int node) {
    return cpuImpairments.stream()
        .filter(impairment -> impairment.sources().get(node))
        .mapToDouble(Impairment::magnitude)
        .max()
        .orElse(1);
  }

  /** Adds the nodes with a CPU factor, which a slow handler alone does not give its host. */
  public void addSlowCpuNodes(BitSet nodes) {
    cpuImpairments.forEach(impairment -> nodes.or(impairment.sources()));
  }

  public boolean hasSlowCpu() {
    return !cpuImpairments.isEmpty();
  }

  /** Returns whether a node is slow, or the handler of an actor is. */
  boolean hasSlowness() {
    return !slowNodes.isEmpty() || hasSlowHandler;
  }

  public boolean hasReadOnlyDisk(int node) {
    return readOnlyNodes.get(node);
  }

  public boolean hasBandwidthLimit() {
    return hasBandwidthLimit;
  }

  /** Returns whether no impairment could make a request miss its deadline on a good link. */
  boolean isPerfect() {
    return isPerfect;
  }

  private void classify(Impairment impairment, RunManifest manifest, boolean isCongested) {
    switch (impairment.kind()) {
      case LOSS, DELAY -> {
        linkImpairments.add(impairment);
        isPerfect &= impairment.kind() == Impairment.Kind.LOSS && impairment.magnitude() >= 1;
      }
      case CUT, BLOCKED_PORT -> linkImpairments.add(impairment);
      case BANDWIDTH -> {
        double nodesPerMachine =
            (double) manifest.nodeCount() / Math.max(1, manifest.machineCount());
        double required =
            Math.max(MIN_MACHINE_BITS_PER_SECOND, nodesPerMachine * MIN_NODE_BITS_PER_SECOND);
        hasBandwidthLimit = true;
        isSaturated |= isCongested || impairment.magnitude() < required;
        isPerfect = false;
      }
      case SLOW -> {
        cpuImpairments.add(impairment);
        slowNodes.or(impairment.sources());
        maxCpuFactor = Math.max(maxCpuFactor, impairment.magnitude());
        isPerfect = false;
        if (impairment.magnitude() > MAX_CPU_FACTOR) {
          starvedNodes.or(impairment.sources());
        }
      }
      case SLOW_HANDLER -> {
        hasSlowHandler = true;
        maxHandlerNanos = Math.max(maxHandlerNanos, impairment.magnitude());
        isPerfect = false;
      }
      case SLOW_PARALLEL_HANDLER -> {
        hasSlowHandler = true;
        if (impairment.magnitude() >= MIN_BLOCKING_HANDLER_NANOS) {
          delayedNodes.or(parallelActorHosts);
        }
      }
      case READ_ONLY_DISK -> readOnlyNodes.or(impairment.sources());
      case DUPLICATE, DRIFT, EMPTY_DISK, STALE_DISK, LEAVE, STORE_FAILURE -> {}
    }
  }

  private IntArrayList assignGroups() {
    Map<BitSet, Integer> groupsBySignature = new HashMap<>();
    IntArrayList representatives = new IntArrayList();
    for (int node = 0; node < groupByNode.length; node++) {
      BitSet signature = new BitSet();
      for (int i = 0; i < linkImpairments.size(); i++) {
        signature.set(2 * i, linkImpairments.get(i).sources().get(node));
        signature.set(2 * i + 1, linkImpairments.get(i).destinations().get(node));
      }
      groupByNode[node] =
          groupsBySignature.computeIfAbsent(signature, unused -> representatives.size());
      if (groupByNode[node] == representatives.size()) {
        representatives.add(node);
      }
    }
    return representatives;
  }

  private Direction assess(RunManifest manifest, int source, int destination) {
    double deliveryRate = 1 - manifest.baseLossRate();
    double delayNanos = (double) manifest.baseDelayNanos();
    double burstLength = 1;
    for (Impairment impairment : linkImpairments) {
      boolean isForward =
          impairment.sources().get(source) && impairment.destinations().get(destination);
      if (impairment.kind() == Impairment.Kind.CUT) {
        if (isForward
            || (impairment.sources().get(destination) && impairment.destinations().get(source))) {
          return Direction.CUT;
        }
      } else if (isForward && impairment.kind() == Impairment.Kind.DELAY) {
        delayNanos += impairment.magnitude();
      } else if (isForward && impairment.kind() == Impairment.Kind.BLOCKED_PORT) {
        deliveryRate = 0;
      } else if (isForward) {
        if (impairment.magnitude() >= 1 && impairment.minSize() == 0) {
          return Direction.CUT;
        }
        deliveryRate *= 1 - impairment.magnitude();
        burstLength = Math.max(burstLength, impairment.burstLength());
      }
    }
    boolean isGood = 1 - deliveryRate <= MAX_LOSS_RATE && delayNanos <= maxDelayNanos;
    return isGood && burstLength <= MAX_BURST_LENGTH && !isSaturated
        ? new Direction(
            Quality.GOOD,
            FailureBounds.computeTimeoutProbability(1 - deliveryRate, burstLength, delayNanos))
        : new Direction(Quality.DEGRADED, 1);
  }
}
