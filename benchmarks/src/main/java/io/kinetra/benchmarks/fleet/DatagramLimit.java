package io.kinetra.benchmarks.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how many plain datagrams a set of machines can exchange, each sending evenly to all
 * others. Start it on all of them together. For each offered rate it prints what this machine
 * received, and the p99 round-trip time of the datagrams that it had echoed. It has no
 * dependencies, so {@code java DatagramLimit.java} runs it.
 */
public final class DatagramLimit {
  private static final int SOCKET_COUNT = 2;
  private static final long STEP_MILLIS = 4_000;
  private static final long SETTLE_MILLIS = 1_000;

  private static final int DATAGRAMS_PER_ECHO = 101;
  private static final byte ECHO_REQUEST = 1;
  private static final byte ECHO_REPLY = 2;

  private final Queue<Long> roundTripNanos = new ConcurrentLinkedQueue<>();
  private final LongAdder receivedCount = new LongAdder();
  private final String[] hosts;
  private final int ownIndex;
  private final int datagramLength;
  private volatile long sendIntervalNanos = 1_000_000;

  private DatagramLimit(String[] hosts, int ownIndex, int datagramLength) {
    this.hosts = hosts;
    this.ownIndex = ownIndex;
    this.datagramLength = datagramLength;
  }

  /**
   * Arguments: HOSTS INDEX BASE_PORT LENGTH START_UNIX_SECONDS RATES; lists are comma-separated.
   */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    DatagramLimit probe =
        new DatagramLimit(
            arguments[0].split(",", -1),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[3]));
    for (int i = 0; i < SOCKET_COUNT; i++) {
      probe.openSocket(Integer.parseInt(arguments[2]) + i);
    }
    Thread.sleep(Math.max(0, Long.parseLong(arguments[4]) * 1_000 - System.currentTimeMillis()));
    for (String rate : arguments[5].split(",", -1)) {
      probe.sendIntervalNanos = SOCKET_COUNT * 1_000_000_000L / Long.parseLong(rate);
      Thread.sleep(SETTLE_MILLIS);
      long startCount = probe.receivedCount.sum();
      probe.roundTripNanos.clear();
      Thread.sleep(STEP_MILLIS);
      long[] sorted = probe.roundTripNanos.stream().mapToLong(Long::longValue).sorted().toArray();
      System.out.printf(
          Locale.ROOT,
          "%s:%d:%.1f ",
          rate,
          (probe.receivedCount.sum() - startCount) * 1_000 / STEP_MILLIS,
          sorted.length == 0 ? Double.NaN : sorted[sorted.length * 99 / 100] / 1e6);
    }
    System.out.println("(offered:received datagrams/s:p99 ms)");
  }

  private void openSocket(int port) throws IOException {
    DatagramChannel channel =
        DatagramChannel.open()
            .setOption(StandardSocketOptions.SO_RCVBUF, 4 << 20)
            .bind(new InetSocketAddress(hosts[ownIndex], port));
    startDaemon(() -> receive(channel));
    startDaemon(() -> send(channel, port));
  }

  private void receive(DatagramChannel channel) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(datagramLength);
    try {
      while (channel.isOpen()) {
        SocketAddress source = channel.receive(buffer.clear());
        receivedCount.increment();
        if (buffer.get(0) == ECHO_REQUEST) {
          channel.send(buffer.flip().put(0, ECHO_REPLY), source);
        } else if (buffer.get(0) == ECHO_REPLY) {
          roundTripNanos.add(System.nanoTime() - buffer.getLong(1));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void send(DatagramChannel channel, int port) {
    InetSocketAddress[] peers = new InetSocketAddress[hosts.length - 1];
    for (int i = 0; i < peers.length; i++) {
      peers[i] = new InetSocketAddress(hosts[(ownIndex + 1 + i) % hosts.length], port);
    }
    ByteBuffer buffer = ByteBuffer.allocateDirect(datagramLength);
    long dueNanos = System.nanoTime();
    try {
      for (long count = 0; channel.isOpen(); count++) {
        long nowNanos = System.nanoTime();
        dueNanos = Math.max(dueNanos + sendIntervalNanos, nowNanos - 10_000_000);
        LockSupport.parkNanos(dueNanos - nowNanos);
        buffer
            .clear()
            .put(0, count % DATAGRAMS_PER_ECHO == 0 ? ECHO_REQUEST : 0)
            .putLong(1, dueNanos);
        channel.send(buffer, peers[(int) (count % peers.length)]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void startDaemon(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }
}
