package io.kinetra.trace;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;

/**
 * Relates the run time of a real run or a replay to clock time.
 *
 * @param origin the clock time at run time 0, by the median of the machines' clocks
 * @param errorNanos within how much any event's time agrees with a majority of those clocks, and
 *     with every one that is not far off
 */
public record WallClock(Instant origin, long errorNanos) {
  /** Wall clocks are read in milliseconds. */
  public static final long RESOLUTION_NANOS = 1_000_000;

  /**
   * A clock that is further from the median counts as wrong. Any nearer one may be the right one.
   */
  public static final long MAX_PLAUSIBLE_SKEW_NANOS = 1_000_000_000;

  private static final DateTimeFormatter FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSSSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  /**
   * Derives the error from the machines' disagreement.
   *
   * @param skewsNanos how far each machine's wall clock is from the one that gave the origin
   * @param alignmentErrorNanos the error of run time itself
   */
  public static WallClock estimate(
      long originUnixNanos, Collection<Long> skewsNanos, long alignmentErrorNanos) {
    long[] distances = skewsNanos.stream().mapToLong(Math::abs).sorted().toArray();
    long skewNanos =
        Arrays.stream(distances)
            .filter(distance -> distance <= MAX_PLAUSIBLE_SKEW_NANOS)
            .reduce(distances[distances.length / 2], Math::max);
    return new WallClock(
        toInstant(originUnixNanos), skewNanos + alignmentErrorNanos + RESOLUTION_NANOS);
  }

  public static Instant toInstant(long unixNanos) {
    return Instant.EPOCH.plusNanos(unixNanos);
  }

  /** Returns the clock time in ISO 8601, in UTC and with microseconds. */
  public String format(long runNanos) {
    return FORMAT.format(origin.plusNanos(runNanos));
  }

  /** Returns a sentence that gives the origin and the error. */
  public String describe() {
    return String.format(
        Locale.ROOT, "Time 0 is %s, to within %.1f ms.", format(0), errorNanos / 1e6);
  }
}
