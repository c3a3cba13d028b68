package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.core.wire.DataMessageType;

/**
 * A message that expects an answer, from its submission until its one outcome. Its methods run
 * while the router changes its state, so they must not call the router.
 */
public abstract class Request {
  /** The value of {@link #slot} while the message is held here, so certainly not handled. */
  static final int NOT_IN_FLIGHT = -1;

  /** The value of {@link #slot} after the member that received the message has passed it on. */
  static final int UNKNOWN_SLOT = -2;

  final DataMessageType type;
  final ActorRef<?, ?> target;
  final long timeoutNanos;
  long id;
  long deadlineNanos;

  int slot = NOT_IN_FLIGHT;

  protected Request(DataMessageType type, ActorRef<?, ?> target, long timeoutNanos) {
    this.type = type;
    this.target = target;
    this.timeoutNanos = timeoutNanos;
  }

  protected long getStartNanos() {
    return deadlineNanos - timeoutNanos;
  }

  /** Receives the reply of the activation with {@code token} on the member in {@code hostSlot}. */
  protected abstract void onReply(int hostSlot, int hostRefutation, long token, byte[] payload);

  /** Receives a refusal or an unknown outcome. */
  protected abstract void onRejection(Outcome<?> outcome);

  /** Loads what the answer will need into the cache, and returns a checksum. */
  protected int prefetchCallback() {
    return 0;
  }
}
