package io.kinetra.node.recording;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one loop's blocks to the writer thread without ever blocking. When the queue is full or a
 * write fails, the rest of that segment is discarded and the loop is asked to begin a new one.
 */
final class BlockQueue {
  /** The memory that may wait for a slow disk. */
  static final long MAX_QUEUED_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(BlockQueue.class);

  private final SegmentRing ring;
  private final Executor writerThread;
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean isSegmentFinished;
  private boolean isOverflowed;
  private boolean isFailing;

  BlockQueue(SegmentRing ring, Executor writerThread) {
    this.ring = ring;
    this.writerThread = writerThread;
  }

  /** Returns whether the current segment is full or broken. */
  boolean isSegmentFinished() {
    return isSegmentFinished || isOverflowed;
  }

  /** Queues {@code block}; a {@code header} makes it the first block of a new segment. */
  void offer(@Nullable SegmentHeader header, byte[] block) {
    if (header != null) {
      isOverflowed = false;
    }
    isOverflowed |= queuedBytes.get() > MAX_QUEUED_BYTES;
    if (!isOverflowed) {
      queuedBytes.addAndGet(block.length);
      submit(() -> write(header, block));
    }
  }

  void close() {
    submit(this::closeSegment);
  }

  private void submit(Runnable task) {
    try {
      writerThread.execute(task);
    } catch (RejectedExecutionException e) {
      isOverflowed = true; // The recorder was closed before the loop ended.
    }
  }

  private void write(@Nullable SegmentHeader header, byte[] block) {
    try {
      if (header != null) {
        isSegmentFinished = false;
        ring.startSegment(header);
      }
      if (ring.writeBlock(block)) {
        isSegmentFinished = true;
      }
      isFailing &= header == null;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("The recording has a gap until the disk accepts writes again: {}", e.toString());
      }
      isFailing = true;
      isSegmentFinished = true;
      closeSegment();
    } finally {
      queuedBytes.addAndGet(-block.length);
    }
  }

  private void closeSegment() {
    try {
      ring.closeSegment();
    } catch (IOException e) {
      LOG.debug("The recording's segment ends without its trailer", e);
    }
  }
}
