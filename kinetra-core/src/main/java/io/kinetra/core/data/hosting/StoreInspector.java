package io.kinetra.core.data.hosting;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.ApplicationCatalog.StoreSummary;
import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.StoreIds;

/** Reads the id and the highest token of this node's store, and asks for a view that has both. */
final class StoreInspector {
  private static final long RETRY_NANOS = 1_000_000_000;

  /** Shorter than a recovery's fence, so that a store that is down delays no other actor. */
  private static final long EXPECTED_FLOOR_TIMEOUT_NANOS = 2_000_000_000;

  private final DataOutput output;
  private final ClusterContext cluster;
  private int generation;
  private long ownStoreId;

  StoreInspector(DataOutput output, ClusterContext cluster) {
    this.cluster = cluster;
    this.output = output;
  }

  void handleState(ActorSystem system, ClusterState state) {
    int newGeneration = state.generation();
    if (newGeneration == generation) {
      return;
    }
    long viewStoreId = state.view().getStoreId();
    generation = newGeneration;
    if (ownStoreId == 0 || StoreIds.canReplace(viewStoreId, ownStoreId)) {
      inspect(system, newGeneration);
    }
    if (viewStoreId == StoreIds.FLOOR_EXPECTED) {
      system.schedule(
          EXPECTED_FLOOR_TIMEOUT_NANOS,
          () ->
              output.sendCommand(
                  new ControlCommand.SetStoreId(newGeneration, StoreIds.UNIDENTIFIED)));
    }
  }

  private void inspect(ActorSystem system, int startGeneration) {
    system.runEffect(
        ApplicationCatalog.INSPECT_STORE,
        true,
        outcome -> {
          if (outcome instanceof Outcome.Ok<StoreSummary> ok) {
            cluster.setLacksStore(false);
            ownStoreId = Math.max(StoreIds.UNIDENTIFIED, ok.value().storeId());
            output.sendCommand(new ControlCommand.RaiseTokenFloor(ok.value().highestToken()));
            output.sendCommand(new ControlCommand.SetStoreId(startGeneration, ownStoreId));
          } else if (startGeneration == generation) {
            cluster.setLacksStore(ownStoreId == 0);
            system.schedule(RETRY_NANOS, () -> inspect(system, startGeneration));
          }
        });
  }
}
