package io.kinetra.harness.child;

import io.kinetra.scenario.BandwidthQueue;
import io.kinetra.scenario.ClusterSpec;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The outgoing and incoming queue of every machine, in a file that all processes of one host map. A
 * queue's state is the scenario time at which it becomes idle.
 */
final class SharedBandwidth {
  private static final VarHandle IDLE_AT =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int QUEUE_LENGTH = 64;

  private final ClusterSpec cluster;
  private final long capacityBytes;
  private final ByteBuffer queues;

  SharedBandwidth(Path file, ClusterSpec cluster, long capacityBytes) throws IOException {
    this.cluster = cluster;
    this.capacityBytes = capacityBytes;
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      queues =
          channel.map(
              FileChannel.MapMode.READ_WRITE, 0, 2L * cluster.machineCount() * QUEUE_LENGTH);
    }
  }

  /** Returns a datagram's delay in both queues, or {@link BandwidthQueue#DROPPED}. */
  long computeDelayNanos(
      long nowNanos, int source, int destination, int sizeBytes, long bitsPerSecond) {
    int sourceMachine = cluster.getMachine(source);
    int destinationMachine = cluster.getMachine(destination);
    if (sourceMachine == destinationMachine) {
      return 0;
    }
    long sentNanos = enqueue(2 * sourceMachine, nowNanos, sizeBytes, bitsPerSecond);
    if (sentNanos == BandwidthQueue.DROPPED) {
      return sentNanos;
    }
    // Reserving the incoming queue at sentNanos would leave it idle for other senders until then.
    long receivedNanos = enqueue(2 * destinationMachine + 1, nowNanos, sizeBytes, bitsPerSecond);
    return receivedNanos == BandwidthQueue.DROPPED
        ? receivedNanos
        : Math.max(sentNanos, receivedNanos) - nowNanos;
  }

  private long enqueue(int queueIndex, long nowNanos, int sizeBytes, long bitsPerSecond) {
    int offset = queueIndex * QUEUE_LENGTH;
    while (true) {
      long idleAtNanos = (long) IDLE_AT.getVolatile(queues, offset);
      long departureNanos =
          BandwidthQueue.computeDepartureNanos(
              nowNanos, idleAtNanos, sizeBytes, bitsPerSecond, capacityBytes);
      if (departureNanos == BandwidthQueue.DROPPED
          || IDLE_AT.compareAndSet(queues, offset, idleAtNanos, departureNanos)) {
        return departureNanos;
      }
    }
  }
}
