package io.kinetra.gateway.server;

import io.kinetra.core.codec.StreamStamp;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes the stamps by which hosts order one WebSocket after its client's earlier ones. */
final class ClientStream {
  /**
   * A gateway closes an abandoned connection after {@code gateway.idle_timeout}. This covers its
   * last bytes, their authorization and their routing.
   */
  private static final long RETENTION_MARGIN_NANOS = TimeUnit.MINUTES.toNanos(4);

  private final long retentionEndNanos;
  private @Nullable StreamStamp stamp;

  ClientStream(String callerId, String stream, int epoch, long idleTimeoutNanos, long nowNanos) {
    retentionEndNanos = nowNanos + (epoch == 0 ? 0 : idleTimeoutNanos + RETENTION_MARGIN_NANOS);
    if (!stream.isEmpty()) {
      long streamId = StreamStamp.computeStreamId(callerId, stream);
      stamp = new StreamStamp(streamId, epoch, getRetentionSeconds(nowNanos));
    }
  }

  /** Returns null if the client has named no stream. */
  @Nullable StreamStamp getStamp() {
    return stamp;
  }

  /** Any thread may call it. A client that has missed its last WELCOME repeats that epoch. */
  boolean precedes(ClientStream other) {
    StreamStamp own = stamp;
    StreamStamp later = other.stamp;
    return own != null
        && later != null
        && own.streamId() == later.streamId()
        && own.epoch() <= later.epoch();
  }

  /** Runs about once a second. */
  void updateRetention(long nowNanos) {
    if (stamp != null && stamp.retentionSeconds() > 0) {
      stamp = new StreamStamp(stamp.streamId(), stamp.epoch(), getRetentionSeconds(nowNanos));
    }
  }

  private int getRetentionSeconds(long nowNanos) {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(retentionEndNanos - nowNanos);
    return (int) Math.max(0, Math.min(Integer.MAX_VALUE, seconds));
  }
}
