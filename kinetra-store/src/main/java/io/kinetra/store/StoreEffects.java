package io.kinetra.store;

import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.BatchEffectHandler;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.core.actor.Call;
import io.kinetra.core.actor.FencedStores;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Write;
import java.util.Collections;
import java.util.List;

/** Connects a {@link CheckpointStore} to a node. */
final class StoreEffects {
  /**
   * The save of an activation that has not seen the stored state. It keeps that state's unknown
   * components, writes nothing if it cannot, and returns that state. It is one effect, because an
   * activation that is stopping gets no callback in which to start a second.
   */
  static final Effect<Write, Loaded> LOAD_AND_SAVE =
      new Effect<>(
          "kinetra.checkpoint.load_and_save",
          CheckpointStore.SAVE.inputCodec(),
          CheckpointStore.LOAD.outputCodec(),
          CheckpointStore.SAVE.maxConcurrency(),
          CheckpointStore.SAVE.timeout());

  /** {@code isMerged} says whether the state already has its unknown components. */
  record MovedWrite(long[] sourceTokens, Write write, boolean isMerged) {}

  /**
   * The first save of a state that has moved. It writes nothing unless the source still holds the
   * claim: another activation may have had later states confirmed since.
   */
  static final Effect<MovedWrite, Loaded> TRANSFER_AND_SAVE =
      new Effect<>(
          Call.TRANSFER_EFFECT_NAME,
          Codecs.forType(MovedWrite.class),
          LOAD_AND_SAVE.outputCodec(),
          LOAD_AND_SAVE.maxConcurrency(),
          LOAD_AND_SAVE.timeout());

  /** Asks whether a writer holds its claim, or takes it from a source. It carries no state. */
  static final Effect<MovedWrite, Boolean> CHECK_CLAIM =
      new Effect<>(
          "kinetra.checkpoint.check_claim",
          TRANSFER_AND_SAVE.inputCodec(),
          Codecs.BOOLEAN,
          LOAD_AND_SAVE.maxConcurrency(),
          LOAD_AND_SAVE.timeout());

  /** Nothing waits for it, so it takes only one of the store's connections. */
  static final Effect<CheckpointStore.Writer, Boolean> RELEASE =
      new Effect<>(
          Call.RELEASE_EFFECT_NAME,
          CheckpointStore.LOAD.inputCodec(),
          Codecs.BOOLEAN,
          1,
          LOAD_AND_SAVE.timeout());

  /** Adds to the node's {@link RetainedSaves}, without a call to the store. */
  static final Effect<MovedWrite, Boolean> RETAIN =
      new Effect<>(
          Call.RETAIN_EFFECT_NAME,
          TRANSFER_AND_SAVE.inputCodec(),
          Codecs.BOOLEAN,
          1,
          LOAD_AND_SAVE.timeout());

  /** The same for an activation that continues. */
  static final Effect<MovedWrite, Boolean> RETAIN_RUNNING =
      new Effect<>(
          Call.RETAIN_EFFECT_NAME + "_running",
          RETAIN.inputCodec(),
          Codecs.BOOLEAN,
          1,
          RETAIN.timeout());

  record TakenWakeUps(List<String> names, long leaseEndMillis) {}

  static final Effect<CheckpointStore.Poll, TakenWakeUps> TAKE_WAKE_UPS =
      new Effect<>(
          "kinetra.checkpoint.take_wake_ups",
          Codecs.forType(CheckpointStore.Poll.class),
          Codecs.forType(TakenWakeUps.class));

  private StoreEffects() {}

  /** {@code caller} is {@code target}, or a proxy of it. */
  static void addEffects(
      CheckpointStore target, CheckpointStore caller, ApplicationBuilder builder) {
    StoreValidation.requireOwnTransfer(target);
    boolean hasWakeUps = StoreValidation.overridesMethod(target, "takeWakeUps");
    CheckpointStore store = SimulatedStoreScope.selectStore(target, caller);
    EpochGuard guard = new EpochGuard(store);
    PollHandler pollHandler = new PollHandler(store, guard);
    builder
        .addBatchEffect(CheckpointStore.LOAD, guardBatches(guard, store::loadAll))
        .addBatchEffect(CheckpointStore.SAVE, guardBatches(guard, store::saveAll))
        .addBatchEffect(
            CHECK_CLAIM, guardBatches(guard, claims -> FirstSaves.checkClaims(store, claims)))
        .addBatchEffect(
            LOAD_AND_SAVE,
            guardBatches(
                guard,
                writes ->
                    FirstSaves.saveAll(
                        store,
                        writes.stream()
                            .map(write -> new MovedWrite(new long[0], write, false))
                            .toList())))
        .addBatchEffect(
            TRANSFER_AND_SAVE, guardBatches(guard, writes -> FirstSaves.saveAll(store, writes)))
        .addBatchEffect(
            ReplicaEffects.LOAD_ROW, guardBatches(guard, ReplicaRows.createLoader(store)))
        .addBatchEffect(
            ReplicaEffects.WRITE_ROW,
            guardBatches(guard, ReplicaRows.createWriter(store, hasWakeUps)))
        .addBatchEffect(
            RELEASE,
            guardBatches(
                guard,
                writers -> {
                  store.releaseAll(writers);
                  return Collections.nCopies(writers.size(), true);
                }))
        .addBatchEffect(
            RETAIN,
            saves -> {
              guard.retainSaves(saves);
              return Collections.nCopies(saves.size(), true);
            })
        .addBatchEffect(
            RETAIN_RUNNING,
            saves -> {
              guard.retainRunningSaves(saves);
              return Collections.nCopies(saves.size(), true);
            })
        .addEffect(
            TAKE_WAKE_UPS,
            poll ->
                hasWakeUps
                    ? guard.runOperation(() -> pollHandler.takeWakeUps(poll))
                    : new TakenWakeUps(List.of(), 0))
        .setFencedStore(
            new FencedStores.CheckpointHandler(
                store,
                guard.link,
                SavedCheckpoint::openSession,
                hasWakeUps,
                StoreValidation.overridesMethod(target, "getStoreId"),
                target instanceof JdbcCheckpointStore));
  }

  private static <I, O> BatchEffectHandler<I, O> guardBatches(
      EpochGuard guard, BatchEffectHandler<I, O> handler) {
    return inputs -> guard.runOperation(() -> handler.handle(inputs));
  }
}
