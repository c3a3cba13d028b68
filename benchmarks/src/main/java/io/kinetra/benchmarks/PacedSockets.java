package io.kinetra.benchmarks;

import io.kinetra.benchmarks.worker.ProcessMeter;
import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The least CPU time of a datagram in sparse traffic: one thread per socket wakes once per batch
 * interval, empties its socket and sends to random peers, with no cipher and no protocol.
 */
final class PacedSockets {
  private static final long INTERVAL_NANOS = Config.DEFAULT.get(NodeConfig.BATCH_INTERVAL);
  private static final long WARM_UP_NANOS = 2_000_000_000L;
  private static final long DURATION_NANOS = 2_000_000_000L;

  private record Cost(long cpuNanos, long receivedCount) {}

  private final NodeAddress[] addresses;
  private final int datagramRate;
  private final int length;

  /** Prepares {@code datagramRate} datagrams a second from each of {@code addresses}. */
  PacedSockets(NodeAddress[] addresses, int datagramRate, int length) {
    this.addresses = addresses;
    this.datagramRate = datagramRate;
    this.length = length;
  }

  /** Returns the CPU microseconds per received datagram over the sockets of the addresses. */
  double measureMicrosPerDatagram(List<UdpSocket> sockets)
      throws IOException, InterruptedException {
    ExecutorService threads = Executors.newFixedThreadPool(sockets.size());
    try {
      long cpuNanos = 0;
      long receivedCount = 0;
      for (Future<Cost> cost : threads.invokeAll(sockets.stream().map(this::createTask).toList())) {
        cpuNanos += cost.get().cpuNanos();
        receivedCount += cost.get().receivedCount();
      }
      return cpuNanos / 1e3 / receivedCount;
    } catch (ExecutionException e) {
      throw new IOException("a paced socket failed", e);
    } finally {
      threads.shutdown();
    }
  }

  private Callable<Cost> createTask(UdpSocket socket) {
    return () -> {
      exchangeDatagrams(socket, WARM_UP_NANOS);
      long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long receivedCount = exchangeDatagrams(socket, DURATION_NANOS);
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
      return new Cost(cpuNanos, receivedCount);
    };
  }

  /** Returns the number of datagrams received. */
  private long exchangeDatagrams(UdpSocket socket, long durationNanos) throws IOException {
    SplittableRandom random = new SplittableRandom();
    byte[] buffer = new byte[UdpSocket.BUFFER_LENGTH];
    long startNanos = System.nanoTime();
    long receivedCount = 0;
    long sentCount = 0;
    for (long dueNanos = 0; dueNanos < durationNanos; dueNanos += INTERVAL_NANOS) {
      ProcessMeter.sleepUntil(startNanos + dueNanos);
      while (socket.receive(buffer) >= 0) {
        receivedCount++;
      }
      for (; sentCount < dueNanos * datagramRate / 1_000_000_000L; sentCount++) {
        socket.send(addresses[random.nextInt(addresses.length)], buffer, 0, length);
      }
      socket.flush();
    }
    return receivedCount;
  }
}
