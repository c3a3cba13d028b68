package io.kinetra.node.bundle;

import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Transport;
import java.nio.ByteBuffer;

/**
 * The big-endian layout of a bundle, which is the plaintext of one encrypted datagram.
 *
 * <pre>
 * format (uint8), flags (uint8), then for each frame:
 * source address (uint48), length (uint16), destination address (uint64), a link datagram
 * </pre>
 */
public final class Bundles {
  /** The high bit, which no wire version of a link datagram has, and version 1. */
  static final byte FORMAT = (byte) 0x81;

  /** Asks the receiver to set {@link #ACK} in its next bundle. */
  static final int PING = 1;

  static final int ACK = 2;
  static final int FLAGS_OFFSET = 1;
  static final int HEADER_LENGTH = 2;
  static final int FRAME_HEADER_LENGTH = 2 * Long.BYTES;
  static final int MAX_FRAME_LENGTH =
      Transport.MAX_DATAGRAM_LENGTH - HEADER_LENGTH - FRAME_HEADER_LENGTH;

  /** Receives the frames of a bundle; {@code buffer} is valid only during the call. */
  interface FrameHandler {
    void handleFrame(long source, long destination, byte[] buffer, int offset, int length);
  }

  private Bundles() {}

  /** Returns the address of the bundler on the host of {@code address}. */
  public static long getBundlerAddress(long address, int bundlerPort) {
    // A data socket's port is that of its address plus one.
    return Addresses.of(Addresses.getIpv4(address), bundlerPort - 1);
  }

  static boolean isOnSameHost(long address, long otherAddress) {
    return Addresses.getIpv4(address) == Addresses.getIpv4(otherAddress);
  }

  static boolean isBundle(byte[] buffer, int offset, int length) {
    return length >= HEADER_LENGTH && buffer[offset] == FORMAT;
  }

  static void writeFrame(
      ByteBuffer bundle, long source, long destination, byte[] buffer, int offset, int length) {
    bundle.putLong(source << Short.SIZE | length).putLong(destination).put(buffer, offset, length);
  }

  /** Passes each whole frame of a bundle to {@code handler}; returns false if one is truncated. */
  static boolean readFrames(byte[] buffer, int offset, int length, FrameHandler handler) {
    ByteBuffer frames = ByteBuffer.wrap(buffer, offset + HEADER_LENGTH, length - HEADER_LENGTH);
    while (frames.remaining() >= FRAME_HEADER_LENGTH) {
      long sourceAndLength = frames.getLong();
      long destination = frames.getLong();
      int frameLength = (int) sourceAndLength & 0xFFFF;
      if (frameLength > frames.remaining()) {
        return false;
      }
      handler.handleFrame(
          sourceAndLength >>> Short.SIZE, destination, buffer, frames.position(), frameLength);
      frames.position(frames.position() + frameLength);
    }
    return !frames.hasRemaining();
  }
}
