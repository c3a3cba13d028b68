package io.kinetra.node.security;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Transport;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The big-endian layout of an encrypted datagram.
 *
 * <pre>
 * offset  0  format (uint8), which also gives the family of the source
 *         1  key fingerprint (uint24)
 *         4  session id (80 random bits)
 *        14  source port (uint16), then its IPv4 or IPv6 address
 *  20 or 32  counter of this session and destination (uint32)
 *  24 or 36  ciphertext, then the 16-byte tag
 * </pre>
 *
 * <p>The bytes before the counter and the channel select the session's key. A digest of the
 * destination and the counter form the nonce. So every field is authenticated without associated
 * data.
 *
 * <p>An exit witness sends the same bytes in Base64, because a shell splits binary output.
 */
public final class Envelope {
  static final int SESSION_ID_LENGTH = 10;

  private static final int SESSION_ID_OFFSET = 4;
  private static final int PORT_OFFSET = SESSION_ID_OFFSET + SESSION_ID_LENGTH;
  private static final int HOST_OFFSET = PORT_OFFSET + Short.BYTES;
  private static final int IPV4_HEADER_LENGTH = HOST_OFFSET + Integer.BYTES + Integer.BYTES;
  private static final int IPV6_HEADER_LENGTH = HOST_OFFSET + 2 * Long.BYTES + Integer.BYTES;

  /** The bytes that encryption adds to a datagram from an IPv4 address. */
  public static final int OVERHEAD = IPV4_HEADER_LENGTH + GcmCipher.TAG_LENGTH;

  public static final int MAX_LENGTH =
      IPV6_HEADER_LENGTH + Transport.JUMBO_DATAGRAM_LENGTH + GcmCipher.TAG_LENGTH;

  private static final byte IPV4_FORMAT = (byte) 0xB2;
  private static final byte IPV6_FORMAT = (byte) 0xB3;

  /** The first character of either format in Base64. */
  private static final byte TEXT_FORMAT = 's';

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Envelope() {}

  /** Returns the source that a datagram claims, which is not yet authenticated, or {@code NONE}. */
  public static NodeAddress readSource(byte[] buffer, int offset, int length) {
    int headerLength = readHeaderLength(buffer, offset, length);
    if (headerLength < 0) {
      byte[] decoded = tryDecodeText(buffer, offset, length);
      return decoded == null ? NodeAddress.NONE : readSource(decoded, 0, decoded.length);
    }
    int port = (int) INT.get(buffer, offset + PORT_OFFSET) >>> Short.SIZE;
    int hostOffset = offset + HOST_OFFSET;
    return headerLength == IPV4_HEADER_LENGTH
        ? NodeAddress.ofIpv4((int) INT.get(buffer, hostOffset), port)
        : new NodeAddress(
            (long) LONG.get(buffer, hostOffset),
            (long) LONG.get(buffer, hostOffset + Long.BYTES),
            port);
  }

  /**
   * Returns the offset of the ciphertext in a datagram, or -1 if its format or length is invalid.
   */
  static int readHeaderLength(byte[] buffer, int offset, int length) {
    if (length == 0 || (buffer[offset] != IPV4_FORMAT && buffer[offset] != IPV6_FORMAT)) {
      return -1;
    }
    int headerLength = buffer[offset] == IPV4_FORMAT ? IPV4_HEADER_LENGTH : IPV6_HEADER_LENGTH;
    int plaintextLength = length - headerLength - GcmCipher.TAG_LENGTH;
    return plaintextLength >= 0 && plaintextLength <= Transport.JUMBO_DATAGRAM_LENGTH
        ? headerLength
        : -1;
  }

  public static String encodeAsText(byte[] buffer, int offset, int length) {
    return Base64.getEncoder().encodeToString(Arrays.copyOfRange(buffer, offset, offset + length));
  }

  /** Reverses {@link #encodeAsText}; returns null for any other datagram. */
  static byte @Nullable [] tryDecodeText(byte[] buffer, int offset, int length) {
    if (length == 0 || buffer[offset] != TEXT_FORMAT) {
      return null;
    }
    try {
      return Base64.getDecoder().decode(Arrays.copyOfRange(buffer, offset, offset + length));
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  static int readKeyId(byte[] buffer, int offset) {
    return (int) INT.get(buffer, offset) & 0xFF_FFFF;
  }

  static long readCounter(byte[] buffer, int offset, int headerLength) {
    return Integer.toUnsignedLong((int) INT.get(buffer, offset + headerLength - Integer.BYTES));
  }

  static void writeCounter(byte[] buffer, int headerLength, long counter) {
    INT.set(buffer, headerLength - Integer.BYTES, (int) counter);
  }

  /** Returns the bytes that precede the counter in each datagram of a session. */
  static byte[] createSessionHeader(ClusterKey key, byte[] sessionId, NodeAddress source) {
    ByteBuffer header = ByteBuffer.allocate(IPV6_HEADER_LENGTH);
    header.putInt((source.isIpv4() ? IPV4_FORMAT : IPV6_FORMAT) << 24 | key.getId());
    header.put(sessionId).putShort((short) source.port());
    if (source.isIpv4()) {
      header.putInt(source.getIpv4());
    } else {
      header.putLong(source.high()).putLong(source.low());
    }
    return Arrays.copyOf(header.array(), header.position());
  }

  static SecretKeySpec deriveSessionKey(ClusterKey key, Channel channel, byte[] sessionHeader) {
    return key.deriveKey("datagram " + channel.name(), sessionHeader);
  }
}
