package io.kinetra.store;

import io.kinetra.api.ActorContext;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.Restored;
import io.kinetra.core.actor.ReplicaEffects.StoreWait;
import io.kinetra.core.actor.ReplicaEffects.Verdict;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.store.CheckpointStore.WakeUp;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a replicated activation. Its node keeps the copies and the row, and completes the
 * row after the activation has ended.
 */
final class ReplicaSession {
  private ReplicaSession() {}

  /** Makes one attempt to restore. If the activation is fenced, it stops and no callback runs. */
  static void restore(
      ActorContext<?, ?> context,
      DurableKind.Definition<?, ?, ?> definition,
      BiConsumer<Restored, StateRewriter> onRestored,
      Consumer<String> onFailure) {
    CheckpointSession session = CheckpointSession.of(context);
    context.runEffect(
        ReplicaEffects.RESTORE,
        new ReplicaEffects.Restore(
            session.getClaimId(),
            session.isNameUnused() ? ReplicaEffects.Restore.UNUSED_NAME : session.getWriteCount()),
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<Restored> ok)) {
            onFailure.accept(CheckpointSession.describeFailure(outcome));
          } else if (ok.value().verdict() == Verdict.FENCED) {
            context.raiseFencingTokenFloor(Math.max(0, ok.value().claimToken()));
            stopAsFenced(context);
          } else {
            session.setNameUnused(ok.value().claimToken() == Restored.UNUSED_NAME);
            onRestored.accept(
                ok.value(),
                session.inspectState(
                    ReplicaRows.toNullable(ok.value().state()),
                    StoredState.getSchema(definition.stateCodec())));
          }
        });
  }

  /** Passes {@code version} to the node; several calls may be in flight. */
  static void write(
      ActorContext<?, ?> context,
      EncodedVersion version,
      StoreWait storeWait,
      boolean isUrgent,
      CheckpointSession.WriteCallback callback) {
    CheckpointSession session = CheckpointSession.of(context);
    session.setNameUnused(false);
    StoredState state = version.state();
    if (state == null || state.streams().isDeleted()) {
      session.discardUnknownComponents();
    }
    StoredState merged = state == null ? null : session.addUnknownComponents(state);
    context.runEffect(
        ReplicaEffects.REPLICATE,
        new ReplicaEffects.Change(
            version.version(),
            storeWait,
            isUrgent,
            encodeWakeUp(version.wakeUp()),
            merged == null ? ReplicaRows.NO_BYTES : merged.value(),
            merged == null ? ReplicaRows.NO_BYTES : merged.encodeTrailer()),
        outcome -> {
          if (!(outcome instanceof Outcome.Ok<Boolean> ok)) {
            callback.complete(CheckpointSession.describeFailure(outcome));
          } else if (ok.value()) {
            callback.complete(null);
          } else {
            stopAsFenced(context);
          }
        });
  }

  private static byte[] encodeWakeUp(@Nullable WakeUp wakeUp) {
    return wakeUp == null
        ? ReplicaRows.NO_BYTES
        : Codecs.toBytes(ReplicaRows.WAKE_UP_CODEC, wakeUp);
  }

  private static void stopAsFenced(ActorContext<?, ?> context) {
    context.getLocal(StoreClaim.class, StoreClaim::new).stopAsFenced(context);
  }
}
