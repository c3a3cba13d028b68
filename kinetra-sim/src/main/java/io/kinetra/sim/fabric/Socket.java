package io.kinetra.sim.fabric;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Transport;
import io.kinetra.scenario.BandwidthQueue;
import io.kinetra.scenario.DatagramFate;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkConditions;
import io.kinetra.scenario.NetworkSpec;
import io.kinetra.trace.DropReason;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One UDP port of a node, which outlasts its processes. A datagram passes the MTU check, the
 * sender's outbound queue, the network's faults and delay, the receiver's inbound queue and the
 * receive buffer. Datagrams between nodes of one machine skip both queues.
 */
final class Socket {
  /** The time to wake a thread of another process. */
  private static final long SHARED_MEMORY_NANOS = 50_000;

  private final Fabric fabric;
  private final SimulatedNode node;
  private final Machine machine;
  private final Channel channel;
  private final NetworkSpec network;
  private final int nodeIndex;
  private final long jitterSeed;
  private final long lossSeed;
  private @Nullable NetworkConditions conditions;
  private long conditionOriginNanos;
  private @Nullable LoopDriver<?> boundLoop;

  Socket(Fabric fabric, SimulatedNode node, Machine machine, int nodeIndex, Channel channel) {
    this.fabric = fabric;
    this.node = node;
    this.machine = machine;
    this.nodeIndex = nodeIndex;
    this.channel = channel;
    network = fabric.getScenario().network();
    int streamIndex = 2 * nodeIndex + (channel == Channel.CONTROL ? 0 : 1);
    jitterSeed = RandomStream.JITTER.deriveSeed(fabric.getScenario().seed(), streamIndex);
    lossSeed = RandomStream.LOSS.deriveSeed(fabric.getScenario().seed(), streamIndex);
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns whether datagrams to and from {@code otherNode} pass through shared memory. */
  boolean isSharingMemory(int otherNode) {
    return channel == Channel.DATA
        && otherNode >= 0
        && fabric.getMachineIndex(otherNode) == machine.index();
  }

  NodeAddress getAddress(int otherNode) {
    return fabric.getAddress(otherNode);
  }

  boolean isSharingMemory(NodeAddress peer) {
    return isSharingMemory(FabricAddresses.findNode(peer, fabric.getNodeCount()));
  }

  boolean canSendJumbo() {
    return Transport.JUMBO_DATAGRAM_LENGTH + Datagram.OVERHEAD_BYTES <= network.mtuBytes();
  }

  void bind(@Nullable LoopDriver<?> loop) {
    boundLoop = loop;
  }

  void setNetworkFaults(FaultTimeline timeline, long originNanos) {
    if (conditions != null) {
      conditions.replaceFaults(timeline.networkFaults());
    } else if (!timeline.networkFaults().isEmpty()) {
      conditions = NetworkConditions.forSender(timeline, nodeIndex, channel);
    }
    conditionOriginNanos = originNanos;
  }

  /**
   * Sends one datagram.
   *
   * @param readyNanos when the loop has spent the CPU time up to this send; no two sends share one
   */
  void send(
      long nowNanos, long readyNanos, NodeAddress address, byte[] buffer, int offset, int length) {
    if (length > Transport.JUMBO_DATAGRAM_LENGTH) {
      throw new IllegalArgumentException(
          "datagram length=" + length + " must be <= " + Transport.JUMBO_DATAGRAM_LENGTH);
    }
    int to = FabricAddresses.findNode(address, fabric.getNodeCount());
    machine.trace().recordSent(nowNanos, channel, nodeIndex, to, buffer, offset, length);
    DropReason reason =
        transmit(nowNanos, readyNanos, to, Arrays.copyOfRange(buffer, offset, offset + length));
    if (reason != null) {
      machine
          .trace()
          .recordDropped(
              nowNanos, nodeIndex, reason, channel, nodeIndex, to, buffer, offset, length);
    }
  }

  /** Handles a datagram that has reached this machine or the head of its inbound queue. */
  void receive(long nowNanos, Datagram datagram) {
    if (datagram.needsIngress && !passIngress(nowNanos, datagram)) {
      return;
    }
    if (boundLoop == null) {
      recordDrop(nowNanos, datagram, DropReason.NO_PROCESS);
    } else if (!boundLoop.offerDatagram(nowNanos, datagram)) {
      recordDrop(nowNanos, datagram, DropReason.RECEIVE_BUFFER_FULL);
    }
  }

  void recordDrop(long nowNanos, Datagram datagram, DropReason reason) {
    machine
        .trace()
        .recordDropped(
            nowNanos,
            nodeIndex,
            reason,
            channel,
            datagram.sourceNode,
            nodeIndex,
            datagram.bytes,
            0,
            datagram.bytes.length);
  }

  /** Passes the datagram through the outbound queue; returns why it is dropped, or null. */
  private @Nullable DropReason transmit(long nowNanos, long readyNanos, int to, byte[] bytes) {
    int wireLength = bytes.length + Datagram.OVERHEAD_BYTES;
    if (to < 0) {
      return DropReason.NO_PROCESS;
    }
    if (wireLength > network.mtuBytes() && !isSharingMemory(to)) {
      return DropReason.MTU;
    }
    if (fabric.getMachineIndex(to) == machine.index()) {
      return propagate(nowNanos, readyNanos, readyNanos, to, bytes);
    }
    // The queue is entered at the start of the pass, so a slow loop cannot hold up its neighbours.
    long sentNanos = enqueue(machine.egress(), nowNanos, wireLength);
    if (sentNanos == BandwidthQueue.DROPPED) {
      return DropReason.QUEUE_FULL;
    }
    return propagate(nowNanos, readyNanos, Math.max(readyNanos, sentNanos), to, bytes);
  }

  /** Applies the network's loss and faults; returns why the datagram is dropped, or null. */
  private @Nullable DropReason propagate(
      long nowNanos, long readyNanos, long departureNanos, int to, byte[] bytes) {
    if (network.lossRate() > 0 && drawFraction(lossSeed, to, readyNanos) < network.lossRate()) {
      return DropReason.LOSS;
    }
    if (conditions == null) {
      dispatch(departureNanos, to, bytes, false, readyNanos);
      return null;
    }
    DatagramFate fate = conditions.decideFate(nowNanos - conditionOriginNanos, to, bytes.length);
    if (fate == DatagramFate.LOST || fate == DatagramFate.PARTITIONED) {
      return fate == DatagramFate.LOST ? DropReason.LOSS : DropReason.PARTITION;
    }
    boolean isCorrupted = fate == DatagramFate.CORRUPTED;
    dispatch(departureNanos + conditions.getDelayNanos(), to, bytes, isCorrupted, readyNanos);
    if (fate == DatagramFate.DUPLICATED) {
      dispatch(departureNanos + conditions.getDuplicateDelayNanos(), to, bytes, false, ~readyNanos);
    }
    return null;
  }

  private void dispatch(
      long departureNanos, int to, byte[] bytes, boolean isCorrupted, long drawKey) {
    int machineIndex = fabric.getMachineIndex(to);
    Datagram datagram =
        new Datagram(nodeIndex, to, node.takeEventCounter(), fabric.getSocket(to, channel), bytes);
    datagram.isCorrupted = isCorrupted;
    datagram.needsIngress = machineIndex != machine.index();
    if (isSharingMemory(to)) {
      machine.partition().schedule(datagram, departureNanos + SHARED_MEMORY_NANOS);
      return;
    }
    long jitterNanos = (long) (drawFraction(jitterSeed, to, drawKey) * network.jitterNanos());
    long arrivalNanos = departureNanos + Fabric.getLookaheadNanos(network) + jitterNanos;
    machine.partition().send(fabric.getPartitionIndex(machineIndex), datagram, arrivalNanos);
  }

  /** Returns true if the queue is idle; otherwise the datagram is rescheduled or dropped. */
  private boolean passIngress(long nowNanos, Datagram datagram) {
    datagram.needsIngress = false;
    // Transmission time was paid at the sender, so only the wait for other datagrams counts here.
    long startNanos = machine.ingress().getIdleAtNanos();
    int wireLength = datagram.bytes.length + Datagram.OVERHEAD_BYTES;
    long endNanos = enqueue(machine.ingress(), nowNanos, wireLength);
    if (endNanos == BandwidthQueue.DROPPED) {
      recordDrop(nowNanos, datagram, DropReason.QUEUE_FULL);
      return false;
    }
    if (startNanos > nowNanos) {
      machine.partition().schedule(datagram, startNanos);
      return false;
    }
    return true;
  }

  /** Under a limit in datagrams per second, a short datagram takes as long as a longer one. */
  private long enqueue(BandwidthQueue queue, long nowNanos, int wireLength) {
    long minLength =
        network.datagramRate() == 0
            ? 0
            : network.bitsPerSecond() / Byte.SIZE / network.datagramRate();
    return queue.enqueue(
        nowNanos,
        (int) Math.min(Math.max(wireLength, minLength), Integer.MAX_VALUE),
        getBitsPerSecond(nowNanos));
  }

  private long getBitsPerSecond(long nowNanos) {
    return conditions == null
        ? network.bitsPerSecond()
        : Math.min(
            network.bitsPerSecond(), conditions.getBitsPerSecond(nowNanos - conditionOriginNanos));
  }

  /** Returns a uniform number in [0, 1) that depends on nothing but the link and {@code key}. */
  private static double drawFraction(long seed, int to, long key) {
    return (SeededRandom.mix(SeededRandom.mix(seed + to) + key) >>> 11) * 0x1.0p-53;
  }
}
