package io.kinetra.core.actor;

import io.kinetra.api.Effect;
import io.kinetra.api.Codecs;
import java.time.Duration;
import io.kinetra.api.ActorContext;
import java.util.function.Consumer;
import io.kinetra.api.FencedStore;
import java.util.ArrayList;
import java.util.List;

/** All fenced stores of a node as one. Tokens must exceed the highest of each. */
public final class FencedStores implements FencedStore {
  /** Marks the store that handles the checkpoints' effects. A later one replaces it. */
  public record CheckpointHandler(FencedStore store, Consumer<ActorContext<?, ?>> sessionOpener) implements FencedStore {
    @Override
    public long getHighestToken() throws Exception {
      return store.getHighestToken();
    }

    @Override
    public long getStoreId() throws Exception {
      return store.getStoreId();
    }
  }

  /** Fails if this node could not save a checkpoint now. */
  public static final Effect<Boolean, Boolean> PROBE_CHECKPOINTS =
      new Effect<>(Call.STORE_EFFECT_PREFIX + "probe", Codecs.BOOLEAN, Codecs.BOOLEAN)
          .withMaxConcurrency(1)
          .withTimeout(Duration.ofSeconds(2));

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
