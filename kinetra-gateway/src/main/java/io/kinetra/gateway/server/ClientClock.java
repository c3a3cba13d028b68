package io.kinetra.gateway.server;

import io.kinetra.core.data.stream.ClockBound;
import io.kinetra.core.data.stream.InputSender;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.MalformedFrameException;
import java.util.concurrent.TimeUnit;

/** Converts the times of one client to the node's clock, early rather than late. */
final class ClientClock {
  /** About 35 years. Two such differences in nanoseconds fit a long. */
  private static final long MAX_DISTANCE_MILLIS = 1L << 40;

  private final ClockBound bound = new ClockBound();
  private long originMillis;

  /** The client has read {@code clientMillis} after {@code pingNanos}. */
  void addPong(long pingNanos, long clientMillis, long nowNanos) {
    originMillis = bound.hasSample() ? originMillis : clientMillis;
    bound.addSample(Math.min(pingNanos, nowNanos) - toNanos(clientMillis), nowNanos);
  }

  long convertExpiry(long expiryMillis) {
    if (expiryMillis == ClientFrame.Input.NO_EXPIRY) {
      return InputSender.NO_EXPIRY;
    }
    if (!bound.hasSample()) {
      throw new MalformedFrameException("an INPUT with an expiry must follow a PONG");
    }
    return bound.convertTime(toNanos(expiryMillis));
  }

  private long toNanos(long clientMillis) {
    return TimeUnit.MILLISECONDS.toNanos(
        Math.max(-MAX_DISTANCE_MILLIS, Math.min(MAX_DISTANCE_MILLIS, clientMillis - originMillis)));
  }
}
