package io.kinetra.core.data.hosting;

import io.kinetra.core.actor.Input;
import io.kinetra.core.codec.StreamStamp;
import io.kinetra.core.data.migration.BufferedMessage;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import org.jspecify.annotations.Nullable;

/** A message in a mailbox, with the way back to its caller. */
final class Delivery extends Input.Message {
  final Envelope envelope;
  final int callerSlot;

  private final int callerGeneration;

  private final int hostGeneration;
  boolean isAnswered;

  /** Whether this request was admitted to wait for a backlog of one-way messages. */
  boolean isBehindBacklog;

  @Nullable OwedReply owedReply;

  Delivery(ClusterState state, int callerSlot, Envelope envelope, boolean hasCaller) {

    super(envelope.payload(), envelope.type() == DataMessageType.ASK);
    this.envelope = envelope;
    this.callerSlot = callerSlot;

    callerGeneration = state.view().getGeneration(callerSlot);
    hostGeneration = hasCaller ? state.generation() : -1;
  }

  void markAnswered() {
    isAnswered = true;
    if (owedReply != null) {
      owedReply.cancel();
    }
  }

  /** Returns a request that has only the way back to the caller. */
  Delivery copyWithoutPayload(ClusterState state) {
    Envelope header =
        new Envelope(
            envelope.type(), envelope.id(), 0, envelope.id(), 0, 0, 0, envelope.key(), new byte[0]);
    return new Delivery(state, callerSlot, header, hasCaller(state));
  }

  BufferedMessage toBuffered(ClusterState state, long receivedNanos) {
    int generation = hasCaller(state) ? callerGeneration : 0;
    return new BufferedMessage(callerSlot, generation, envelope, receivedNanos);
  }

  @Override
  public @Nullable StreamStamp getStamp() {
    return envelope.stamp();
  }

  @Override
  public long getTimeoutNanos() {
    return envelope.timeoutMillis() * 1_000_000L;
  }

  /** Returns whether the caller and this node are still the members between which it was sent. */
  boolean hasCaller(ClusterState state) {
    return state.generation() == hostGeneration
        && state.view().getGeneration(callerSlot) == callerGeneration;
  }
}
