package io.kinetra.testkit;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.StoreEpochLink;
import io.kinetra.core.actor.StoreMembership;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.fabric.SimulatedProcess;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A database with an asynchronous standby, which lacks the epoch and is therefore refused. */
final class StandbyStore {
  private static final long STORE_ID = 77;

  boolean isDown;
  boolean isStandbyLagging;

  /** The name after whose next save the standby begins to lag, or null. */
  String lastReplicatedName;

  /** The kind whose saves fail while its loads succeed, or null. */
  String unsavedKind;

  private boolean isAccepted;
  InMemoryCheckpointStore primary = new InMemoryCheckpointStore();
  private final InMemoryCheckpointStore standby = new InMemoryCheckpointStore();

  /** Returns the store of a node whose calls fail while {@code isCutOff}. */
  CheckpointStore connect(BooleanSupplier isCutOff) {
    return new CheckpointStore() {
      @Override
      public long getStoreId() {
        // A simulated disk keeps only an epoch without an id, but only a store with one is refused.
        return primary == standby && !isAccepted ? STORE_ID : 0;
      }

      @Override
      public Loaded load(Writer writer) throws IOException {
        return apply(writer.kind(), rows -> rows.load(writer));
      }

      @Override
      public boolean save(Write write) throws IOException {
        if (write.writer().kind().equals(unsavedKind)) {
          throw new IOException("the save fails");
        }
        boolean isSaved = apply(write.writer().kind(), rows -> rows.save(write));
        isStandbyLagging |= write.writer().name().equals(lastReplicatedName);
        return isSaved;
      }

      @Override
      public List<Boolean> transferAll(List<Transfer> transfers) throws IOException {
        return apply("", rows -> rows.transferAll(transfers));
      }

      @Override
      public List<String> takeWakeUps(Poll poll) throws IOException {
        return apply(poll.kind(), rows -> rows.takeWakeUps(poll));
      }

      @Override
      public long getHighestToken() throws IOException {
        return apply("", InMemoryCheckpointStore::getHighestToken);
      }

      private <T> T apply(String kind, Function<InMemoryCheckpointStore, T> operation)
          throws IOException {
        if (isDown || isCutOff.getAsBoolean()) {
          throw new IOException("the store is down");
        }
        if (!isStandbyLagging && !kind.equals("kinetra.store_epoch")) {
          var unused = operation.apply(standby);
        }
        return operation.apply(primary);
      }
    };
  }

  void promoteStandby() {
    isStandbyLagging = true;
    isDown = false;
    primary = standby;
  }

  /** Does what {@code kinetra store accept} makes the members of {@code cluster} do. */
  void acceptStore(SimulatedCluster cluster) throws Exception {
    acceptStore(cluster, /* policy= */ null);
  }

  void acceptStore(SimulatedCluster cluster, FinalStatePolicy policy) throws Exception {
    for (SimulatedProcess member : cluster.getProcesses()) {
      if (member.findStoreLink().guard.findRefusal() != null) {
        member.findStoreLink().guard.writeRetainedSaves();
      }
    }
    SimulatedProcess process = cluster.getProcesses().get(0);
    ClusterState state = process.getClusterState();
    StoreEpochLink link =
        ApplicationCatalog.of(List.of(connect(() -> false))).fencedStores.findEpochLink();
    link.setMembership(
        new StoreMembership(
            state.clusterId(), 1, 1, "operator:1", state.view().getStoreEpoch(), true, true));
    link.guard.acceptStore(policy);
    isAccepted = true;
    StoreEpoch epoch = link.guard.verifyEpoch(/* mayTakeOver= */ false);
    process.sendCommand(new ControlCommand.SetStoreId(state.generation(), 0, epoch));
  }
}
