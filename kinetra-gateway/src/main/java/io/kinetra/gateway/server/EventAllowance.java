package io.kinetra.gateway.server;

/**
 * What one connection's subscriptions may send while its socket is full. Events are sent in a later
 * task than updates, so they would otherwise never find room on a slow link.
 *
 * <p>A round begins whenever the socket takes bytes again. All subscriptions share its bytes, so
 * their number does not lengthen the queue before replies and pings. The first to join a round also
 * gets a reservation for one frame, because others may be faster while it reads its topic's log.
 */
final class EventAllowance {
  static final int ROUND_LENGTH = FrameWriter.PART_LENGTH;

  private int remainingLength;
  private boolean isReservationAvailable;
  private long frameCount;

  void beginRound() {
    remainingLength = Math.min(remainingLength, 0) + ROUND_LENGTH;
    isReservationAvailable = true;
  }

  Share createShare() {
    return new Share();
  }

  /** One subscription's access to the allowance. */
  final class Share {
    private boolean hasReservation;
    private long lastSendIndex;

    /** The blocked subscriptions must join in the order of {@link #getLastSendIndex}. */
    void joinRound() {
      hasReservation |= isReservationAvailable;
      isReservationAvailable = false;
    }

    /** Runs periodically, so that idle subscriptions accumulate no reservations. */
    void expireReservation() {
      hasReservation = false;
    }

    boolean canSend() {
      return hasReservation || remainingLength > 0;
    }

    /** {@code excessLength} is the frame's length if the socket was full, and else 0. */
    void countFrame(int excessLength) {
      // The debt is bounded, because reservations alone can exceed ROUND_LENGTH in every round.
      remainingLength = Math.max(remainingLength - excessLength, -ROUND_LENGTH);
      hasReservation = false;
      lastSendIndex = ++frameCount;
    }

    long getLastSendIndex() {
      return lastSendIndex;
    }
  }
}
