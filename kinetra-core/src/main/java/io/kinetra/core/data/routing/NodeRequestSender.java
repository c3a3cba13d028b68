package io.kinetra.core.data.routing;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.wire.DataMessageType;
import io.kinetra.core.wire.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of code outside actors from the buffer in which they were encoded, if their
 * route is settled. Those for another node go straight into its link's queue. Those for this node
 * are collected, so that their actors are loaded into the cache together.
 */
public final class NodeRequestSender extends DataComponent {
  public static final int BATCH_SIZE = 64;

  private static final byte[] NO_PAYLOAD = {};

  /** The requests for this node. They must be delivered before it sends anything else. */
  public final @Nullable Envelope[] localBatch = new Envelope[BATCH_SIZE];

  public int localCount;

  private final Router router;
  private final RouteTable routes;
  private final PendingRequests requests;

  NodeRequestSender(
      DataContext context, Router router, RouteTable routes, PendingRequests requests) {
    super(context);
    this.router = router;
    this.routes = routes;
    this.requests = requests;
  }

  /** Returns false, and changes nothing, if {@code request} needs {@link Router#sendRequest}. */
  public boolean trySend(Call<?> request, WireWriter payload) {
    ActorKey key = request.getTarget().key();
    int slot = router.findSettledSlot(key, request.stamp);
    if (slot < 0) {
      return false;
    }
    if (slot != cluster.getSelfSlot()) {
      if (!sender.trySendInPlace(
          slot, createEnvelope(request, NO_PAYLOAD), payload.getBuffer(), payload.getLength())) {
        return false;
      }
    } else if (sender.canDeliverDirectly(slot) && links.admitsAllLocalRequests()) {
      localBatch[localCount++] = createEnvelope(request, payload.toByteArray());
    } else {
      return false;
    }
    long id = routes.allocateId();
    routes.noteSent(key, id);
    request.slot = slot;
    request.deadlineNanos = time.getNowNanos() + request.timeoutNanos;
    requests.add(request, id);
    return true;
  }

  /** Ends a request of {@link #localBatch} that this node has refused. */
  public void refuse(Envelope request, Refusal refusal) {
    Call<?> call = requests.find(request.id());
    if (call != null) {
      requests.refuse(call, refusal);
    }
  }

  private Envelope createEnvelope(Call<?> request, byte[] payload) {
    ActorRef<?, ?> target = request.getTarget();
    long id = routes.peekId();
    return new Envelope(
        DataMessageType.ASK,
        id,
        0,
        id,
        router.getTimeoutMillis(request),
        routes.getFlags(target.key()),
        target.pinnedToken(),
        target.key(),
        payload,
        request.stamp);
  }
}
