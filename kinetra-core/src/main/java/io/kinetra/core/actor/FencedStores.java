package io.kinetra.core.actor;

import io.kinetra.api.ActorContext;
import io.kinetra.api.FencedStore;
import io.kinetra.core.actor.ApplicationCatalog.StoreSummary;
import io.kinetra.core.model.StoreEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All fenced stores of a node as one. Tokens must exceed the highest of each. */
public final class FencedStores implements FencedStore {
  /**
   * Marks the store that handles the checkpoints' effects. A later one replaces it.
   *
   * @param isMonitored whether the store logs its failures and reports its readiness by itself
   */
  public record CheckpointHandler(
      FencedStore store,
      StoreEpochLink epochLink,
      Consumer<ActorContext<?, ?>> sessionOpener,
      boolean hasWakeUps,
      boolean hasIdSupport,
      boolean isMonitored)
      implements FencedStore {
    @Override
    public long getHighestToken() throws Exception {
      return store.getHighestToken();
    }

    @Override
    public long getStoreId() throws Exception {
      return store.getStoreId();
    }
  }

  /** The store whose id takes precedence is the first. */
  private final List<FencedStore> stores = new ArrayList<>();

  FencedStores() {}

  /** Lets an activation check the claim that it moved with, although it has not used the store. */
  public void openSession(ActorContext<?, ?> context) {
    if (hasCheckpoints()) {
      ((CheckpointHandler) stores.get(0)).sessionOpener().accept(context);
    }
  }

  public boolean hasCheckpoints() {
    return !stores.isEmpty() && stores.get(0) instanceof CheckpointHandler;
  }

  /** Returns null unless the node has a checkpoint store. */
  public @Nullable StoreEpochLink findEpochLink() {
    return hasCheckpoints() ? ((CheckpointHandler) stores.get(0)).epochLink() : null;
  }

  /** Returns whether another cluster or recovery has the checkpoint store. */
  public boolean isTakenOver() {
    StoreEpochLink link = findEpochLink();
    return link != null && link.guard.isTakenOver();
  }

  /** The epoch comes first, so that no earlier founding can claim above the token. */
  StoreSummary inspectStores(boolean mayTakeOver) throws Exception {
    long storeId = getStoreId();
    StoreEpochLink link = findEpochLink();
    StoreEpoch epoch = link == null ? StoreEpoch.NONE : link.guard.verifyEpoch(mayTakeOver);
    StoreEpochLink.Acceptance acceptance =
        link == null ? StoreEpochLink.Acceptance.NONE : link.guard.getAcceptance();
    return new StoreSummary(
        storeId, getHighestToken(), epoch, acceptance.acceptedNumber(), acceptance.decidedEpochs());
  }

  /** Returns false if the checkpoint store does not implement wake-ups. */
  public boolean hasWakeUps() {
    return !hasCheckpoints() || ((CheckpointHandler) stores.get(0)).hasWakeUps();
  }

  /** Returns the checkpoint store if it can be searched. */
  public @Nullable StateScan findStateScan() {
    return hasCheckpoints() && ((CheckpointHandler) stores.get(0)).store() instanceof StateScan scan
        ? scan
        : null;
  }

  /** Returns whether the node must report the failures of the checkpoint store. */
  public boolean needsMonitor() {
    return hasCheckpoints() && !((CheckpointHandler) stores.get(0)).isMonitored();
  }

  /** Returns false if an id of 0 is only the default, and so does not mean an empty database. */
  public boolean hasIdSupport() {
    return stores.stream()
        .anyMatch(
            store ->
                store instanceof CheckpointHandler handler
                    ? handler.hasIdSupport()
                    : overridesStoreId(store));
  }

  private static boolean overridesStoreId(FencedStore store) {
    try {
      return store.getClass().getMethod("getStoreId").getDeclaringClass() != FencedStore.class;
    } catch (NoSuchMethodException e) {
      throw new LinkageError(store.getClass().getName() + " has no method getStoreId", e);
    }
  }

  void addStore(FencedStore store) {
    if (store instanceof CheckpointHandler) {
      stores.removeIf(CheckpointHandler.class::isInstance);
    }
    stores.add(hasCheckpoints() ? 1 : 0, store);
  }

  @Override
  public long getHighestToken() throws Exception {
    long highestToken = Long.MIN_VALUE;
    for (FencedStore store : stores) {
      highestToken = Math.max(highestToken, store.getHighestToken());
    }
    return highestToken;
  }

  /**
   * A view has room for one id: the checkpoint store's, or else that of the last store with one.
   */
  @Override
  public long getStoreId() throws Exception {
    for (FencedStore store : stores) {
      long storeId = store.getStoreId();
      if (storeId != 0) {
        return storeId;
      }
    }
    return 0;
  }
}
