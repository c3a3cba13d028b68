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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of code outside actors from the buffer in which they were encoded, if their
 * route is settled. Those for another node go straight into its link's queue. Those for this node
 * are collected, so that their actors are loaded into the cache together.
 */
public final class NodeRequestSender extends DataComponent {

  private static final byte[] NO_PAYLOAD = {};

  private final Router router;
  private final RouteTable routes;
  private final PendingRequests requests;
  private @Nullable Consumer<Envelope> localReceiver;

  NodeRequestSender(
      DataContext context, Router router, RouteTable routes, PendingRequests requests) {
    super(context);
    this.router = router;
    this.routes = routes;
    this.requests = requests;
  }

  /** Sets what collects the requests for this node; it must not handle one during the call. */
  public void setLocalReceiver(Consumer<Envelope> receiver) {
    localReceiver = receiver;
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
    } else if (localReceiver != null
        && sender.canDeliverDirectly(slot)
        && links.admitsAllLocalRequests()) {
      localReceiver.accept(createEnvelope(request, payload.toByteArray()));
    } else {
      return false;
    }
    long id = routes.allocateId();
    routes.noteSent(slot, key, id);
    request.slot = slot;
    request.deadlineNanos = time.getNowNanos() + request.timeoutNanos;
    requests.add(request, id);
    return true;
  }

  /** Ends a request that this node has taken without a link, and then refused. */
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
