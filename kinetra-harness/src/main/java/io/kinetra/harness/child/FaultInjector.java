package io.kinetra.harness.child;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.scenario.BandwidthQueue;
import io.kinetra.scenario.DatagramFate;
import io.kinetra.scenario.FaultTimeline;
import io.kinetra.scenario.NetworkConditions;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.NodeAddresses;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Applies the network and {@code slow} faults to one loop, between its socket and its decryption.
 * Acting at the receiver lets a delayed datagram outlive its sender, and sends corrupted and
 * duplicated datagrams through the real authentication.
 */
final class FaultInjector implements Loop {
  /** The memory for delayed datagrams; beyond it they are dropped, as by a full router. */
  private static final long MAX_DELAYED_BYTES = 64 << 20;

  /** Parking is too coarse for less, so shorter slowdowns accumulate first. */
  private static final long MIN_STALL_NANOS = 200_000;

  /** Learns of each dropped datagram. */
  @FunctionalInterface
  interface DropListener {
    void onDropped(long nowNanos, int source, DropReason reason);
  }

  /** What the injectors of both loops of a process share. */
  record Environment(
      FaultTimeline timeline,
      int node,
      NodeAddresses addresses,
      NodeClock clock,
      @Nullable SharedBandwidth bandwidth) {}

  private record Delayed(long dueNanos, long order, NodeAddress source, byte[] bytes) {}

  private final Environment environment;
  private final NodeClock clock;
  private final NetworkConditions conditions;
  private final DropListener drops;
  private final Loop next;
  private final SeededRandom random;
  private final PriorityQueue<Delayed> delayed =
      new PriorityQueue<>(
          Comparator.comparingLong(Delayed::dueNanos).thenComparingLong(Delayed::order));
  private long delayedBytes;
  private long delayedCount;
  private long owedStallNanos;

  FaultInjector(Environment environment, Channel channel, DropListener drops, Loop next) {
    this.environment = environment;
    this.clock = environment.clock();
    this.conditions =
        NetworkConditions.forReceiver(environment.timeline(), environment.node(), channel);
    this.drops = drops;
    this.next = next;
    this.random = new SeededRandom(environment.node());
  }

  @Override
  public void handleDatagram(
      long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    int sender = environment.addresses().findIndex(source);
    if (sender == NodeAddresses.NO_NODE || sender == environment.node()) {
      deliver(nowNanos, source, buffer, offset, length);
      return;
    }
    long scenarioNanos = clock.toScenarioTime(nowNanos);
    DatagramFate fate = conditions.decideFate(scenarioNanos, sender, length);
    if (fate == DatagramFate.LOST || fate == DatagramFate.PARTITIONED) {
      drops.onDropped(
          nowNanos, sender, fate == DatagramFate.LOST ? DropReason.LOSS : DropReason.PARTITION);
      return;
    }
    long queueNanos = computeQueueNanos(scenarioNanos, sender, length);
    if (queueNanos == BandwidthQueue.DROPPED || delayedBytes > MAX_DELAYED_BYTES) {
      drops.onDropped(nowNanos, sender, DropReason.QUEUE_FULL);
      return;
    }
    if (fate == DatagramFate.CORRUPTED) {
      buffer[offset + random.nextInt(length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    } else if (fate == DatagramFate.DUPLICATED) {
      delay(
          nowNanos + queueNanos + conditions.getDuplicateDelayNanos(),
          source,
          buffer,
          offset,
          length);
    }
    long delayNanos = queueNanos + conditions.getDelayNanos();
    if (delayNanos > 0) {
      delay(nowNanos + delayNanos, source, buffer, offset, length);
    } else {
      deliver(nowNanos, source, buffer, offset, length);
    }
  }

  @Override
  public void poll(long nowNanos) {
    while (!delayed.isEmpty() && delayed.element().dueNanos() <= nowNanos) {
      Delayed datagram = delayed.remove();
      delayedBytes -= datagram.bytes().length;
      deliver(nowNanos, datagram.source(), datagram.bytes(), 0, datagram.bytes().length);
    }
    double factor = clock.getCpuFactor(clock.toScenarioTime(nowNanos));
    long startNanos = factor > 1 ? System.nanoTime() : 0;
    next.poll(nowNanos);
    stall(factor, startNanos);
  }

  @Override
  public long getNextDeadlineNanos() {
    return Math.min(
        next.getNextDeadlineNanos(),
        delayed.isEmpty() ? Long.MAX_VALUE : delayed.element().dueNanos());
  }

  private long computeQueueNanos(long scenarioNanos, int sender, int length) {
    long bitsPerSecond = conditions.getBitsPerSecond(scenarioNanos);
    SharedBandwidth bandwidth = environment.bandwidth();
    return bandwidth == null || bitsPerSecond == NetworkConditions.UNLIMITED
        ? 0
        : bandwidth.computeDelayNanos(
            scenarioNanos,
            sender,
            environment.node(),
            length + InjectedFaults.PACKET_OVERHEAD_BYTES,
            bitsPerSecond);
  }

  private void delay(long dueNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    delayed.add(
        new Delayed(
            dueNanos, delayedCount++, source, Arrays.copyOfRange(buffer, offset, offset + length)));
    delayedBytes += length;
  }

  private void deliver(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    double factor = clock.getCpuFactor(clock.toScenarioTime(nowNanos));
    long startNanos = factor > 1 ? System.nanoTime() : 0;
    next.handleDatagram(nowNanos, source, buffer, offset, length);
    stall(factor, startNanos);
  }

  /**
   * Holds the loop's thread so that the work since {@code startNanos} takes {@code factor} times as
   * long.
   */
  private void stall(double factor, long startNanos) {
    if (factor > 1) {
      long endNanos = System.nanoTime();
      owedStallNanos += (long) ((endNanos - startNanos) * (factor - 1));
      if (owedStallNanos >= MIN_STALL_NANOS) {
        LockSupport.parkNanos(owedStallNanos);
        owedStallNanos -= System.nanoTime() - endNanos;
      }
    }
  }
}
