package soak;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.CRC32;

/**
 * The part of a match's state that both versions have.
 *
 * @param hash a chain over random numbers, so that a tick that runs twice differs
 * @param birth a random number from the first tick, so that a blank restart differs
 * @param errorCount the count of inputs out of order, and CORRUPTION_FLAG
 * @param counters the last input number and the count of applied inputs, for each slot
 */
public record Board(
    int tick, int hash, int birth, int errorCount, int checksum, int[] counters, byte[] payload) {
  private static final int SLOT_COUNT = 10;
  private static final int HEADER_SIZE = 24;
  private static final int CHANGED_BYTES_PER_TICK = 16;
  private static final int CORRUPTION_FLAG = 1 << 20;

  static Board createInitial() {
    return new Board(0, 0, 0, 0, 0, new int[2 * SLOT_COUNT], new byte[0]);
  }

  Board applyInput(Game.Input input) {
    int index = 2 * input.slot();
    int[] nextCounters = counters.clone();
    int nextErrorCount = errorCount + (input.number() <= counters[index] ? 1 : 0);
    nextCounters[index] = Math.max(input.number(), counters[index]);
    nextCounters[index + 1]++;
    return new Board(tick, hash, birth, nextErrorCount, checksum, nextCounters, payload);
  }

  Board advanceTick(int payloadSize, int random) {
    byte[] nextPayload = Arrays.copyOf(payload, payloadSize);
    SplittableRandom source = new SplittableRandom(random);
    if (payloadSize != payload.length) {
      source.nextBytes(nextPayload);
    }
    for (int index = 0; index < CHANGED_BYTES_PER_TICK; index++) {
      nextPayload[source.nextInt(payloadSize)] = (byte) source.nextInt();
    }
    return new Board(
        tick + 1,
        hash * 31 + random + Arrays.hashCode(counters),
        birth == 0 ? random | 1 : birth,
        errorCount | (computeChecksum(payload) == checksum ? 0 : CORRUPTION_FLAG),
        computeChecksum(nextPayload),
        counters,
        nextPayload);
  }

  /** Encodes the layout that frame.js decodes. */
  Game.Frame toFrame(int startTick, int bonus) {
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_SIZE + Integer.BYTES * counters.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer
        .putInt(tick)
        .putInt(hash)
        .putInt(birth)
        .putInt(startTick)
        .putInt(bonus)
        .putInt(errorCount);
    buffer.asIntBuffer().put(counters);
    return new Game.Frame(buffer.array());
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
