package io.kinetra.example.match;

import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.IOException;
import java.util.List;

/** A store in memory whose calls fail while {@link #isDown} is set. */
final class InterruptibleStore implements CheckpointStore {
  boolean isDown;

  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();

  private InMemoryCheckpointStore getStore() throws IOException {
    if (isDown) {
      throw new IOException("expected by the test");
    }
    return store;
  }

  @Override
  public Loaded load(Writer writer) throws IOException {
    return getStore().load(writer);
  }

  @Override
  public boolean save(Write write) throws IOException {
    return getStore().save(write);
  }

  @Override
  public List<Boolean> transferAll(List<Transfer> transfers) throws IOException {
    return getStore().transferAll(transfers);
  }

  @Override
  public List<String> takeWakeUps(Poll poll) throws IOException {
    return getStore().takeWakeUps(poll);
  }

  @Override
  public long getHighestToken() throws IOException {
    return getStore().getHighestToken();
  }
}
