package io.kinetra.api;

import java.time.Duration;
import java.util.Objects;

/**
 * A named I/O operation. Input and output are encoded, so the simulator can substitute the handler
 * and a replay can reproduce the result.
 *
 * @param maxConcurrency the calls that one node runs at once, or 0 for {@code
 *     node.effect_thread_count}, which is 256 instead for an asynchronous handler
 * @param timeout the time from a call until its outcome: refused if it has not started by then, and
 *     otherwise unknown
 */
public record Effect<I, O>(
    String name, Codec<I> inputCodec, Codec<O> outputCodec, int maxConcurrency, Duration timeout) {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);
  private static final int MAX_CONCURRENCY = 65_536;

  /** Validates the limits. */
  public Effect {
    Objects.requireNonNull(name, "name");
    if (maxConcurrency < 0 || maxConcurrency > MAX_CONCURRENCY) {
      throw new IllegalArgumentException(
          "maxConcurrency=" + maxConcurrency + " must be between 0 and " + MAX_CONCURRENCY);
    }
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout=" + timeout + " must be positive and at most " + MAX_TIMEOUT);
    }
  }

  /** Defines an effect with the default concurrency and a timeout of one minute. */
  public Effect(String name, Codec<I> inputCodec, Codec<O> outputCodec) {
    this(name, inputCodec, outputCodec, 0, DEFAULT_TIMEOUT);
  }

  public Effect<I, O> withMaxConcurrency(int callCount) {
    return new Effect<>(name, inputCodec, outputCodec, callCount, timeout);
  }

  public Effect<I, O> withTimeout(Duration duration) {
    return new Effect<>(name, inputCodec, outputCodec, maxConcurrency, duration);
  }
}
