import io.kinetra.core.codec.DeltaCodec;
import java.nio.ByteBuffer;
import java.util.Random;

/** Prints the codec's table of ../replica-copies.md: {@code java -cp CORE_CLASSES DeltaSpeed.java}. */
public final class DeltaSpeed {
  private static final int TICK_COUNT = 2_000;

  public static void main(String[] arguments) {
    for (int wordCount : new int[] {1, 51, 8_192}) {
      Random random = new Random(1);
      byte[][] states = new byte[TICK_COUNT + 1][4_096];
      random.nextBytes(states[0]);
      for (int tick = 1; tick <= TICK_COUNT; tick++) {
        states[tick] = states[tick - 1].clone();
        for (int count = 0; count < wordCount; count++) {
          ByteBuffer.wrap(states[tick]).putInt(4 * random.nextInt(1_024), random.nextInt());
        }
      }
      byte[][] deltas = new byte[TICK_COUNT][];
      long encodeNanos = Long.MAX_VALUE;
      long applyNanos = Long.MAX_VALUE;
      long length = 0;
      for (int pass = 0; pass < 100; pass++) {
        long startNanos = System.nanoTime();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
          deltas[tick] = DeltaCodec.encode(states[tick], states[tick + 1]);
        }
        long encodedNanos = System.nanoTime();
        length = 0;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
          byte[] delta = deltas[tick];
          length += delta == null ? 4_096 : delta.length;
          if (delta != null && DeltaCodec.apply(states[tick], delta, 4_096).length != 4_096) {
            throw new AssertionError("tick=" + tick);
          }
        }
        encodeNanos = Math.min(encodeNanos, encodedNanos - startNanos);
        applyNanos = Math.min(applyNanos, System.nanoTime() - encodedNanos);
      }
      System.out.printf(
          "words=%d bytes=%d encode_us=%.2f apply_us=%.2f%n",
          wordCount, length / TICK_COUNT, encodeNanos / 1e3 / TICK_COUNT, applyNanos / 1e3 / TICK_COUNT);
    }
  }
}
