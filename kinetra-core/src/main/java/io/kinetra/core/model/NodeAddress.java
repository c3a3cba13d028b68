package io.kinetra.core.model;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.random.SeededRandom;

/**
 * An IPv4 or IPv6 address with a node's control port. An IPv4 address is held in its IPv4-mapped
 * form, {@code ::ffff:a.b.c.d}.
 *
 * @param high the first 64 bits of the IPv6 address
 * @param low its last 64 bits
 */
public record NodeAddress(long high, long low, int port) implements Comparable<NodeAddress> {
  /** The value that is no node's address. */
  public static final NodeAddress NONE = ofIpv4(0, 0);

  /** The most bytes that {@link #write} appends. */
  public static final int MAX_ENCODED_LENGTH = 7 + 2 * Long.BYTES;

  private static final long IPV4_PREFIX = 0xFFFFL;
  private static final long IPV6_FLAG = 1L << 48;
  private static final int MAX_PORT = 0xFFFF;

  public NodeAddress {
    if (port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException("port=" + port + " must be between 0 and " + MAX_PORT);
    }
  }

  public static NodeAddress ofIpv4(int ipv4, int port) {
    return new NodeAddress(0, IPV4_PREFIX << Integer.SIZE | Integer.toUnsignedLong(ipv4), port);
  }

  /** Reverses {@link #toString}, and accepts every other spelling of an IPv6 address. */
  public static NodeAddress parse(String text) {
    return AddressText.parse(text);
  }

  /** Reverses {@link #write}. */
  public static NodeAddress read(WireReader reader) {
    long prefix = reader.readVarLong();
    if (prefix >>> Short.SIZE == IPV6_FLAG >>> Short.SIZE) {
      return new NodeAddress(reader.readLong(), reader.readLong(), (int) prefix & MAX_PORT);
    }
    if (prefix < 0 || prefix >= IPV6_FLAG) {
      throw new MalformedMessageException("address prefix=" + prefix + " is out of range");
    }
    return prefix == 0 ? NONE : ofIpv4((int) (prefix >>> Short.SIZE), (int) prefix & MAX_PORT);
  }

  /**
   * Appends a varint of an IPv4 address and the port. For IPv6 the varint holds bit 48 and the
   * port, and {@link #high} and {@link #low} (int64) follow.
   */
  public WireWriter write(WireWriter writer) {
    return isIpv4()
        ? writer.writeVarLong(Integer.toUnsignedLong(getIpv4()) << Short.SIZE | port)
        : writer.writeVarLong(IPV6_FLAG | port).writeLong(high).writeLong(low);
  }

  public boolean isNone() {
    return equals(NONE);
  }

  public boolean isIpv4() {
    return high == 0 && low >>> Integer.SIZE == IPV4_PREFIX;
  }

  /** Returns the last 32 bits, which are the whole address if {@link #isIpv4}. */
  public int getIpv4() {
    return (int) low;
  }

  /** Returns whether the host is {@code 0.0.0.0} or {@code ::}. */
  public boolean isWildcard() {
    return isIpv4() ? getIpv4() == 0 : high == 0 && low == 0;
  }

  public boolean isLoopback() {
    return isIpv4() ? getIpv4() >>> 24 == 127 : high == 0 && low == 1;
  }

  public boolean hasSameHost(NodeAddress other) {
    return high == other.high && low == other.low;
  }

  public NodeAddress withPort(int newPort) {
    return new NodeAddress(high, low, newPort);
  }

  /** Returns 64 well-mixed bits that are equal on every JDK. */
  public long getDigest() {
    return SeededRandom.mix(SeededRandom.mix(SeededRandom.mix(high) + port) ^ low);
  }

  /** Returns the host without brackets or a port. */
  public String formatHost() {
    return AddressText.formatHost(this);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NodeAddress address && port == address.port && hasSameHost(address);
  }

  @Override
  public int hashCode() {
    return (int) getDigest();
  }

  @Override
  public int compareTo(NodeAddress other) {
    if (hasSameHost(other)) {
      return Integer.compare(port, other.port);
    }
    return high != other.high
        ? Long.compareUnsigned(high, other.high)
        : Long.compareUnsigned(low, other.low);
  }

  /** Returns {@code a.b.c.d:port} or {@code [IPv6]:port}. */
  @Override
  public String toString() {
    return (isIpv4() ? formatHost() : "[" + formatHost() + "]") + ":" + port;
  }
}
