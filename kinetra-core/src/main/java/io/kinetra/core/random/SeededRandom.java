package io.kinetra.core.random;

import java.util.random.RandomGenerator;

/**
 * A SplitMix64 stream. The methods that this class overrides give the same values on every JDK;
 * deterministic code must not rely on the other default methods of {@link RandomGenerator}.
 */
public final class SeededRandom implements RandomGenerator {
  private static final long GAMMA = 0x9E3779B97F4A7C15L;
  private long state;
  private boolean hasDrawnGaussian;

  public SeededRandom(long seed) {
    state = seed;
  }

  /** Returns the seed of the independent stream that {@code label} selects below {@code seed}. */
  public static long deriveSeed(long seed, long label) {
    return mix(mix(seed + GAMMA) ^ (label * GAMMA));
  }

  /** Returns a bijective hash of {@code value}. */
  public static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  @Override
  public long nextLong() {
    state += GAMMA;
    return mix(state);
  }

  @Override
  public long nextLong(long bound) {
    if (bound <= 0) {
      throw new IllegalArgumentException("bound=" + bound + " must be > 0");
    }
    long bits = nextLong();
    // The high half of the unsigned 128-bit product; its bias is below bound / 2^64.
    return Math.multiplyHigh(bits, bound) + ((bits >> 63) & bound);
  }

  @Override
  public int nextInt(int bound) {
    return (int) nextLong(bound);
  }

  @Override
  public double nextDouble() {
    return (nextLong() >>> 11) * 0x1.0p-53;
  }

  @Override
  public double nextExponential() {
    return -StrictMath.log(1 - nextDouble());
  }

  /** The Box-Muller transform. The tail of the inherited method differs between JDKs. */
  @Override
  public double nextGaussian() {
    hasDrawnGaussian = true;
    return StrictMath.sqrt(2 * nextExponential()) * StrictMath.cos(2 * Math.PI * nextDouble());
  }

  @Override
  public double nextGaussian(double mean, double stddev) {
    if (stddev < 0) {
      throw new IllegalArgumentException("stddev=" + stddev + " must be >= 0");
    }
    return mean + stddev * nextGaussian();
  }

  /** Returns whether it has drawn values that differ from those of releases up to 0.4.0. */
  public boolean hasDrawnGaussian() {
    return hasDrawnGaussian;
  }

  /** Returns the position in the stream, which is also the seed of the rest. */
  public long getState() {
    return state;
  }

  /** Continues the stream from the result of {@link #getState}. */
  public void setState(long newState) {
    state = newState;
  }
}
