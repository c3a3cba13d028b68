package io.kinetra.node;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.memory.SharedMemorySocket;
import io.kinetra.node.socket.JdkUdpSocket;
import io.kinetra.node.socket.LinuxUdpSocket;
import io.kinetra.node.socket.UdpSocket;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses a channel's socket implementation and buffer size from the configuration. */
final class NodeSockets {
  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);

  private NodeSockets() {}

  static UdpSocket openSocket(
      NodeAddress bindAddress, NodeIdentity identity, Channel channel, Config config)
      throws IOException {
    int bufferSize = Math.toIntExact(config.get(NodeConfig.SOCKET_BUFFER_SIZE));
    boolean isNative = config.get(NodeConfig.NATIVE_SOCKET) && LinuxUdpSocket.isAvailable();
    UdpSocket socket =
        isNative
            ? new LinuxUdpSocket(bindAddress, channel, bufferSize)
            : new JdkUdpSocket(bindAddress, channel, bufferSize);
    if (channel == Channel.DATA && socket.getReceiveBufferSize() < bufferSize) {
      LOGGER.info(
          "The kernel limits receive buffers to {} bytes; under heavy load, raise"
              + " net.core.rmem_max and net.core.wmem_max to {}",
          socket.getReceiveBufferSize(),
          bufferSize);
    }
    return channel == Channel.DATA && config.get(NodeConfig.SHARED_MEMORY)
        ? addSharedMemory(socket, identity)
        : socket;
  }

  private static UdpSocket addSharedMemory(UdpSocket socket, NodeIdentity identity) {
    try {
      return new SharedMemorySocket(
          socket, identity.address(), identity.machineId(), Path.of("/dev/shm"));
    } catch (IOException | UnsupportedOperationException e) {
      LOGGER.info("This node shares no memory with others on its machine: {}", e.toString());
      return socket;
    }
  }
}
