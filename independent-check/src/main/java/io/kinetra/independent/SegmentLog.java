package io.kinetra.independent;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Records every handled stream message, as segments of consecutive sequence numbers that one
 * activation has handled. The file is mapped, so a message needs no system call and SIGKILL loses
 * none. {@code lib/streams/record.js} reads it.
 */
final class SegmentLog {
  private static final int FILE_LENGTH = 64 << 20;
  private static final int FIELD_COUNT = 12;
  private static final int LAST_SEQUENCE = 9;
  private static final int LAST_SENT_NANOS = 10;
  private static final int LAST_HANDLED_NANOS = 11;

  private final LongBuffer fields;
  private final AtomicInteger segmentCount = new AtomicInteger();

  SegmentLog() {
    try (FileChannel file =
        FileChannel.open(
            Path.of("streams-" + ProcessHandle.current().pid() + ".v1"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      fields =
          file.map(FileChannel.MapMode.READ_WRITE, 0, FILE_LENGTH)
              .order(ByteOrder.LITTLE_ENDIAN)
              .asLongBuffer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the offset of a new segment, which is valid once it has been extended. */
  int addSegment(StreamSender.Item item, int sinkIndex, long firstToken, long token, int hostPort) {
    int offset = segmentCount.getAndIncrement() * FIELD_COUNT;
    long[] values = {
      item.senderId(),
      item.senderPort(),
      sinkIndex,
      firstToken,
      token,
      hostPort,
      item.sequence(),
      item.sentNanos(),
      System.nanoTime()
    };
    fields.put(offset, values);
    return offset;
  }

  long getLastSequence(int offset) {
    return fields.get(offset + LAST_SEQUENCE);
  }

  void extendSegment(int offset, StreamSender.Item item) {
    fields.put(offset + LAST_SEQUENCE, item.sequence());
    fields.put(offset + LAST_SENT_NANOS, item.sentNanos());
    fields.put(offset + LAST_HANDLED_NANOS, System.nanoTime());
  }
}
