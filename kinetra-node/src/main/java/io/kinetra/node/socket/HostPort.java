package io.kinetra.node.socket;

import io.kinetra.core.transport.Addresses;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An IPv4 address or DNS name with a port, as an operator writes it. */
public record HostPort(String host, int port) {
  /** The address of a node that is given none; its port is the default for every host. */
  public static final HostPort DEFAULT = new HostPort("127.0.0.1", 7400);

  /** The highest control port, because the data port follows it. */
  private static final int MAX_PORT = 65_534;

  private static final Pattern SYNTAX = Pattern.compile("([\\w.-]{1,253})(?::(\\d{1,5}))?");
  private static final Pattern NUMERIC_HOST = Pattern.compile("[\\d.]+");

  /** Parses {@code host:port}, or {@code host} for the default port. */
  public static HostPort parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    int port = 0;
    if (matcher.matches()) {
      port = matcher.group(2) == null ? DEFAULT.port() : Integer.parseInt(matcher.group(2));
    }
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "value '"
              + text
              + "' must be HOST:PORT, with an IPv4"
              + " address or a DNS name, and a port between 1 and "
              + MAX_PORT);
    }
    HostPort hostPort = new HostPort(matcher.group(1), port);
    if (hostPort.isNumeric()) {
      Addresses.parse(hostPort.toString());
    }
    return hostPort;
  }

  public boolean isNumeric() {
    return NUMERIC_HOST.matcher(host).matches();
  }

  /** Returns every IPv4 address of the host in the encoding of {@link Addresses}; it may block. */
  public List<Long> resolveAll() throws UnknownHostException {
    List<Long> addresses =
        Arrays.stream(InetAddress.getAllByName(host))
            .filter(Inet4Address.class::isInstance)
            .map(address -> Addresses.of(ByteBuffer.wrap(address.getAddress()).getInt(), port))
            .toList();
    if (addresses.isEmpty()) {
      throw new UnknownHostException(host + ": no IPv4 address");
    }
    return addresses;
  }

  /** Returns the host's first IPv4 address; it may block. */
  public long resolve() throws UnknownHostException {
    return resolveAll().get(0);
  }

  public static boolean isLoopback(long address) {
    return Addresses.getIpv4(address) >>> 24 == 127;
  }

  /** Converts a node address without a name lookup. */
  public static InetSocketAddress toSocketAddress(long address) {
    byte[] ipv4 = ByteBuffer.allocate(Integer.BYTES).putInt(Addresses.getIpv4(address)).array();
    try {
      return new InetSocketAddress(InetAddress.getByAddress(ipv4), Addresses.getPort(address));
    } catch (UnknownHostException e) {
      throw new IllegalStateException("four bytes are a valid IPv4 address", e);
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
