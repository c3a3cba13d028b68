package io.kinetra.core.data.migration;

import io.kinetra.core.model.View;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import io.kinetra.core.wire.HostingMessages.MovedMessage;
import io.kinetra.core.wire.WatchMessages;
import java.nio.charset.StandardCharsets;

/**
 * A message that this node has accepted for an actor that is ending.
 *
 * @param slot the caller's slot
 * @param generation the caller's generation, or 0 if it has left
 */
public record BufferedMessage(int slot, int generation, Envelope envelope, long receivedNanos) {
  /** Roughly the memory beyond the payload. */
  private static final int OVERHEAD_BYTES = 320;

  /** The encoded length beyond the payload and the name, at most. */
  private static final int MAX_HEADER_LENGTH = 64;

  /** Leaves a new request time for a fast move, whatever an earlier pause has measured. */
  private static final double MAX_TRANSIT_SHARE = 0.45;

  BufferedMessage(MovedMessage moved, long receivedNanos) {
    this(moved.slot(), moved.generation(), moved.envelope(), receivedNanos);
  }

  MovedMessage toMoved(long nowNanos, long transitNanos, long defaultTimeoutNanos) {
    long chargedNanos = nowNanos + limitTransitNanos(transitNanos, defaultTimeoutNanos);
    return new MovedMessage(
        slot,
        generation,
        isRequest()
            ? envelope.withRemainingTimeout(getDeadlineNanos(defaultTimeoutNanos) - chargedNanos)
            : envelope);
  }

  /** Returns whether a request has used over {@code share} of its timeout, with its transit. */
  boolean isOlderThan(double share, long nowNanos, long transitNanos, long defaultTimeoutNanos) {
    long ageNanos = nowNanos - receivedNanos + limitTransitNanos(transitNanos, defaultTimeoutNanos);
    return canExpire() && envelope.computeElapsedShare(ageNanos, defaultTimeoutNanos) > share;
  }

  private long limitTransitNanos(long transitNanos, long defaultTimeoutNanos) {
    long remainingNanos = getDeadlineNanos(defaultTimeoutNanos) - receivedNanos;
    return Math.min(transitNanos, (long) (remainingNanos * MAX_TRANSIT_SHARE));
  }

  /** Returns the deadline of a request, which is late by its time in the network. */
  long getDeadlineNanos(long defaultTimeoutNanos) {
    return receivedNanos
        + (envelope.timeoutMillis() == 0
            ? defaultTimeoutNanos
            : envelope.timeoutMillis() * 1_000_000L);
  }

  public boolean hasCaller(View view) {
    return generation != 0 && view.getGeneration(slot) == generation;
  }

  boolean isRequest() {
    return envelope.type() != DataMessageType.TELL;
  }

  /** Returns whether a caller waits for its outcome, unlike for a subscription that moves. */
  boolean canExpire() {
    return isRequest() && envelope.id() != WatchMessages.MOVED_WATCH_ENVELOPE_ID;
  }

  /** Returns whether it is a one-way message, or a request whose caller can still be answered. */
  boolean isPending(View view) {
    return !isRequest() || hasCaller(view);
  }

  BufferedMessage createRetry() {
    return new BufferedMessage(
        slot,
        generation,
        envelope.createRetry(envelope.id(), 0, envelope.attempt()),
        receivedNanos);
  }

  int getMaxEncodedLength() {
    return envelope.payload().length
        + envelope.key().getName().getBytes(StandardCharsets.UTF_8).length
        + MAX_HEADER_LENGTH;
  }

  int getSize() {
    return envelope.payload().length + OVERHEAD_BYTES;
  }
}
