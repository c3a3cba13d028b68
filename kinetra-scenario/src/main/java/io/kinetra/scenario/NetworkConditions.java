package io.kinetra.scenario;

import io.kinetra.core.transport.Channel;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies a timeline's network faults to the datagrams that one loop of one node sends, or to those
 * that it receives; both give the same draws. Each fault has its own random stream for each link,
 * so a draw depends on no other link, fault or thread. It is not thread-safe, and the times passed
 * to it must not decrease. The scenario's base {@code network} is not included.
 */
public final class NetworkConditions {
  /** The bandwidth while no {@code bandwidth} fault is active. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  private List<NetworkFault> faults;
  private final int nodeCount;
  private final int node;
  private final boolean isSender;
  private final Channel channel;
  private final List<LinkStreams> active = new ArrayList<>();
  private int nextFaultIndex;
  private long nextChangeNanos = Long.MIN_VALUE;
  private long bitsPerSecond = UNLIMITED;
  private long delayNanos;
  private long duplicateDelayNanos;

  private NetworkConditions(FaultTimeline timeline, int node, boolean isSender, Channel channel) {
    this.faults = timeline.networkFaults();
    this.nodeCount = timeline.cluster().nodeCount();
    this.node = node;
    this.isSender = isSender;
    this.channel = channel;
  }

  /** Returns the conditions on what {@code source} sends; peers are destinations. */
  public static NetworkConditions forSender(FaultTimeline timeline, int source, Channel channel) {
    return new NetworkConditions(timeline, source, true, channel);
  }

  /** Returns the conditions on what {@code destination} receives; peers are sources. */
  public static NetworkConditions forReceiver(
      FaultTimeline timeline, int destination, Channel channel) {
    return new NetworkConditions(timeline, destination, false, channel);
  }

  /** Replaces the faults, given in start order; those that remain keep their random streams. */
  public void replaceFaults(List<NetworkFault> newFaults) {
    faults = List.copyOf(newFaults);
    active.removeIf(streams -> !faults.contains(streams.getFault()));
    nextFaultIndex = 0;
    nextChangeNanos = Long.MIN_VALUE;
  }

  /** Decides the fate and the delays of a datagram sent at scenario time {@code timeNanos}. */
  public DatagramFate decideFate(long timeNanos, int peer, int sizeBytes) {
    advanceTo(timeNanos);
    delayNanos = 0;
    duplicateDelayNanos = 0;
    DatagramFate fate = DatagramFate.DELIVERED;
    for (int i = 0; i < active.size(); i++) {
      LinkStreams streams = active.get(i);
      if (streams.getFault().appliesTo(isSender ? node : peer, isSender ? peer : node)) {
        DatagramFate next = applyFault(streams, peer, sizeBytes);
        fate = next.compareTo(fate) > 0 ? next : fate;
      }
    }
    return fate;
  }

  /** Returns the extra delay of the last decided datagram. */
  public long getDelayNanos() {
    return delayNanos;
  }

  /** Returns the extra delay of the second copy of the last decided datagram. */
  public long getDuplicateDelayNanos() {
    return duplicateDelayNanos;
  }

  /** Returns the lowest per-machine limit of the active faults, or {@link #UNLIMITED}. */
  public long getBitsPerSecond(long timeNanos) {
    advanceTo(timeNanos);
    return bitsPerSecond;
  }

  private DatagramFate applyFault(LinkStreams streams, int peer, int sizeBytes) {
    FaultEffect effect = streams.getFault().getFault().effect();
    if (effect instanceof FaultEffect.Loss loss) {
      return sizeBytes >= loss.minSizeBytes() && streams.drawLoss(peer, loss)
          ? DatagramFate.LOST
          : DatagramFate.DELIVERED;
    } else if (effect instanceof FaultEffect.Partition
        || (effect instanceof FaultEffect.BlockedPort blocked && blocked.port() == channel)) {
      return DatagramFate.PARTITIONED;
    } else if (effect instanceof FaultEffect.Delay delay) {
      delayNanos +=
          delay.latencyNanos() + (long) (streams.drawFraction(peer) * delay.jitterNanos());
      duplicateDelayNanos +=
          delay.latencyNanos() + (long) (streams.drawFraction(peer) * delay.jitterNanos());
    } else if (effect instanceof FaultEffect.Duplicate duplicate
        && streams.drawFraction(peer) < duplicate.rate()) {
      return DatagramFate.DUPLICATED;
    } else if (effect instanceof FaultEffect.Corrupt corrupt
        && streams.drawFraction(peer) < corrupt.rate()) {
      return DatagramFate.CORRUPTED;
    }
    return DatagramFate.DELIVERED;
  }

  private void advanceTo(long timeNanos) {
    if (timeNanos >= nextChangeNanos) {
      updateActiveFaults(timeNanos);
    }
  }

  private void updateActiveFaults(long timeNanos) {
    nextChangeNanos = Fault.UNBOUNDED;
    for (; nextFaultIndex < faults.size(); nextFaultIndex++) {
      NetworkFault fault = faults.get(nextFaultIndex);
      if (fault.getFault().atNanos() > timeNanos) {
        nextChangeNanos = fault.getFault().atNanos();
        break;
      }
      boolean isRelevant = isSender ? fault.hasSource(node) : fault.hasDestination(node);
      if (isRelevant
          && fault.isActive(timeNanos)
          && active.stream().noneMatch(streams -> streams.getFault() == fault)) {
        active.add(new LinkStreams(fault, node, isSender, channel, nodeCount));
      }
    }
    active.removeIf(streams -> !streams.getFault().isActive(timeNanos));
    bitsPerSecond = UNLIMITED;
    for (LinkStreams streams : active) {
      Fault fault = streams.getFault().getFault();
      nextChangeNanos = Math.min(nextChangeNanos, fault.getEndNanos());
      if (fault.effect() instanceof FaultEffect.Bandwidth bandwidth) {
        bitsPerSecond = Math.min(bitsPerSecond, bandwidth.bitsPerSecond());
      }
    }
  }
}
