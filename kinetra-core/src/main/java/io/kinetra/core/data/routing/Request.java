package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.MessageType;
import java.util.function.Consumer;

/** A message that expects an answer, from its submission until its one outcome. */
public abstract class Request<T> {
  /** The value of {@link #slot} while the message is held here, so certainly not handled. */
  static final int NOT_IN_FLIGHT = -1;

  /** The value of {@link #slot} after the member that received the message has passed it on. */
  static final int UNKNOWN_SLOT = -2;

  final MessageType type;
  final ActorRef<?, ?> target;
  final Consumer<Outcome<T>> callback;
  final long timeoutNanos;
  long id;
  long deadlineNanos;
  int slot = NOT_IN_FLIGHT;

  protected Request(
      MessageType type, ActorRef<?, ?> target, long timeoutNanos, Consumer<Outcome<T>> callback) {
    this.type = type;
    this.target = target;
    this.timeoutNanos = timeoutNanos;
    this.callback = callback;
  }

  /** Converts the reply of the activation with {@code token} on the member in {@code hostSlot}. */
  protected abstract Outcome<T> decodeReply(
      int hostSlot, int hostRefutation, long token, WireReader payload);
}
