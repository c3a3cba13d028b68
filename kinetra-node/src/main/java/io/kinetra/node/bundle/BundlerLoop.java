package io.kinetra.node.bundle;

import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.transport.Addresses;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * Regroups frames by their next hop: the bundler of the destination's host while that answers, and
 * otherwise the destination itself.
 */
public final class BundlerLoop implements Loop {
  /** How long a frame waits for others to the same hop. */
  private static final long FLUSH_DELAY_NANOS = 2_000_000;

  /** Bounds the table of a process that outlives many nodes' addresses. */
  private static final int MAX_PATH_COUNT = 1 << 14;

  private final long address;
  private final Transport transport;
  private final EventSink events;
  private final Long2ObjectOpenHashMap<BundlePath> paths = new Long2ObjectOpenHashMap<>();
  private long flushNanos = Long.MAX_VALUE;

  /** Creates the bundler whose data socket belongs to {@code address}. */
  public BundlerLoop(long address, Transport transport, EventSink events) {
    this.address = address;
    this.transport = transport;
    this.events = events;
  }

  @Override
  public void handleDatagram(long nowNanos, long source, byte[] buffer, int offset, int length) {
    if (!Bundles.isBundle(buffer, offset, length)) {
      events.onDatagramRejected(nowNanos, source, RejectReason.MALFORMED);
      return;
    }
    flushNanos = Math.min(flushNanos, nowNanos + FLUSH_DELAY_NANOS);
    getPath(source).handleFlags(nowNanos, buffer[offset + Bundles.FLAGS_OFFSET]);
    if (!Bundles.readFrames(
        buffer,
        offset,
        length,
        (origin, destination, bytes, frameOffset, frameLength) -> {
          // A frame for a bundler would circulate for ever.
          if (Addresses.getPort(destination) != Addresses.getPort(address)) {
            choosePath(nowNanos, destination)
                .addFrame(origin, destination, bytes, frameOffset, frameLength);
          }
        })) {
      events.onDatagramRejected(nowNanos, source, RejectReason.MALFORMED);
    }
  }

  private BundlePath choosePath(long nowNanos, long destination) {
    if (!Bundles.isOnSameHost(destination, address)) {
      BundlePath path =
          getPath(Addresses.of(Addresses.getIpv4(destination), Addresses.getPort(address)));
      if (path.checkResponsive(nowNanos)) {
        return path;
      }
    }
    return getPath(destination);
  }

  private BundlePath getPath(long nextHop) {
    return paths.computeIfAbsent(nextHop, unused -> new BundlePath(nextHop, transport));
  }

  @Override
  public void poll(long nowNanos) {
    if (nowNanos >= flushNanos) {
      flushNanos = Long.MAX_VALUE;
      paths.values().forEach(BundlePath::flush);
      if (paths.size() > MAX_PATH_COUNT) {
        paths.clear();
      }
    }
  }

  @Override
  public long getNextDeadlineNanos() {
    return flushNanos;
  }
}
