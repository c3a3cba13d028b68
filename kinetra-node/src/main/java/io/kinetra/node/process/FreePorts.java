package io.kinetra.node.process;

import io.kinetra.core.model.Core;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.socket.HostPort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for nodes, below the range from which kernels assign ephemeral ports. */
public final class FreePorts {
  /** A node uses UDP ports p and p + 1, TCP port p, and TCP port p + 2 for its gateway. */
  public static final int PORTS_PER_NODE = 3;

  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_COUNT = 3_333;
  private static final int LOOPBACK_IPV4 = 0x7F00_0001;

  private static int nextBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);

  private FreePorts() {}

  /**
   * Returns the control ports of {@code nodeCount} nodes. The search starts at a random port, so
   * that concurrent processes rarely choose the same ones before binding them, and each call
   * continues after the last one.
   */
  public static List<Integer> findNodePorts(int nodeCount) throws IOException {
    return findNodePorts(nodeCount, 1);
  }

  /** Like {@link #findNodePorts(int)}, for nodes with {@code coreCount} cores. */
  public static synchronized List<Integer> findNodePorts(int nodeCount, int coreCount)
      throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int i = 0; i < BLOCK_COUNT && ports.size() < nodeCount; i++) {
      int port = FIRST_PORT + nextBlock * PORTS_PER_NODE;
      nextBlock = (nextBlock + getPortCount(coreCount) / PORTS_PER_NODE) % BLOCK_COUNT;
      if (isNodePortFree(port, coreCount)) {
        ports.add(port);
      }
    }
    if (ports.size() < nodeCount) {
      throw new IOException("found ports for " + ports.size() + " of nodeCount=" + nodeCount);
    }
    return ports;
  }

  /**
   * Returns the distance between the control ports of adjacent nodes with {@code coreCount} cores.
   */
  public static int getPortCount(int coreCount) {
    return (Core.PORT_COUNT * coreCount + PORTS_PER_NODE - 1) / PORTS_PER_NODE * PORTS_PER_NODE;
  }

  /** Returns whether all the ports of a node with {@code controlPort} can be bound on loopback. */
  public static boolean isNodePortFree(int controlPort, int coreCount) {
    try {
      for (int port = controlPort; port < controlPort + getPortCount(coreCount); port++) {
        InetSocketAddress address =
            HostPort.toSocketAddress(NodeAddress.ofIpv4(LOOPBACK_IPV4, port));
        new DatagramSocket(address).close();
        new ServerSocket(port, 1, address.getAddress()).close();
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
