package io.kinetra.node.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import io.kinetra.node.EmbeddedCluster;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.socket.JdkUdpSocket;
import io.kinetra.node.socket.UdpSocket;
import io.kinetra.node.storage.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedMemorySocketTest {
  @TempDir Path root;
  private final List<Peer> peers = new ArrayList<>();

  /** Counts what it would send over the network, and keeps what arrives through shared memory. */
  private final class Peer implements Loop {
    final NodeAddress address;
    final SharedMemorySocket socket;
    final List<byte[]> received = new ArrayList<>();
    int networkSendCount;

    Peer(NodeAddress address, int machineId) throws IOException {
      this.address = address;
      socket =
          new SharedMemorySocket(
              new JdkUdpSocket(address, Channel.DATA, 1 << 16), address, machineId, root);
      peers.add(this);
    }

    void write(Peer destination, byte[] datagram) {
      socket
          .wrapTransport((peer, buffer, offset, length) -> networkSendCount++)
          .send(destination.address, datagram, 0, datagram.length);
    }

    void send(Peer destination, byte[] datagram) {
      write(destination, datagram);
      socket.flush();
    }

    List<byte[]> receiveAll() throws IOException {
      byte[] buffer = new byte[UdpSocket.BUFFER_LENGTH];
      received.clear();
      for (int length = socket.receive(buffer); length >= 0; length = socket.receive(buffer)) {
        assertThat(socket.findLocalSource(buffer, length))
            .isIn(peers.stream().map(peer -> peer.address).toList());
        socket.wrapLoop(null, this).handleDatagram(1, address, buffer, 0, length);
      }
      return received;
    }

    @Override
    public void handleDatagram(
        long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
      received.add(Arrays.copyOfRange(buffer, offset, offset + length));
    }

    @Override
    public void poll(long nowNanos) {}

    @Override
    public long getNextDeadlineNanos() {
      return Long.MAX_VALUE;
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Peer peer : peers) {
      peer.socket.close();
    }
  }

  @Test
  void deliversEveryLengthInOrderAcrossWraps() throws IOException {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<byte[]> sent = new ArrayList<>();
      for (int count = random.nextInt(40); count > 0; count--) {
        byte[] datagram = new byte[random.nextInt(Transport.MAX_DATAGRAM_LENGTH + 1)];
        random.nextBytes(datagram);
        sent.add(datagram);
        sender.send(receiver, datagram);
      }
      assertThat(receiver.receiveAll()).containsExactlyElementsOf(sent);
    }
    assertThat(sender.networkSendCount).isZero();
  }

  @Test
  void aSenderThatStopsInAWriteBlocksNobodyAndItsSuccessorContinues() throws IOException {
    Peer receiver = createPeer(0);
    Peer stopped = createPeer(0);
    stopped.send(receiver, new byte[] {1});
    stopped.write(receiver, new byte[] {2});
    createPeer(0).send(receiver, new byte[] {3});
    assertThat(receiver.receiveAll()).containsExactly(new byte[] {1}, new byte[] {3});

    stopped.socket.close();
    new Peer(stopped.address, 0).send(receiver, new byte[] {4});
    assertThat(receiver.receiveAll()).containsExactly(new byte[] {4});
  }

  @Test
  void reachesARestartedReceiver() throws IOException {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    sender.send(receiver, new byte[] {1});
    receiver.socket.close();
    Peer successor = new Peer(receiver.address, 0);

    sender.send(successor, new byte[] {2});

    assertThat(successor.receiveAll()).containsExactly(new byte[] {2});
  }

  @Test
  void usesTheNetworkForAFullRingAndForAnotherMachine() throws IOException {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    for (int index = 0; index < 100; index++) {
      sender.send(receiver, new byte[1_016]);
    }
    assertThat(receiver.receiveAll()).hasSize(64);
    assertThat(sender.networkSendCount).isEqualTo(36);
    assertThat(sender.socket.isSharingMemory(createPeer(1).address)).isFalse();
  }

  @Test
  void discardsAnUnencryptedDatagramFromTheNetwork() throws IOException {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    sender.send(receiver, new byte[] {1});
    byte[] captured = new byte[UdpSocket.BUFFER_LENGTH];
    int length = receiver.socket.receive(captured);

    sender.socket.send(receiver.address, captured, 0, length);
    receiver.socket.awaitInput(TimeUnit.SECONDS.toNanos(10));

    assertThat(receiver.receiveAll()).isEmpty();
  }

  @Test
  void wakesASleepingReceiver() throws Exception {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    CompletableFuture<Void> sent =
        CompletableFuture.runAsync(
            () -> sender.send(receiver, new byte[] {1}),
            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
    long startNanos = System.nanoTime();

    receiver.socket.awaitInput(TimeUnit.SECONDS.toNanos(60));

    assertThat(System.nanoTime() - startNanos).isLessThan(TimeUnit.SECONDS.toNanos(59));
    sent.join();
    assertThat(receiver.receiveAll()).hasSize(1);
  }

  @Test
  void refusesADirectoryThatOthersCanOpen() throws IOException {
    createPeer(0);
    try (Stream<Path> directories = Files.list(root)) {
      Files.setPosixFilePermissions(
          directories.findFirst().orElseThrow(), PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    assertThatIOException()
        .isThrownBy(() -> new InboxDirectory(root, 0))
        .withMessageContaining("0700");
  }

  @Test
  void attachesNoRingInADirectoryThatWasReplacedByOneThatOthersCanOpen() throws IOException {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    Path directory = root.toFile().listFiles()[0].toPath();
    Path moved = Files.move(directory, root.resolve("moved"));
    Files.setPosixFilePermissions(
        Files.createDirectory(directory), PosixFilePermissions.fromString("rwxrwxrwx"));
    for (Path file : FileTrees.listFiles(moved)) {
      Files.move(file, directory.resolve(file.getFileName()));
    }

    sender.send(receiver, new byte[] {1});

    assertThat(sender.networkSendCount).isOne();
    assertThat(receiver.receiveAll()).isEmpty();
    FileTrees.delete(directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unmapsADeletedInbox(boolean isClosed) throws Exception {
    Peer sender = createPeer(0);
    Peer receiver = createPeer(0);
    sender.send(receiver, new byte[] {1});
    assertThat(countMappings(receiver)).isEqualTo(2);

    if (isClosed) {
      receiver.socket.close();
    } else {
      FileTrees.delete(root.toFile().listFiles()[0].toPath());
    }

    EmbeddedCluster.waitUntil(
        () -> {
          if (!isClosed) {
            sender.write(receiver, new byte[] {1});
          }
          sender.socket.flush();
          return countMappings(receiver) == 1;
        });
  }

  @Test
  void removesTheInboxThatItsAddressHadInAnotherPidNamespace() throws IOException {
    Peer predecessor = createPeer(0);
    Peer neighbor = createPeer(0);
    Path directory = root.toFile().listFiles()[0].toPath();
    for (Path file : FileTrees.listFiles(directory)) {
      Files.move(file, directory.resolve(file.getFileName().toString().replaceFirst("\\d+", "1")));
    }
    peers.remove(predecessor);
    predecessor.socket.close();

    new Peer(predecessor.address, 0);

    assertThat(FileTrees.listFiles(directory))
        .hasSize(2)
        .filteredOn(file -> file.getFileName().toString().startsWith("1-"))
        .singleElement()
        .asString()
        .endsWith("-" + neighbor.address.port());
  }

  private long countMappings(Peer peer) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(
            line ->
                line.contains(root.toString()) && line.contains("127.0.0.1-" + peer.address.port()))
        .count();
  }

  private Peer createPeer(int machineId) throws IOException {
    return new Peer(NodeAddress.parse("127.0.0.1:" + FreePorts.findNodePorts(1).get(0)), machineId);
  }
}
