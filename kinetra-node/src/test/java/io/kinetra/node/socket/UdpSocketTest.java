package io.kinetra.node.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.process.FreePorts;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class UdpSocketTest {
  private static final long HOUR_NANOS = 3_600_000_000_000L;

  private final List<NodeAddress> addresses;

  UdpSocketTest() throws IOException {
    addresses =
        FreePorts.findNodePorts(2).stream()
            .map(port -> NodeAddress.parse("127.0.0.1:" + port))
            .toList();
  }

  @ParameterizedTest(name = "isSenderNative={0}, isReceiverNative={1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void keepsTheBoundariesOfBatchedDatagrams(boolean isSenderNative, boolean isReceiverNative)
      throws IOException {
    SeededRandom random = new SeededRandom(1);
    try (UdpSocket sender = openSocket(isSenderNative, 0);
        UdpSocket receiver = openSocket(isReceiverNative, 1)) {
      for (int round = 0; round < 100; round++) {
        List<byte[]> datagrams = new ArrayList<>();
        int runLength = round % 2 == 0 ? 1_444 : 20;
        for (int i = random.nextInt(80); i >= 0; i--) {
          byte[] datagram =
              new byte[random.nextInt(100) < round ? random.nextInt(1_445) : runLength];
          random.nextBytes(datagram);
          datagrams.add(datagram);
          sender.send(addresses.get(1), datagram, 0, datagram.length);
        }
        sender.flush();
        for (byte[] expected : datagrams) {
          assertThat(receiveDatagram(receiver)).isEqualTo(expected);
        }
      }
      assertThat(sender.getSendFailureCount()).isZero();
    }
  }

  @ParameterizedTest(name = "isNative={0}")
  @ValueSource(booleans = {true, false})
  void countsARefusedDatagramAndTruncatesAnOversizedOne(boolean isNative) throws IOException {
    try (UdpSocket socket = openSocket(isNative, 0)) {
      NodeAddress portZero = NodeAddress.parse("127.0.0.1:0");
      socket.send(portZero, new byte[1], 0, 1);
      try (DatagramSocket raw = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
        raw.send(
            new DatagramPacket(new byte[9_000], 9_000, HostPort.toSocketAddress(addresses.get(0))));
      }
      assertThat(receiveDatagram(socket)).hasSize(UdpSocket.BUFFER_LENGTH);
      socket.send(addresses.get(0), new byte[2], 0, 2);
      socket.flush();

      assertThat(receiveDatagram(socket)).hasSize(2);
      assertThat(socket.getSendFailureCount()).isEqualTo(1);
    }
  }

  @ParameterizedTest(name = "isNative={0}")
  @ValueSource(booleans = {true, false})
  void wakesUpAndHoldsItsPortUntilClosed(boolean isNative) throws IOException {
    try (UdpSocket socket = openSocket(isNative, 0)) {
      socket.wakeUp();
      socket.awaitInput(HOUR_NANOS);
      assertThatIOException()
          .isThrownBy(() -> openSocket(isNative, 0))
          .withMessageContaining("cannot bind UDP 127.0.0.1");
    }
    openSocket(isNative, 0).close();
  }

  private UdpSocket openSocket(boolean isNative, int index) throws IOException {
    assumeTrue(!isNative || LinuxUdpSocket.isAvailable());
    return isNative
        ? new LinuxUdpSocket(addresses.get(index), Channel.CONTROL, 1 << 20)
        : new JdkUdpSocket(addresses.get(index), Channel.CONTROL, 1 << 20);
  }

  private static byte[] receiveDatagram(UdpSocket socket) throws IOException {
    byte[] buffer = new byte[UdpSocket.BUFFER_LENGTH];
    int length = socket.receive(buffer);
    while (length < 0) {
      socket.awaitInput(HOUR_NANOS);
      length = socket.receive(buffer);
    }
    return Arrays.copyOf(buffer, length);
  }
}
