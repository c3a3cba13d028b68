package io.kinetra.recording.actor;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Collects the records of the activations whose names share a hash, so that executors rarely wait
 * for each other and a reader of one name skips the other stripes' blocks.
 *
 * <p>Block layout: the number of name hashes and those hashes (int32 each), which go to the
 * segment's index; then the stripe (uint8) and records. Record layout: type (uint8), the
 * activation's id in this segment (varint), the body's length (int32), the body.
 */
public final class Stripe {
  public static final int COUNT = 8;

  /** Waking the writer for each 60 KiB costs 2.5 times as much per byte. */
  private static final int BLOCK_LENGTH = 250 << 10;

  private static final int MAX_SPIN_COUNT = 200;
  private static final long PARK_NANOS = 20_000;

  private static final VarHandle LENGTH =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Receives the records of one block. */
  @FunctionalInterface
  public interface RecordVisitor {
    void visit(RecordType type, int id, WireReader body);
  }

  private final AtomicBoolean isLocked = new AtomicBoolean();
  private final int index;
  private final Consumer<byte[]> blocks;
  private final WireWriter records = new WireWriter();
  private final IntArrayList nameHashes = new IntArrayList();
  private int segmentNumber;
  private int activationCount;
  private int bodyOffset;

  /** Creates stripe {@code index}; {@code blocks} is called under its lock. */
  public Stripe(int index, Consumer<byte[]> blocks) {
    this.index = index;
    this.blocks = blocks;
  }

  /** Returns the hash by which a name, of any kind, is indexed. */
  public static int hashName(String name) {
    return HashCommon.mix(name.hashCode());
  }

  public static int findIndex(int nameHash) {
    return Math.floorMod(nameHash, COUNT);
  }

  /** Returns a block of stripe 0 without names or records. */
  public static byte[] createEmptyBlock() {
    return new byte[Integer.BYTES + 1];
  }

  /** Visits the records that follow a block's stripe. */
  public static void readRecords(WireReader block, RecordVisitor visitor) {
    WireReader body = new WireReader();
    while (block.getRemaining() > 0) {
      RecordType type = block.readChoice(RecordType.ALL);
      int id = block.readVarInt();
      int length = block.readInt();
      visitor.visit(type, id, body.wrap(block.getBuffer(), block.skip(length), length));
    }
  }

  /** Passes on the waiting records of all stripes. */
  public static void flushAll(List<Stripe> stripes) {
    for (Stripe stripe : stripes) {
      stripe.lock();
      try {
        stripe.flush();
      } finally {
        stripe.unlock();
      }
    }
  }

  /**
   * Runs {@code beginSegment} after the last block of the old segment and before the first of the
   * new.
   */
  public static void rotateAll(List<Stripe> stripes, Runnable beginSegment) {
    stripes.forEach(Stripe::lock);
    try {
      for (Stripe stripe : stripes) {
        stripe.flush();
        stripe.segmentNumber++;
        stripe.activationCount = 0;
      }
      beginSegment.run();
    } finally {
      stripes.forEach(Stripe::unlock);
    }
  }

  /** A holder only copies bytes. The JDK's locks end with a fence, which waits for those stores. */
  void lock() {
    for (int attemptCount = 0; !isLocked.compareAndSet(false, true); attemptCount++) {
      if (attemptCount < MAX_SPIN_COUNT) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(PARK_NANOS);
      }
    }
  }

  void unlock() {
    isLocked.setRelease(false);
  }

  int getSegmentNumber() {
    return segmentNumber;
  }

  /** Returns the id of an activation that is new to this segment. */
  int addActivation(int nameHash) {
    nameHashes.add(nameHash);
    return activationCount++;
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is the file format.
  WireWriter beginRecord(RecordType type, int id) {
    bodyOffset = records.writeByte(type.ordinal()).writeVarLong(id).writeInt(0).getLength();
    return records;
  }

  void endRecord() {
    int length = records.getLength();
    LENGTH.set(records.getBuffer(), bodyOffset - Integer.BYTES, length - bodyOffset);
    if (length >= BLOCK_LENGTH) {
      flush();
    }
  }

  private void flush() {
    if (records.getLength() > 0) {
      byte[] block = new byte[Integer.BYTES * (1 + nameHashes.size()) + 1 + records.getLength()];
      ByteBuffer buffer = ByteBuffer.wrap(block).putInt(nameHashes.size());
      nameHashes.forEach((IntConsumer) buffer::putInt);
      buffer.put((byte) index).put(records.getBuffer(), 0, records.getLength());
      blocks.accept(block);
      records.clear();
      nameHashes.clear();
    }
  }
}
