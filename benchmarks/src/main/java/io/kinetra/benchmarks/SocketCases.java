package io.kinetra.benchmarks;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.Envelope;
import io.kinetra.node.security.GcmCipher;
import io.kinetra.node.security.JdkGcmCipher;
import io.kinetra.node.security.OpenSslGcm;
import io.kinetra.node.socket.JdkUdpSocket;
import io.kinetra.node.socket.LinuxUdpSocket;
import io.kinetra.node.socket.UdpSocket;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.uring.IoUring;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import javax.crypto.spec.SecretKeySpec;

/**
 * The roofline: the CPU time to send and receive, or to encrypt and decrypt, one datagram. One
 * thread plays both ends, so the figures exclude wake-ups and all protocol work. Only {@link
 * PacedSockets} includes wake-ups.
 */
final class SocketCases {
  private static final int BURST_COUNT = 40;
  private static final int SMALL_LENGTH = 200;
  private static final int BUFFER_SIZE = 4 << 20;
  private static final long DURATION_NANOS = 500_000_000;

  // As in the sparse case: a request and a reply, 33 times a second for each of 60 nodes.
  private static final int PACED_SOCKET_COUNT = 60;
  private static final int PACED_DATAGRAM_RATE = 2 * 33 * PACED_SOCKET_COUNT;

  private enum Implementation {
    JDK,
    NATIVE,
    NETTY_EPOLL,
    NETTY_IO_URING
  }

  private interface Burst {
    void run() throws IOException;
  }

  private interface SocketTask {
    double measureMicros(NodeAddress[] addresses, List<UdpSocket> sockets)
        throws IOException, InterruptedException;
  }

  private SocketCases() {}

  static void measureDatagramCosts(Trial trial) throws IOException, InterruptedException {
    for (Implementation implementation : Implementation.values()) {
      if (isAvailable(implementation)) {
        String name = implementation.name().toLowerCase(Locale.ROOT);
        report(
            trial,
            name + " socket, full, one peer",
            measureSocket(implementation, 1, Envelope.MAX_LENGTH));
        report(
            trial,
            name + " socket, 200 B, alternating peers",
            measureSocket(implementation, 4, SMALL_LENGTH));
      }
    }
    if (isAvailable(Implementation.NATIVE)) {
      report(
          trial,
          "native socket, 200 B, paced as in the sparse case",
          measureOnSockets(
              Implementation.NATIVE,
              PACED_SOCKET_COUNT,
              (addresses, sockets) ->
                  new PacedSockets(addresses, PACED_DATAGRAM_RATE, SMALL_LENGTH)
                      .measureMicrosPerDatagram(sockets)));
    }
    measureCiphers(trial, "jdk", () -> JdkGcmCipher::new);
    if (OpenSslGcm.isAvailable()) {
      measureCiphers(trial, "openssl", OpenSslGcm::new);
    }
  }

  private static void measureCiphers(Trial trial, String name, Supplier<GcmCipher.Factory> ciphers)
      throws IOException {
    report(
        trial,
        name + " AES-GCM, full",
        measureCipher(ciphers, Envelope.MAX_LENGTH - Envelope.OVERHEAD));
    report(
        trial, name + " AES-GCM, 200 B", measureCipher(ciphers, SMALL_LENGTH - Envelope.OVERHEAD));
  }

  private static void report(Trial trial, String label, double micros) {
    trial.report("Datagram, " + label + ": CPU microseconds", micros);
  }

  private static boolean isAvailable(Implementation implementation) {
    return switch (implementation) {
      case JDK -> true;
      case NATIVE -> LinuxUdpSocket.isAvailable();
      case NETTY_EPOLL -> Epoll.isAvailable();
      case NETTY_IO_URING -> IoUring.isAvailable();
    };
  }

  private static UdpSocket openSocket(Implementation implementation, NodeAddress address)
      throws IOException {
    return switch (implementation) {
      case JDK -> new JdkUdpSocket(address, Channel.CONTROL, BUFFER_SIZE);
      case NATIVE -> new LinuxUdpSocket(address, Channel.CONTROL, BUFFER_SIZE);
      default ->
          new NettyUdpSocket(address, implementation == Implementation.NETTY_IO_URING, BUFFER_SIZE);
    };
  }

  private static double measureOnSockets(
      Implementation implementation, int socketCount, SocketTask task)
      throws IOException, InterruptedException {
    NodeAddress[] addresses =
        FreePorts.findNodePorts(socketCount).stream()
            .map(port -> NodeAddress.parse("127.0.0.1:" + port))
            .toArray(NodeAddress[]::new);
    List<UdpSocket> sockets = new ArrayList<>();
    try {
      for (NodeAddress address : addresses) {
        sockets.add(openSocket(implementation, address));
      }
      return task.measureMicros(addresses, sockets);
    } finally {
      for (UdpSocket socket : sockets) {
        socket.close();
      }
    }
  }

  private static double measureSocket(Implementation implementation, int peerCount, int length)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[UdpSocket.BUFFER_LENGTH];
    return measureOnSockets(
        implementation,
        peerCount + 1,
        (addresses, sockets) -> {
          UdpSocket sender = sockets.get(peerCount);
          return measureMicrosPerDatagram(
              () -> {
                for (int i = 0; i < BURST_COUNT; i++) {
                  sender.send(addresses[i % peerCount], buffer, 0, length);
                }
                sender.flush();
                for (int peer = 0; peer < peerCount; peer++) {
                  receiveDatagrams(sockets.get(peer), sender, BURST_COUNT / peerCount, buffer);
                }
              });
        });
  }

  private static void receiveDatagrams(UdpSocket socket, UdpSocket sender, int count, byte[] buffer)
      throws IOException {
    int receivedCount = 0;
    for (int attempt = 0; receivedCount < count; attempt++) {
      while (socket.receive(buffer) >= 0) {
        receivedCount++;
      }
      if (receivedCount < count) {
        sender.flush();
      }
      if (attempt == 1_000_000) {
        throw new IOException("receivedCount=" + receivedCount + " of count=" + count);
      }
    }
  }

  private static double measureCipher(Supplier<GcmCipher.Factory> ciphers, int length)
      throws IOException {
    SecretKeySpec key = new SecretKeySpec(new byte[32], "AES");
    GcmCipher encryptor = ciphers.get().createCipher(key);
    GcmCipher decryptor = ciphers.get().createCipher(key);
    byte[] plaintext = new byte[length];
    byte[] ciphertext = new byte[Envelope.MAX_LENGTH];
    return measureMicrosPerDatagram(
        () -> {
          for (int counter = 0; counter < BURST_COUNT; counter++) {
            int ciphertextLength =
                encryptor.encrypt(1, counter, plaintext, 0, length, ciphertext, 0);
            if (decryptor.decrypt(1, counter, ciphertext, 0, ciphertextLength, plaintext)
                != length) {
              throw new IllegalStateException("decryption failed");
            }
          }
        });
  }

  /** Returns the best of three periods, the first of which warms up. */
  private static double measureMicrosPerDatagram(Burst burst) throws IOException {
    double bestMicros = Double.POSITIVE_INFINITY;
    for (int period = 0; period < 3; period++) {
      long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      long endNanos = System.nanoTime() + DURATION_NANOS;
      long datagramCount = 0;
      do {
        burst.run();
        datagramCount += BURST_COUNT;
      } while (System.nanoTime() < endNanos);
      long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
      bestMicros = Math.min(bestMicros, cpuNanos / 1e3 / datagramCount);
    }
    return bestMicros;
  }
}
