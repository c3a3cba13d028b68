package io.kinetra.store;

import io.kinetra.api.BatchEffectHandler;
import io.kinetra.api.PartialBatchException;
import io.kinetra.core.codec.IncompatibleSchemaException;
import io.kinetra.store.CheckpointStore.Loaded;
import io.kinetra.store.CheckpointStore.Transfer;
import io.kinetra.store.CheckpointStore.Write;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.StoreEffects.MovedWrite;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A batch of saves by activations that hold no claim yet. Each takes up to three steps: the
 * transfer of its source's claim, a load for the stored state's unknown components, and the write.
 */
final class FirstSaves {
  private static final class Save {
    final MovedWrite request;
    Write write;
    int sourceIndex;
    boolean isFinished;

    /** Whether the writer has taken its source's claim, or has no source. */
    boolean hasClaim;

    /** Null if the store has failed this row alone. */
    @Nullable Loaded result = new Loaded(true, null, 0);

    Save(MovedWrite request) {
      this.request = request;
      write = request.write();
      hasClaim = request.sourceTokens().length == 0;
    }

    boolean needsTransfer() {
      return !hasClaim && !isFinished && sourceIndex < request.sourceTokens().length;
    }

    void handleTransfer(boolean isOwner) {
      hasClaim = isOwner;
      sourceIndex++;
    }

    Transfer createTransfer(int index) {
      return new Transfer(request.sourceTokens()[index], write.writer());
    }

    Writer createFirstSource() {
      Writer writer = write.writer();
      return new Writer(writer.kind(), writer.name(), request.sourceTokens()[0], writer.claimId());
    }

    void handleClaim(boolean isOwner) {
      isFinished = !isOwner;
      result = isOwner ? result : new Loaded(false, null, 0);
    }

    void handleLoaded(Loaded loaded) {
      isFinished = !loaded.isOwner();
      result = loaded;
      StoredState state = StoredState.fromBytes(Objects.requireNonNull(write.state()));
      if (write.wakeUp() == null) {
        // Only Checkpoints has none: a durable actor's first save always replaces the wake-up.
        state = state.withStreams(state.streams().toPartial());
      }
      try {
        StateRewriter rewriter =
            StateRewriter.createForFirstSave(
                loaded.state(), state.schema(), state.keeperHash(), state.getDecision());
        write =
            new Write(
                write.writer(),
                write.sequence(),
                rewriter.rewrite(state.withKeeperHash(0)).toBytes(),
                write.wakeUp());
      } catch (IncompatibleSchemaException e) {
        isFinished = true; // The activation finds the same conflict in the state that it gets back.
      }
    }
  }

  private final List<Save> saves;
  private @Nullable PartialBatchException failure;

  private FirstSaves(List<MovedWrite> writes) {
    saves = writes.stream().map(Save::new).toList();
  }

  static List<Loaded> saveAll(CheckpointStore store, List<MovedWrite> writes) throws Exception {
    FirstSaves batch = new FirstSaves(writes);
    batch.transferClaims(store);
    batch.runStep(
        save -> !save.request.isMerged(),
        save -> save.write.writer(),
        store::loadAll,
        Save::handleLoaded);
    batch.runStep(save -> true, save -> save.write, store::saveAll, Save::handleClaim);
    return batch.listResults(loaded -> loaded);
  }

  /** Takes only the first step, and returns whether each writer then holds its claim. */
  static List<Boolean> checkClaims(CheckpointStore store, List<MovedWrite> writes)
      throws Exception {
    FirstSaves batch = new FirstSaves(writes);
    batch.transferClaims(store);
    return batch.listResults(Loaded::isOwner);
  }

  private void transferClaims(CheckpointStore store) throws Exception {
    // A claim passes only to later sources, so trying the oldest first misses none that is under
    // way.
    while (saves.stream().anyMatch(Save::needsTransfer)) {
      runStep(
          Save::needsTransfer,
          save -> save.createTransfer(save.sourceIndex),
          store::transferAll,
          Save::handleTransfer);
    }
    // A rollback of the database may have taken back the first source's claim. Only then is the
    // stored token lower, so only then can that claim be made again.
    runStep(
        save -> !save.hasClaim && save.request.sourceTokens()[0] > 0,
        Save::createFirstSource,
        store::loadAll,
        (save, loaded) -> save.handleClaim(loaded.isOwner()));
    runStep(
        save -> !save.hasClaim,
        save -> save.createTransfer(0),
        store::transferAll,
        Save::handleClaim);
  }

  private <T> List<T> listResults(Function<Loaded, T> mapper) throws PartialBatchException {
    List<@Nullable T> results =
        saves.stream().map(save -> save.result == null ? null : mapper.apply(save.result)).toList();
    if (failure != null) {
      throw new PartialBatchException(
          results, (Exception) Objects.requireNonNull(failure.getCause()));
    }
    return results;
  }

  @SuppressWarnings("unchecked") // A partial batch has results of the operation's output type.
  private <I, O> void runStep(
      Predicate<Save> filter,
      Function<Save, I> toInput,
      BatchEffectHandler<I, O> operation,
      BiConsumer<Save, O> resultHandler)
      throws Exception {
    List<Save> selected = saves.stream().filter(save -> !save.isFinished).filter(filter).toList();
    List<O> outputs;
    try {
      outputs = operation.handle(selected.stream().map(toInput).toList());
    } catch (PartialBatchException partial) {
      failure = partial;
      outputs = (List<O>) partial.getResults();
    }
    for (int index = 0; index < selected.size(); index++) {
      Save save = selected.get(index);
      if (outputs.get(index) == null) {
        save.isFinished = true;
        save.result = null;
      } else {
        resultHandler.accept(save, outputs.get(index));
      }
    }
  }
}
