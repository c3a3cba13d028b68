package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.core.data.LoopTime;

/**
 * A request whose handler has returned without a reply. If the actor ends, its caller learns that
 * at once.
 */
final class OwedReply extends InputSource {
  private final OutputDispatcher outputs;
  private final Delivery request;
  private final Cancellable timeout;

  /** {@code request} has no payload, because a reply may be owed for long. */
  OwedReply(HostedActor owner, Delivery request, LoopTime time, long timeoutNanos) {
    super(owner);
    outputs = owner.hostedKind.runtime.outputs;
    this.request = request;
    timeout = time.scheduleAfter(timeoutNanos, this::removeFromOwner);
  }

  @Override
  void handleOwnerEnd(Outcome.Unknown<?> outcome) {
    outputs.reject(request, outcome);
  }

  @Override
  void releaseResources() {
    timeout.cancel();
  }
}
