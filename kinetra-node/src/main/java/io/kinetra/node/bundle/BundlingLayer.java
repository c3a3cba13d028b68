package io.kinetra.node.bundle;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of bundling. It unpacks the bundles of any bundler. If the node has a bundler and
 * that answers, small datagrams for other hosts go through it; all others are sent directly.
 */
public final class BundlingLayer implements Transport {
  /** At most half a bundle, since a longer datagram would seldom share one. */
  static final int MAX_BUNDLED_LENGTH = Bundles.MAX_FRAME_LENGTH / 2;

  private final long address;
  private final Transport downstream;
  private final @Nullable BundlePath path;
  private long inputNanos;

  /** Creates the layer of the node at {@code address}; a {@code bundlerPort} of 0 means none. */
  public BundlingLayer(long address, int bundlerPort, Transport downstream) {
    this.address = address;
    this.downstream = downstream;
    path =
        bundlerPort == 0
            ? null
            : new BundlePath(Bundles.getBundlerAddress(address, bundlerPort), downstream);
  }

  @Override
  public void send(long destination, byte[] buffer, int offset, int length) {
    if (path != null
        && length <= MAX_BUNDLED_LENGTH
        && !Bundles.isOnSameHost(destination, address)
        && path.checkResponsive(inputNanos)) {
      path.addFrame(address, destination, buffer, offset, length);
    } else {
      downstream.send(destination, buffer, offset, length);
    }
  }

  /** Returns a loop that passes frames to {@code next} and sends the bundle after each poll. */
  public Loop wrapLoop(Loop next, EventSink events) {
    return new Loop() {
      @Override
      public void handleDatagram(
          long nowNanos, long source, byte[] buffer, int offset, int length) {
        inputNanos = nowNanos;
        if (!Bundles.isBundle(buffer, offset, length)) {
          next.handleDatagram(nowNanos, source, buffer, offset, length);
        } else if (!unpackBundle(next, buffer, offset, length)) {
          events.onDatagramRejected(nowNanos, source, RejectReason.MALFORMED);
        }
      }

      @Override
      public void poll(long nowNanos) {
        inputNanos = nowNanos;
        next.poll(nowNanos);
        if (path != null) {
          path.flush();
        }
      }

      @Override
      public long getNextDeadlineNanos() {
        return next.getNextDeadlineNanos();
      }
    };
  }

  private boolean unpackBundle(Loop next, byte[] buffer, int offset, int length) {
    if (path != null) {
      // A node answers no ping, so one whose port is configured as the bundler's is never used.
      path.handleFlags(inputNanos, buffer[offset + Bundles.FLAGS_OFFSET] & Bundles.ACK);
    }
    return Bundles.readFrames(
        buffer,
        offset,
        length,
        (source, destination, bytes, frameOffset, frameLength) -> {
          if (destination == address) {
            next.handleDatagram(inputNanos, source, bytes, frameOffset, frameLength);
          }
        });
  }
}
