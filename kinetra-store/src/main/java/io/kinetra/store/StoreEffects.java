package io.kinetra.store;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.BatchEffectHandler;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.PartialBatchException;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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

  record Names(List<String> names) {}

  static final Effect<CheckpointStore.Poll, Names> TAKE_WAKE_UPS =
      new Effect<>(
          "kinetra.checkpoint.take_wake_ups",
          Codecs.forType(CheckpointStore.Poll.class),
          Codecs.forType(Names.class));

  private static final Effect<Boolean, Long> GET_HIGHEST_TOKEN =
      new Effect<>("kinetra.checkpoint.get_highest_token", Codecs.BOOLEAN, Codecs.LONG);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private StoreEffects() {}

  static void addEffects(CheckpointStore store, ApplicationBuilder builder) {
    builder
        .addBatchEffect(CheckpointStore.LOAD, store::loadAll)
        .addBatchEffect(CheckpointStore.SAVE, store::saveAll)
        .addBatchEffect(LOAD_AND_SAVE, writes -> loadAndSaveAll(store, writes))
        .addEffect(GET_HIGHEST_TOKEN, unused -> store.getHighestToken())
        .addEffect(TAKE_WAKE_UPS, poll -> new Names(store.takeWakeUps(poll)))
        .addStartTask(system -> reportHighestToken(system, MIN_RETRY_NANOS));
  }

  /** Lets a cluster that is younger than its store issue tokens above every stored claim. */
  private static void reportHighestToken(ActorSystem system, long retryNanos) {
    system.runEffect(
        GET_HIGHEST_TOKEN,
        true,
        outcome -> {
          if (outcome instanceof Outcome.Ok<Long> ok) {
            system.raiseFencingTokenFloor(ok.value());
          } else {
            system.schedule(
                retryNanos,
                () -> reportHighestToken(system, Math.min(2 * retryNanos, MAX_RETRY_NANOS)));
          }
        });
  }

  private static List<Loaded> loadAndSaveAll(CheckpointStore store, List<Write> writes)
      throws Exception {
    BatchSteps steps = new BatchSteps();
    List<@Nullable Loaded> results =
        steps.run(store::loadAll, writes.stream().map(Write::writer).toList());
    List<Write> mergedWrites = new ArrayList<>();
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < writes.size(); index++) {
      Loaded loaded = results.get(index);
      try {
        if (loaded != null && loaded.isOwner()) {
          mergedWrites.add(mergeWrite(writes.get(index), loaded));
          indexes.add(index);
        }
      } catch (IncompatibleSchemaException e) {
        // The activation finds the same conflict in the state that it gets back.
      }
    }
    List<@Nullable Boolean> saveResults = steps.run(store::saveAll, mergedWrites);
    for (int index = 0; index < indexes.size(); index++) {
      Boolean isSaved = saveResults.get(index);
      if (isSaved == null || !isSaved) {
        results.set(indexes.get(index), isSaved == null ? null : new Loaded(false, null));
      }
    }
    return steps.finish(results);
  }

  private static Write mergeWrite(Write write, Loaded loaded) {
    StoredState state = StoredState.fromBytes(Objects.requireNonNull(write.state()));
    StateRewriter rewriter = StateRewriter.createForFirstSave(loaded.state(), state.schema());
    return new Write(
        write.writer(), write.sequence(), rewriter.rewrite(state).toBytes(), write.wakeUp());
  }

  /** Lets the rows that one step of a batch has completed go on to the next. */
  private static final class BatchSteps {
    private @Nullable PartialBatchException failure;

    @SuppressWarnings("unchecked") // A partial batch has results of the step's output type.
    <I, O> List<@Nullable O> run(BatchEffectHandler<I, O> step, List<I> inputs) throws Exception {
      try {
        return new ArrayList<>(step.handle(inputs));
      } catch (PartialBatchException partial) {
        failure = partial;
        return new ArrayList<>((List<O>) partial.getResults());
      }
    }

    <O> List<O> finish(List<@Nullable O> results) {
      if (failure != null) {
        throw new PartialBatchException(
            results, (Exception) Objects.requireNonNull(failure.getCause()));
      }
      return results;
    }
  }
}
