package io.kinetra.node.memory;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * The mapped file in which one node receives datagrams: a header, then one ring for each sender.
 *
 * <p>A ring has one writer, which publishes whole records by advancing its tail, and one reader,
 * which advances its head. Nobody ever waits for anybody, so a process that is killed or frozen in
 * the middle of a write blocks nothing. A record is its length (int32), its CRC-32C (int32) and the
 * datagram, padded to eight bytes; {@link #WRAP_MARKER} in place of a length skips to the ring's
 * start.
 */
final class Inbox implements AutoCloseable {
  static final int MAX_RING_COUNT = 256;

  /** Writers that allocate their own rings queue for the file's lock, each until it gets a core. */
  static final int PREALLOCATED_RING_COUNT = 32;

  static final int RING_LENGTH = 64 << 10;
  static final int RECORD_HEADER_LENGTH = 2 * Integer.BYTES;
  static final int WRAP_MARKER = -1;

  /** "KNTRINB" and the format version. */
  private static final long MAGIC = 0x4B4E_5452_494E_4201L;

  // Fields that different sides write often are in different cache lines.
  private static final int MAGIC_OFFSET = 0;
  private static final int PROCESS_ID_OFFSET = 8;
  private static final int WAIT_NUMBER_OFFSET = 16;
  private static final int RING_COUNT_OFFSET = 24;
  private static final int PORTS_OFFSET = 64;
  private static final int TAILS_OFFSET = PORTS_OFFSET + MAX_RING_COUNT * Long.BYTES;
  private static final int HEADS_OFFSET = TAILS_OFFSET + MAX_RING_COUNT * Long.BYTES;
  private static final int HEADER_LENGTH = 8 << 10;
  private static final int FILE_LENGTH = HEADER_LENGTH + MAX_RING_COUNT * RING_LENGTH;
  private static final VarHandle LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  final ByteBuffer memory;

  private final MappedFile mapping;

  private Inbox(FileChannel channel) throws IOException {
    mapping = MappedFile.map(channel, FILE_LENGTH);
    memory = mapping.memory().order(ByteOrder.nativeOrder());
  }

  /** Makes the empty file of {@code channel} an inbox of the current process. */
  static Inbox create(FileChannel channel) throws IOException {
    allocatePages(channel, 0, getRingOffset(PREALLOCATED_RING_COUNT));
    Inbox inbox = new Inbox(channel);
    inbox.store(PROCESS_ID_OFFSET, ProcessHandle.current().pid());
    inbox.store(MAGIC_OFFSET, MAGIC);
    return inbox;
  }

  /** Maps an existing inbox; returns null if it is incomplete, closed or of another format. */
  static @Nullable Inbox tryMap(FileChannel channel) throws IOException {
    Inbox inbox = channel.size() == FILE_LENGTH ? new Inbox(channel) : null;
    if (inbox != null && !inbox.isOpen()) {
      inbox.close();
      return null;
    }
    return inbox;
  }

  /** Unmaps the file. Only the one thread that uses this object may call it, and only last. */
  @Override
  public void close() {
    mapping.unmap();
  }

  /** Writing reports a full file system as an exception; touching a mapped hole would be SIGBUS. */
  static void allocatePages(FileChannel channel, int offset, int length) throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(length);
    while (zeros.hasRemaining()) {
      channel.write(zeros, offset + (long) zeros.position());
    }
  }

  static int getRingOffset(int ring) {
    return HEADER_LENGTH + ring * RING_LENGTH;
  }

  static int getRecordLength(int datagramLength) {
    return (RECORD_HEADER_LENGTH + datagramLength + Long.BYTES - 1) & -Long.BYTES;
  }

  boolean isOpen() {
    return load(MAGIC_OFFSET) == MAGIC;
  }

  /** Tells the senders that nobody reads this file any more. */
  void markClosed() {
    store(MAGIC_OFFSET, 0);
  }

  long getProcessId() {
    return load(PROCESS_ID_OFFSET);
  }

  /** Returns a number that differs for each sleep of the reader, or 0 while it needs no wake-up. */
  long getWaitNumber() {
    return load(WAIT_NUMBER_OFFSET);
  }

  void setWaitNumber(long number) {
    store(WAIT_NUMBER_OFFSET, number);
  }

  /** Returns the ring of the sender with {@code port}, which its successors inherit, or -1. */
  int claimRing(int port) {
    for (int ring = 0; ring < MAX_RING_COUNT; ring++) {
      long owner =
          (long) LONG.compareAndExchange(memory, PORTS_OFFSET + ring * Long.BYTES, 0L, (long) port);
      if (owner == 0 || owner == port) {
        for (long count = load(RING_COUNT_OFFSET); count <= ring; count = load(RING_COUNT_OFFSET)) {
          LONG.compareAndSet(memory, RING_COUNT_OFFSET, count, ring + 1L);
        }
        return ring;
      }
    }
    return -1;
  }

  int getRingCount() {
    return (int) Math.min(load(RING_COUNT_OFFSET), MAX_RING_COUNT);
  }

  int getPort(int ring) {
    return (int) load(PORTS_OFFSET + ring * Long.BYTES) & 0xFFFF;
  }

  long getTail(int ring) {
    return load(TAILS_OFFSET + ring * Long.BYTES);
  }

  void setTail(int ring, long position) {
    store(TAILS_OFFSET + ring * Long.BYTES, position);
  }

  long getHead(int ring) {
    return load(HEADS_OFFSET + ring * Long.BYTES);
  }

  void setHead(int ring, long position) {
    LONG.setRelease(memory, HEADS_OFFSET + ring * Long.BYTES, position);
  }

  private long load(int offset) {
    return (long) LONG.getVolatile(memory, offset);
  }

  private void store(int offset, long value) {
    LONG.setVolatile(memory, offset, value);
  }
}
