package io.kinetra.core.transport;

/** A node address packed into a long: the IPv4 address in bits 16 to 47, then the control port. */
public final class Addresses {
  /** The value that is no node's address. */
  public static final long NONE = 0;

  private Addresses() {}

  public static long of(int ipv4, int port) {
    return Integer.toUnsignedLong(ipv4) << 16 | port;
  }

  public static int getIpv4(long address) {
    return (int) (address >>> 16);
  }

  public static int getPort(long address) {
    return (int) address & 0xFFFF;
  }

  /** Returns the address as {@code a.b.c.d:port}. */
  public static String format(long address) {
    int ipv4 = getIpv4(address);
    return (ipv4 >>> 24)
        + "."
        + (ipv4 >>> 16 & 0xFF)
        + "."
        + (ipv4 >>> 8 & 0xFF)
        + "."
        + (ipv4 & 0xFF)
        + ":"
        + getPort(address);
  }

  /** Reverses {@link #format}; host names are not resolved. */
  public static long parse(String text) {
    String[] parts = text.split("[.:]", -1);
    long address = 0;
    boolean isValid = text.matches("\\d{1,3}(\\.\\d{1,3}){3}:\\d{1,5}");
    for (int i = 0; isValid && i < parts.length; i++) {
      int bitCount = i < 4 ? 8 : 16;
      int value = Integer.parseInt(parts[i]);
      isValid = value >>> bitCount == 0;
      address = address << bitCount | value;
    }
    if (!isValid) {
      throw new IllegalArgumentException("address=" + text + " must have the form a.b.c.d:port");
    }
    return address;
  }
}
