package io.kinetra.core.data.hosting;

import io.kinetra.api.Cancellable;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Refusal;
import io.kinetra.core.actor.Call;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.data.migration.PendingStart;
import io.kinetra.core.data.routing.Router;

/**
 * One call of {@code create} with local placement. A claim is never withdrawn, so after a timeout
 * the outcome is unknown and the actor may still start.
 */
final class LocalCreation extends DataComponent implements PendingStart {
  private static final long RETRY_NANOS = 5_000_000;

  private final HostedKinds host;
  private final Router router;
  private final ActorKey key;
  private final Call<?> call;
  private final Cancellable timeout;
  private boolean hasClaimed;

  LocalCreation(DataContext context, HostedKinds host, Router router, Call<?> call) {
    super(context);
    this.host = host;
    this.router = router;
    this.call = call;
    key = call.getTarget().key();
    timeout = time.scheduleAfter(call.timeoutNanos - call.timeoutNanos / 64, this::expire);
  }

  @Override
  public void onStarted(MovableActor actor) {
    long token = actor.getFencingToken();
    Owner owner =
        cluster.createOwner(cluster.getSelfSlot(), cluster.getState().refutation(), token);
    complete(new Outcome.Ok<>(owner, owner.host(), token));
  }

  @Override
  public void onRefused(Refusal refusal) {
    hasClaimed = false;
    if (refusal == Refusal.ALREADY_EXISTS && call.outcome == null) {
      // The primary's entry outlasts the activation, so only the host knows whether it exists.
      Call<?> lookup = new Call<>(Call.Type.LOOKUP, call.getTarget().pinTo(0), call.timeoutNanos);
      lookup.listener = this::handleLookup;
      router.sendRequest(lookup);
    } else {
      complete(new Outcome.Refused<>(refusal));
    }
  }

  private void handleLookup(Call<?> lookup) {
    if (!(lookup.outcome instanceof Outcome.Refused<?> refused)) {
      complete(
          new Outcome.Refused<>(
              lookup.outcome instanceof Outcome.Ok ? Refusal.ALREADY_EXISTS : Refusal.UNAVAILABLE));
    } else if (refused.reason() == Refusal.NOT_FOUND) {
      time.scheduleAfter(RETRY_NANOS, this::tryClaim);
    } else {
      complete(refused);
    }
  }

  void tryClaim() {
    if (call.outcome != null) {
      return;
    }
    HostedActor existing = host.find(key);
    Refusal refusal = host.checkAdmission(key);
    Outcome<?> storeRefusal = existing == null && refusal == null ? host.admitStoreWork(key) : null;
    if (storeRefusal != null) {
      complete(storeRefusal);
    } else if (existing == null && refusal == null) {
      hasClaimed = true;
      host.claim(key, null, this);
    } else if (existing != null && existing.isRunning()) {
      onRefused(Refusal.ALREADY_EXISTS);
    } else if (refusal != null) {
      onRefused(refusal);
    } else {
      time.scheduleAfter(RETRY_NANOS, this::tryClaim);
    }
  }

  private void expire() {
    complete(
        hasClaimed
            ? new Outcome.Unknown<>("the shard's primary did not answer within the timeout")
            : new Outcome.Refused<>(Refusal.UNAVAILABLE));
  }

  private void complete(Outcome<?> outcome) {
    timeout.cancel();
    call.finish(outcome);
  }
}
