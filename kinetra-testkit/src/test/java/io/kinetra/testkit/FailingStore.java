package io.kinetra.testkit;

import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** An application's own store, which fails every call while it is down. */
final class FailingStore implements CheckpointStore {
  InMemoryCheckpointStore rows;
  boolean isDown;
  boolean isReadOnly;
  boolean isSaveFailing;

  /** The name of an actor whose saves fail, or null. */
  String failingSaveName;

  /** The name of an actor whose transfers and checks of its claim fail, or null. */
  String failingTransferName;

  long clockErrorMillis;
  long storeId;
  int transferCount;
  int saveCount;
  Consumer<Poll> pollListener = poll -> {};

  FailingStore() {
    this(new InMemoryCheckpointStore());
  }

  FailingStore(InMemoryCheckpointStore rows) {
    this.rows = rows;
  }

  @Override
  public long getStoreId() {
    return storeId;
  }

  @Override
  public long getWallMillis(long nodeMillis) {
    return nodeMillis + clockErrorMillis;
  }

  @Override
  public Loaded load(Writer writer) throws IOException {
    // The check of the epoch reads its row with a load.
    return (writer.kind().startsWith("kinetra.") ? getRows() : getWritableRows()).load(writer);
  }

  @Override
  public boolean save(Write write) throws IOException {
    saveCount++;
    if ((isSaveFailing || write.writer().name().equals(failingSaveName))
        && !write.writer().kind().startsWith("kinetra.")) {
      throw new IOException("the store refuses saves");
    }
    return getWritableRows().save(write);
  }

  @Override
  public List<Boolean> transferAll(List<Transfer> transfers) throws IOException {
    transferCount += transfers.size();
    if (transfers.stream().anyMatch(next -> next.writer().name().equals(failingTransferName))) {
      throw new IOException("the store refuses transfers");
    }
    return getWritableRows().transferAll(transfers);
  }

  @Override
  public void releaseAll(List<Writer> writers) throws IOException {
    getRows().releaseAll(writers);
  }

  @Override
  public long getHighestToken() throws IOException {
    return getRows().getHighestToken();
  }

  @Override
  public List<String> takeWakeUps(Poll poll) throws IOException {
    pollListener.accept(poll);
    return getWritableRows().takeWakeUps(poll);
  }

  private InMemoryCheckpointStore getWritableRows() throws IOException {
    if (isReadOnly) {
      throw new IOException("the store is read-only");
    }
    return getRows();
  }

  private InMemoryCheckpointStore getRows() throws IOException {
    if (isDown) {
      throw new IOException("the store is down");
    }
    return rows;
  }
}
