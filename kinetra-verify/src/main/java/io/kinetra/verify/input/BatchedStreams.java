package io.kinetra.verify.input;

import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The in-memory streams of a run: one for the events without a node, then one for each partition.
 * It cuts them into batches and passes these to a consumer on the pool.
 */
public final class BatchedStreams {
  private static final long MAX_BATCH_NANOS = Limits.SECOND;
  private static final long TARGET_BATCH_LENGTH = 24 << 20;

  /** Receives batches one at a time; the chunks are valid only during the call. */
  public interface BatchConsumer {
    void accept(List<TraceWriter.Chunk> chunks, long endNanos, boolean isFinal);
  }

  private final TaskPool pool;
  private final BatchConsumer consumer;
  private final List<TraceWriter> writers = new ArrayList<>();
  private final Queue<List<TraceWriter.Chunk>> spareBatches = new ConcurrentLinkedQueue<>();
  private long batchStartNanos;

  public BatchedStreams(int partitionCount, TaskPool pool, BatchConsumer consumer) {
    this.pool = pool;
    this.consumer = consumer;
    for (int i = 0; i <= partitionCount; i++) {
      writers.add(new PaddedWriters.Trace());
    }
  }

  public TraceWriter getGlobalWriter() {
    return writers.get(0);
  }

  public TraceWriter getPartitionWriter(int partition) {
    return writers.get(partition + 1);
  }

  /** Submits a batch if enough has accumulated; all events before {@code timeNanos} are written. */
  public void submitIfDue(long timeNanos) {
    if (isFull() || timeNanos - batchStartNanos >= MAX_BATCH_NANOS) {
      submit(timeNanos, false);
    }
  }

  /** Returns whether the written events fill a batch. */
  boolean isFull() {
    long length = 0;
    for (TraceWriter writer : writers) {
      length += writer.getBufferedLength();
    }
    return length >= TARGET_BATCH_LENGTH;
  }

  public void submit(long endNanos, boolean isFinal) {
    batchStartNanos = endNanos;
    List<TraceWriter.Chunk> spare = spareBatches.poll();
    List<TraceWriter.Chunk> chunks = new ArrayList<>(writers.size());
    for (int i = 0; i < writers.size(); i++) {
      chunks.add(
          writers
              .get(i)
              .takeChunk(spare == null ? new PaddedWriters.Wire() : spare.get(i).bytes()));
    }
    pool.submit(
        () -> {
          consumer.accept(chunks, endNanos, isFinal);
          spareBatches.add(chunks);
        });
  }
}
