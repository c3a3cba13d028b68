package io.kinetra.core.data.inheritance;

import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.actor.ReplicaEffects.LossDecision;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.DataComponent;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.data.ledger.PendingDecision;
import io.kinetra.core.data.migration.MovableActor;
import io.kinetra.core.wire.RegistryMessages.Reserve;

/**
 * Applies an operator's decision to a lost name. It claims the name with the lowest reservation, so
 * it follows the activation that refuses the name, and yields to every copy.
 */
final class LossDecisionCall extends DataComponent {
  private static final long RETRY_NANOS = 100_000_000;

  /** Over twice as long as an activation refuses a lost name. */
  private static final long CLAIM_TIMEOUT_NANOS = 5_000_000_000L;

  private static final long TIMEOUT_NANOS = 15_000_000_000L;

  private final Inheritances owner;
  private final Call<?> call;
  private final LossDecision decision;
  private final Reserve reservation;
  private final int generation;
  private final long startNanos;

  LossDecisionCall(DataContext context, Inheritances owner, Call<?> call) {
    super(context);
    this.owner = owner;
    this.call = call;
    decision = Codecs.fromBytes(ReplicaEffects.DECIDE_LOSS.inputCodec(), call.takePayload());
    reservation =
        new Reserve(ActorKey.of(decision.kind(), decision.name()), 1, /* isTakeover= */ false);
    generation = cluster.getState().generation();
    startNanos = time.getNowNanos();
  }

  void start() {
    if (owner.checkAdmission(reservation.key(), /* ignoresDrain= */ false) != null) {
      finish(DecisionResult.TAKEN);
      return;
    }
    owner.reserver.add(reservation);
    time.scheduleAfter(
        TIMEOUT_NANOS,
        () ->
            call.finish(new Outcome.Unknown<>("the store or the name's primary does not answer")));
    tryClaim();
  }

  private void tryClaim() {
    if (cluster.getState().generation() != generation) {
      finish(DecisionResult.TAKEN);
    } else if (time.getNowNanos() - startNanos > CLAIM_TIMEOUT_NANOS) {
      owner.reserver.remove(reservation);
      finish(DecisionResult.TAKEN);
    } else if (owner.registrar.find(reservation.key()) != null) {
      retryClaim();
    } else {
      owner.claim(reservation, 0, new CopyClaim(this::handleGrant, winner -> retryClaim()));
    }
  }

  private void retryClaim() {
    time.scheduleAfter(RETRY_NANOS, this::tryClaim);
  }

  private void handleGrant(MovableActor actor) {
    owner.reserver.remove(reservation);
    owner.replicas.startFromDecision(
        actor, new PendingDecision(decision.isAccepted(), this::finish));
  }

  private void finish(DecisionResult result) {
    call.finish(
        owner.replicas.createResult(
            Codecs.toBytes(ReplicaEffects.DECIDE_LOSS.outputCodec(), result)));
  }
}
