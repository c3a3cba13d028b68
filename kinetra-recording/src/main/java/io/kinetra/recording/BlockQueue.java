package io.kinetra.recording;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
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

  /** Limits the rate of snapshots while the disk fails. */
  private static final long MIN_BROKEN_SEGMENT_NANOS = 1_000_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(BlockQueue.class);

  private final SegmentRing ring;
  private final Executor writerThread;
  private final AtomicLong queuedBytes = new AtomicLong();

  /** The last segments that the writer thread found full, and broken. */
  private volatile @Nullable SegmentHeader fullSegment;

  private volatile @Nullable SegmentHeader brokenSegment;

  private volatile boolean hasDeferredBlock;

  /** The last segment that overflowed the queue; only the loop's thread uses it. */
  private @Nullable SegmentHeader overflowedSegment;

  private @Nullable SegmentHeader openSegment;
  private boolean isFailing;
  private boolean isOverflowing;

  BlockQueue(SegmentRing ring, Executor writerThread) {
    this.ring = ring;
    this.writerThread = writerThread;
  }

  /** Returns whether {@code segment} is old, full or broken. */
  boolean isRotationDue(SegmentHeader segment, long nowNanos, long durationNanos) {
    long ageNanos = nowNanos - segment.startNanos();
    return ageNanos >= durationNanos
        || segment == fullSegment
        || (ageNanos >= MIN_BROKEN_SEGMENT_NANOS
            && (segment == brokenSegment || segment == overflowedSegment));
  }

  /** Queues the next block of {@code segment}. */
  void offer(SegmentHeader segment, byte[] block) {
    if (segment == overflowedSegment
        || block.length > SegmentWriter.MAX_BLOCK_LENGTH
        || queuedBytes.get() > MAX_QUEUED_BYTES) {
      if (!isOverflowing) {
        LOG.warn(
            "The recording has a gap, because over {} bytes wait for the disk", MAX_QUEUED_BYTES);
      }
      isOverflowing = true;
      overflowedSegment = segment;
    } else {
      isOverflowing = false;
      queuedBytes.addAndGet(block.length);
      submit(
          () -> {
            write(segment, block);
            queuedBytes.addAndGet(-block.length);
          });
    }
  }

  /**
   * Queues a block that the writer thread builds. It may exceed the limit, so it does not count,
   * and the caller queues no other while {@link #hasDeferredBlock} is true.
   */
  void offerDeferred(SegmentHeader segment, Supplier<byte[]> block) {
    hasDeferredBlock = true;
    submit(
        () -> {
          try {
            write(segment, block.get());
          } finally {
            hasDeferredBlock = false;
          }
        });
  }

  boolean hasDeferredBlock() {
    return hasDeferredBlock;
  }

  void close() {
    submit(this::closeSegment);
  }

  private void submit(Runnable task) {
    try {
      writerThread.execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("The recorder was closed before its loop ended", e);
    }
  }

  private void write(SegmentHeader segment, byte[] block) {
    try {
      boolean isFirstBlock = segment != openSegment;
      if (isFirstBlock) {
        openSegment = segment;
        ring.startSegment(segment);
      }
      if (ring.writeBlock(block)) {
        fullSegment = segment;
      }
      isFailing &= !isFirstBlock;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("The recording has a gap until the disk accepts writes again: {}", e.toString());
      }
      isFailing = true;
      brokenSegment = segment;
      closeSegment();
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
