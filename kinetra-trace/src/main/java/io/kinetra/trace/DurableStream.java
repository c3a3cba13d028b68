package io.kinetra.trace;

import io.kinetra.core.codec.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;

/**
 * A stream whose events survive a SIGKILL of the process as soon as they are recorded. Each record
 * is copied to a memory-mapped tail file; a background thread moves full segments to the stream's
 * block file. A reader takes from the tail whatever the blocks lack, so nothing needs salvaging.
 *
 * <p>Segment layout: the block's ordinal and base time (int64 each), the committed length (int32),
 * then the records. Each segment becomes exactly one block.
 */
public final class DurableStream implements AutoCloseable {
  static final int SEGMENT_COUNT = 32;
  static final int SEGMENT_LENGTH = 2 * BlockFileWriter.TARGET_BLOCK_LENGTH;
  static final int BASE_TIME_OFFSET = Long.BYTES;
  static final int LENGTH_OFFSET = 2 * Long.BYTES;
  static final int SEGMENT_HEADER_LENGTH = LENGTH_OFFSET + Integer.BYTES;

  private record Segment(int offset, WireWriter buffer) {}

  private final Path tailPath;
  private final BlockFileWriter blocks;
  private final ByteBuffer tail;
  private final TraceWriter writer = new TraceWriter(new Spool());
  private final ExecutorService compressor =
      Executors.newSingleThreadExecutor(DurableStream::createThread);

  /** A stack, so that a light load touches only two segments of the sparse file. */
  private final BlockingDeque<Segment> freeSegments = new LinkedBlockingDeque<>();

  private volatile @Nullable IOException failure;
  private int segmentOffset;
  private long blockCount;

  /** Creates the stream; {@code streamName} must be unique in the directory. */
  public DurableStream(RunDirectory directory, String streamName) throws IOException {
    tailPath = directory.getTailPath(streamName);
    blocks = new BlockFileWriter(directory, streamName);
    try (FileChannel file =
        FileChannel.open(
            tailPath,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      tail = file.map(FileChannel.MapMode.READ_WRITE, 0, (long) SEGMENT_COUNT * SEGMENT_LENGTH);
    }
    tail.order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 1; i < SEGMENT_COUNT; i++) {
      freeSegments.add(new Segment(i * SEGMENT_LENGTH, new WireWriter()));
    }
  }

  public TraceWriter getWriter() {
    return writer;
  }

  /** Compresses the rest and removes the tail. No thread may use the writer any more. */
  @Override
  public void close() throws IOException {
    rotateSegment();
    CompletableFuture.runAsync(() -> {}, compressor).join();
    compressor.shutdown();
    blocks.close();
    if (failure != null) {
      throw failure;
    }
    Files.delete(tailPath);
  }

  private void rotateSegment() {
    Segment next;
    try {
      next = freeSegments.takeFirst();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for a segment of " + tailPath, e);
    }
    TraceWriter.Chunk chunk = writer.takeChunk(next.buffer());
    Segment full = new Segment(segmentOffset, chunk.bytes());
    compressor.execute(() -> compress(chunk, full));
    segmentOffset = next.offset();
    tail.putInt(segmentOffset + LENGTH_OFFSET, 0);
    VarHandle.storeStoreFence();
    tail.putLong(segmentOffset, ++blockCount)
        .putLong(segmentOffset + BASE_TIME_OFFSET, chunk.lastNanos());
  }

  private void compress(TraceWriter.Chunk chunk, Segment segment) {
    try {
      if (failure == null) {
        blocks.append(chunk);
        blocks.flush();
      }
    } catch (IOException e) {
      failure = e;
    }
    freeSegments.addFirst(segment);
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "kinetra-trace");
    thread.setDaemon(true);
    return thread;
  }

  private final class Spool implements TraceWriter.CommitListener {
    @Override
    public void onCommit(WireWriter buffer, int offset) {
      int length = buffer.getLength();
      tail.put(
          segmentOffset + SEGMENT_HEADER_LENGTH + offset,
          buffer.getBuffer(),
          offset,
          length - offset);
      VarHandle.storeStoreFence();
      tail.putInt(segmentOffset + LENGTH_OFFSET, length);
    }

    @Override
    public void beforeRecord(int bufferLength) {
      if (bufferLength >= BlockFileWriter.TARGET_BLOCK_LENGTH) {
        if (failure != null) {
          throw new UncheckedIOException(failure);
        }
        rotateSegment();
      }
    }
  }
}
