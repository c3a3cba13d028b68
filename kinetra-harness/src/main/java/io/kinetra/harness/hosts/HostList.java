package io.kinetra.harness.hosts;

import io.kinetra.config.BadInputException;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.socket.HostPort;
import io.kinetra.scenario.ClusterSpec;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The machines of a run and this one's position. Host {@code h} exchanges phases on port {@code
 * basePort + h}, and the nodes' ports follow those, so several hosts may share one address.
 *
 * @param addresses one address for each host
 */
public record HostList(List<NodeAddress> addresses, int ownIndex, int basePort) {
  private static final int PORTS_PER_NODE = 2;
  private static final int MAX_PORT = 65_535;

  /** Resolves host names; throws {@link BadInputException} on any mistake. */
  public static HostList resolve(List<String> hosts, int ownIndex, int basePort) {
    if (ownIndex < 0 || ownIndex >= hosts.size()) {
      throw new BadInputException(
          "--host-index " + ownIndex + " must be between 0 and " + (hosts.size() - 1));
    }
    List<NodeAddress> addresses = new ArrayList<>();
    for (String host : hosts) {
      try {
        addresses.add(HostPort.parse(host.strip() + ":1").resolve());
      } catch (UnknownHostException | IllegalArgumentException e) {
        throw new BadInputException(
            "--hosts: '"
                + host
                + "' must be an IPv4 address, an IPv6 address in brackets or a name that has one, without a port",
            e);
      }
    }
    return new HostList(List.copyOf(addresses), ownIndex, basePort);
  }

  public int getHostCount() {
    return addresses.size();
  }

  /** Returns the UDP address of a host's exchange, which is also the TCP address of its output. */
  public NodeAddress getExchangeAddress(int host) {
    return addresses.get(host).withPort(basePort + host);
  }

  /** Returns the host of {@code node}; the nodes of one scenario machine share a host. */
  public int getHost(ClusterSpec cluster, int node) {
    return (int) ((long) cluster.getMachine(node) * getHostCount() / cluster.machineCount());
  }

  /** Returns every node's address; throws {@link BadInputException} if the cluster does not fit. */
  public List<NodeAddress> assignAddresses(ClusterSpec cluster) {
    if (cluster.machineCount() < getHostCount()) {
      throw new BadInputException(
          "cluster.machines="
              + cluster.machineCount()
              + " must be at least the number of --hosts, "
              + getHostCount());
    }
    int firstPort = basePort + getHostCount();
    int portCount = getHostCount() + PORTS_PER_NODE * cluster.nodeCount();
    if (basePort < 1 || basePort > MAX_PORT + 1 - portCount) {
      throw new BadInputException(
          "--base-port "
              + basePort
              + " must be between 1 and "
              + (MAX_PORT + 1 - portCount)
              + ", because the run needs "
              + portCount
              + " ports");
    }
    return IntStream.range(0, cluster.nodeCount())
        .mapToObj(
            node ->
                addresses.get(getHost(cluster, node)).withPort(firstPort + PORTS_PER_NODE * node))
        .toList();
  }
}
