package io.kinetra.node.security;

import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Transport;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import javax.crypto.spec.SecretKeySpec;

/**
 * The big-endian layout of an encrypted datagram.
 *
 * <pre>
 * offset  0  format (uint8)
 *         1  key fingerprint (uint24)
 *         4  session id (96 random bits)
 *        16  source address (uint48)
 *        22  counter of this session and destination (uint48)
 *        28  ciphertext, then the 16-byte tag
 * </pre>
 *
 * <p>The first 22 bytes and the channel select the session's key, and the destination address and
 * the counter form the nonce. So every field is authenticated without associated data.
 */
public final class Envelope {
  static final int HEADER_LENGTH = 28;
  public static final int OVERHEAD = HEADER_LENGTH + GcmCipher.TAG_LENGTH;
  public static final int MAX_LENGTH = Transport.MAX_DATAGRAM_LENGTH + OVERHEAD;

  /** The high four bits identify the protocol, and the low four bits its version. */
  static final int FORMAT = 0xB1;

  static final int SESSION_ID_LENGTH = 12;
  static final int SESSION_HEADER_LENGTH = 22;

  private static final int SESSION_ID_OFFSET = 4;
  private static final int SOURCE_OFFSET = 16;
  private static final int COUNTER_OFFSET = 22;
  private static final long UINT48_MASK = (1L << 48) - 1;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Envelope() {}

  /** Returns the source that a datagram claims, which is not yet authenticated, or 0. */
  public static long readSource(byte[] buffer, int offset, int length) {
    return length < HEADER_LENGTH ? Addresses.NONE : readUint48(buffer, offset + SOURCE_OFFSET);
  }

  static int readKeyId(byte[] buffer, int offset) {
    return (int) INT.get(buffer, offset) & 0xFF_FFFF;
  }

  static long readCounter(byte[] buffer, int offset) {
    return readUint48(buffer, offset + COUNTER_OFFSET);
  }

  static void writeSessionHeader(byte[] buffer, ClusterKey key, byte[] sessionId, long source) {
    INT.set(buffer, 0, FORMAT << 24 | key.getId());
    System.arraycopy(sessionId, 0, buffer, SESSION_ID_OFFSET, SESSION_ID_LENGTH);
    writeUint48(buffer, SOURCE_OFFSET, source);
  }

  static void writeCounter(byte[] buffer, long counter) {
    writeUint48(buffer, COUNTER_OFFSET, counter);
  }

  /** Derives the key of the session whose header begins at {@code offset}. */
  static SecretKeySpec deriveSessionKey(
      ClusterKey key, Channel channel, byte[] buffer, int offset) {
    byte[] header = Arrays.copyOfRange(buffer, offset, offset + SESSION_HEADER_LENGTH);
    return key.deriveKey("datagram " + channel.name(), header);
  }

  /** Accesses the eight bytes that end with the field; no field begins before index 2. */
  private static long readUint48(byte[] buffer, int index) {
    return (long) LONG.get(buffer, index - 2) & UINT48_MASK;
  }

  private static void writeUint48(byte[] buffer, int index, long value) {
    LONG.set(buffer, index - 2, ((long) LONG.get(buffer, index - 2) & ~UINT48_MASK) | value);
  }
}
