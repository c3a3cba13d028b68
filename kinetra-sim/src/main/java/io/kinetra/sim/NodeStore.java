package io.kinetra.sim;

import io.kinetra.scenario.FaultEffect.StoreFailure.Mode;
import io.kinetra.sim.fabric.SimulatedNode;
import io.kinetra.store.CheckpointStore;
import java.io.IOException;
import java.util.List;

/** One node's access to the shared store, which a {@code store_failure} interrupts. */
final class NodeStore implements CheckpointStore {
  private final CheckpointStore shared;
  private final SimulatedNode node;

  NodeStore(CheckpointStore shared, SimulatedNode node) {
    this.shared = shared;
    this.node = node;
  }

  @Override
  public long getStoreId() throws Exception {
    return shared.getStoreId();
  }

  @Override
  public Loaded load(Writer writer) throws Exception {
    throwIfActive(Mode.CALLS);
    return shared.load(writer);
  }

  @Override
  public boolean save(Write write) throws Exception {
    return saveAll(List.of(write)).get(0);
  }

  @Override
  public List<Boolean> saveAll(List<Write> writes) throws Exception {
    throwIfActive(Mode.CALLS);
    throwIfActive(Mode.SAVES);
    List<Boolean> results = shared.saveAll(writes);
    throwIfActive(Mode.CONFIRMATIONS);
    return results;
  }

  @Override
  public List<Boolean> transferAll(List<Transfer> transfers) throws Exception {
    throwIfActive(Mode.CALLS);
    return shared.transferAll(transfers);
  }

  @Override
  public void releaseAll(List<Writer> writers) throws Exception {
    throwIfActive(Mode.CALLS);
    shared.releaseAll(writers);
  }

  @Override
  public List<String> takeWakeUps(Poll poll) throws Exception {
    throwIfActive(Mode.CALLS);
    return shared.takeWakeUps(poll);
  }

  @Override
  public long getHighestToken() throws Exception {
    throwIfActive(Mode.CALLS);
    return shared.getHighestToken();
  }

  private void throwIfActive(Mode mode) throws IOException {
    if (node.getStoreFailure() == mode) {
      throw new IOException("store_failure with mode=" + mode + " on node=" + node.getIndex());
    }
  }
}
