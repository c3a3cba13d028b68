package io.kinetra.node.socket;

import io.kinetra.core.model.NodeAddress;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An IPv4 address, an IPv6 address in brackets or a DNS name, with a port, as an operator writes
 * it.
 */
public record HostPort(String host, int port) {
  /** The address of a node that is given none; its port is the default for every host. */
  public static final HostPort DEFAULT = new HostPort("127.0.0.1", 7400);

  /** The highest control port, because the data port follows it. */
  private static final int MAX_PORT = 65_534;

  private static final Pattern SYNTAX =
      Pattern.compile("([\\w.-]{1,253}|\\[[\\w:]{2,39}])(?::(\\d{1,5}))?");
  private static final Pattern NUMERIC_HOST = Pattern.compile("[\\d.]+|\\[.*");

  /**
   * Parses {@code host:port}, or {@code host} for the default port. An IPv4 address may have
   * brackets too, so that one template serves both families.
   */
  public static HostPort parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().replaceFirst("^\\[([\\d.]+)]", "$1"));
    int port = 0;
    if (matcher.matches()) {
      port = matcher.group(2) == null ? DEFAULT.port() : Integer.parseInt(matcher.group(2));
    }
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "value '"
              + text
              + "' must be HOST:PORT, with an IPv4"
              + " address, an IPv6 address in brackets or a DNS name, and a port between 1 and "
              + MAX_PORT);
    }
    HostPort hostPort = new HostPort(matcher.group(1), port);
    if (hostPort.isNumeric()) {
      NodeAddress.parse(hostPort.toString());
    }
    return hostPort;
  }

  public boolean isNumeric() {
    return NUMERIC_HOST.matcher(host).matches();
  }

  /** Returns the host's IPv4 addresses, or its IPv6 addresses if it has none; it may block. */
  public List<NodeAddress> resolveAll() throws UnknownHostException {
    return resolveAll(/* isIpv4Preferred= */ true);
  }

  /** Returns the host's addresses of one family, so that no node is listed twice; it may block. */
  public List<NodeAddress> resolveAll(boolean isIpv4Preferred) throws UnknownHostException {
    List<NodeAddress> addresses =
        Arrays.stream(InetAddress.getAllByName(host)).map(this::toNodeAddress).toList();
    List<NodeAddress> preferred =
        addresses.stream().filter(address -> address.isIpv4() == isIpv4Preferred).toList();
    return preferred.isEmpty() ? addresses : preferred;
  }

  /** Returns the first address of {@link #resolveAll()}. */
  public NodeAddress resolve() throws UnknownHostException {
    return resolveAll().get(0);
  }

  private NodeAddress toNodeAddress(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return address instanceof Inet4Address
        ? NodeAddress.ofIpv4(bytes.getInt(), port)
        : new NodeAddress(bytes.getLong(), bytes.getLong(), port);
  }

  /** Converts a node address without a name lookup. */
  public static InetSocketAddress toSocketAddress(NodeAddress address) {
    ByteBuffer bytes =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(address.high()).putLong(address.low());
    try {
      // The JDK turns an IPv4-mapped address into an Inet4Address.
      return new InetSocketAddress(InetAddress.getByAddress(bytes.array()), address.port());
    } catch (UnknownHostException e) {
      throw new IllegalStateException("16 bytes are a valid IPv6 address", e);
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
