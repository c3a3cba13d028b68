package io.kinetra.sim;

import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** The store of a {@code store_rollback}. Its standby lacks the epoch, so the nodes refuse it. */
final class StandbyStore implements CheckpointStore {
  /** The phases of a rollback, in their order. */
  enum Phase {
    REPLICATING,
    LAGGING,
    DOWN,
    PROMOTED,
    ACCEPTED
  }

  private static final String EPOCH_KIND = "kinetra.store_epoch";
  private static final long STORE_ID = 1L << 32;

  private final InMemoryCheckpointStore primary = new InMemoryCheckpointStore();
  private final InMemoryCheckpointStore standby = new InMemoryCheckpointStore();
  Phase phase = Phase.REPLICATING;

  /** A simulated disk keeps only an epoch without an id, but only a store with one is refused. */
  @Override
  public long getStoreId() {
    return phase == Phase.PROMOTED ? STORE_ID : 0;
  }

  @Override
  public Loaded load(Writer writer) throws IOException {
    return runOperation(writer.kind(), rows -> rows.load(writer));
  }

  @Override
  public boolean save(Write write) throws IOException {
    return runOperation(write.writer().kind(), rows -> rows.save(write));
  }

  @Override
  public List<Boolean> transferAll(List<Transfer> transfers) throws IOException {
    return runOperation("", rows -> rows.transferAll(transfers));
  }

  @Override
  public void releaseAll(List<Writer> writers) throws IOException {
    var unused =
        runOperation(
            "",
            rows -> {
              rows.releaseAll(writers);
              return true;
            });
  }

  @Override
  public List<String> takeWakeUps(Poll poll) throws IOException {
    return runOperation(poll.kind(), rows -> rows.takeWakeUps(poll));
  }

  @Override
  public long getHighestToken() throws IOException {
    return runOperation("", InMemoryCheckpointStore::getHighestToken);
  }

  private <T> T runOperation(String kind, Function<InMemoryCheckpointStore, T> operation)
      throws IOException {
    if (phase == Phase.REPLICATING && !kind.equals(EPOCH_KIND)) {
      var unused = operation.apply(standby);
    }
    return switch (phase) {
      case REPLICATING, LAGGING -> operation.apply(primary);
      case DOWN -> throw new IOException("store_rollback with phase=" + phase);
      case PROMOTED, ACCEPTED -> operation.apply(standby);
    };
  }
}
