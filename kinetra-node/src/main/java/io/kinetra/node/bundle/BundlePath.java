package io.kinetra.node.bundle;

import io.kinetra.core.control.Durations;
import io.kinetra.core.transport.Transport;
import java.nio.ByteBuffer;

/** The unsent bundle for one next hop, and whether that hop still answers. */
final class BundlePath {
  private static final long PING_INTERVAL_NANOS = 25_000_000;

  /** Short enough for a link to retransmit directly before it counts as stalled. */
  static final long ACK_TIMEOUT_NANOS = 125_000_000;

  private final long nextHop;
  private final Transport transport;
  private final ByteBuffer bundle =
      ByteBuffer.allocate(Transport.MAX_DATAGRAM_LENGTH).put(Bundles.FORMAT).put((byte) 0);
  private int flags;
  private long lastPingNanos = Durations.DISTANT_PAST;
  private long lastAckNanos = Durations.DISTANT_PAST;

  BundlePath(long nextHop, Transport transport) {
    this.nextHop = nextHop;
    this.transport = transport;
  }

  /** Returns whether the hop has answered recently. Only a path that is asked sends pings. */
  boolean checkResponsive(long nowNanos) {
    if (nowNanos - lastPingNanos >= PING_INTERVAL_NANOS) {
      lastPingNanos = nowNanos;
      flags |= Bundles.PING;
    }
    return nowNanos - lastAckNanos < ACK_TIMEOUT_NANOS;
  }

  /** Handles the flags of a bundle that came from the hop. */
  void handleFlags(long nowNanos, int receivedFlags) {
    if ((receivedFlags & Bundles.PING) != 0) {
      flags |= Bundles.ACK;
    }
    if ((receivedFlags & Bundles.ACK) != 0) {
      lastAckNanos = nowNanos;
    }
  }

  /** Adds a frame of at most {@link Bundles#MAX_FRAME_LENGTH} bytes. */
  void addFrame(long source, long destination, byte[] buffer, int offset, int length) {
    if (bundle.remaining() < Bundles.FRAME_HEADER_LENGTH + length) {
      flush();
    }
    Bundles.writeFrame(bundle, source, destination, buffer, offset, length);
  }

  void flush() {
    if (flags != 0 || bundle.position() > Bundles.HEADER_LENGTH) {
      bundle.put(Bundles.FLAGS_OFFSET, (byte) flags);
      transport.send(nextHop, bundle.array(), 0, bundle.position());
      bundle.position(Bundles.HEADER_LENGTH);
      flags = 0;
    }
  }
}
