package io.kinetra.sim.search;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The random choices that generators share. Times are whole milliseconds, to keep files legible.
 */
final class Draws {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;

  private static final long STREAM_LABEL = 0x736561726368L;

  private final SeededRandom random;
  private final SeededRandom forceRandom;
  private final SeededRandom anchorRandom;

  Draws(long seed) {
    random = new SeededRandom(SeededRandom.deriveSeed(seed, STREAM_LABEL));
    forceRandom = new SeededRandom(SeededRandom.deriveSeed(seed, STREAM_LABEL + 1));
    anchorRandom = new SeededRandom(SeededRandom.deriveSeed(seed, STREAM_LABEL + 2));
  }

  /** Returns draws that change no choice of {@code seed} under another {@code streamName}. */
  static Draws derive(long seed, String streamName) {
    return new Draws(SeededRandom.deriveSeed(seed, streamName.hashCode()));
  }

  /**
   * Returns a time within 3 s of the start of one of {@code faults}, or any before {@code
   * endNanos}.
   */
  long drawTimeNear(List<Fault> faults, long endNanos) {
    return faults.isEmpty() || drawChance(30)
        ? drawTimeBefore(endNanos)
        : Math.max(0, drawElement(faults).atNanos() + drawMillis(-3_000, 3_000));
  }

  /** Returns true for half of the seeds, from a stream that changes no other choice of the seed. */
  boolean drawKindAnchor() {
    return anchorRandom.nextInt(2) == 0;
  }

  /**
   * Returns true for half of the drains, from a stream that changes no other choice of the seed.
   */
  boolean drawForcedDrain() {
    return forceRandom.nextInt(2) == 0;
  }

  boolean drawChance(int percent) {
    return random.nextInt(100) < percent;
  }

  /** Both bounds are inclusive. */
  int drawInteger(int min, int max) {
    return min + random.nextInt(max - min + 1);
  }

  /** Gives each order of magnitude between the inclusive, positive bounds the same probability. */
  int drawLogUniform(int min, int max) {
    return Math.min(max, (int) (min * StrictMath.pow((max + 1.0) / min, random.nextDouble())));
  }

  <T> T drawElement(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  long drawMillis(int min, int max) {
    return drawInteger(min, max) * MILLISECOND;
  }

  long drawTimeBefore(long endNanos) {
    return drawMillis(0, (int) Math.min(Integer.MAX_VALUE - 1, endNanos / MILLISECOND - 1));
  }

  /** Favours 2 to 10 s, where suspicion, eviction, lease expiry and the fence race each other. */
  long drawLengthNanos() {
    return switch (random.nextInt(6)) {
      case 0 -> drawLogUniform(1, 2_000) * MILLISECOND;
      case 1 -> drawMillis(500, 2_000);
      case 2 -> drawMillis(10_000, 30_000);
      default -> drawMillis(2_000, 10_000);
    };
  }

  /** Returns the indexes below {@code count} in random order. */
  List<Integer> drawPermutation(int count) {
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    for (int i = count - 1; i > 0; i--) {
      Collections.swap(indexes, i, random.nextInt(i + 1));
    }
    return indexes;
  }
}
