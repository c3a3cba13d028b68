package io.kinetra.core.config;

/**
 * The timeouts that derive from {@code cluster.max_pause}, {@code actor.request_timeout} and {@code
 * node.drain_timeout}. A key of {@link TimeoutConfig} that is set replaces its derived value.
 *
 * @param leaseNanos a pause, and as much again for renewals and a change of leader
 * @param evictionNanos a pause, and the gap in a member's renewals when a good path becomes slow
 * @param maxRoundTripNanos that of a good path, whatever the pause is
 */
public record Timeouts(
    long maxPauseNanos,
    long leaseNanos,
    long evictionNanos,
    long maxRoundTripNanos,
    StoreTimeouts store,
    DrainTimeouts drain) {
  public static final ConfigKey<Long> REQUEST_TIMEOUT =
      ConfigKey.ofDuration(
          "actor.request_timeout",
          "2s",
          "1ms",
          "1h",
          "Default deadline of ask, create, lookup and watch.");

  public static final ConfigKey<Long> DRAIN_TIMEOUT =
      ConfigKey.ofDuration(
          "node.drain_timeout",
          "30s",
          "100ms",
          "10m",
          "Time after which a commanded drain fails, and a forced one stops the node.");

  private static final long MILLISECOND = 1_000_000;

  /**
   * Also the highest value. No failure detector keeps P2 above 4.67 s. From 2 s to that bound, the
   * refusal is a limit of this design, which failed S7 at 3 s (journal/max-pause.md).
   */
  public static final long DEFAULT_MAX_PAUSE_NANOS = 2_000 * MILLISECOND;

  public static final long MAX_LEASE_NANOS = 60_000 * MILLISECOND;
  private static final long MIN_LEASE_NANOS = 400 * MILLISECOND;
  private static final long MIN_PAUSE_NANOS = 250 * MILLISECOND;

  /** The one-way delay of a good path. */
  private static final long MAX_DELAY_NANOS = 500 * MILLISECOND;

  /** Up to this pause, names fail over within a second, which leaves less for the delay. */
  private static final long FAST_FAILOVER_PAUSE_NANOS = 300 * MILLISECOND;

  /** Covers that pause or 375 ms of delay; covering both would miss that second. */
  private static final long FAST_EVICTION_NANOS = 460 * MILLISECOND;

  public Timeouts {
    requireRange("maxPauseNanos", maxPauseNanos, MIN_PAUSE_NANOS, DEFAULT_MAX_PAUSE_NANOS);
    requireRange("leaseNanos", leaseNanos, MIN_LEASE_NANOS, MAX_LEASE_NANOS);
    requireRange("evictionNanos", evictionNanos, 200 * MILLISECOND, MAX_LEASE_NANOS);
  }

  /** Returns the timeouts for {@code maxPauseNanos}, with the overrides in {@code config}. */
  public static Timeouts derive(Config config, long maxPauseNanos) {
    return derive(
        config, maxPauseNanos, config.getOrElse(TimeoutConfig.LEASE_DURATION, 2 * maxPauseNanos));
  }

  /** The same with the lease duration that a view holds. */
  public static Timeouts derive(Config config, long maxPauseNanos, long leaseNanos) {
    long evictionNanos =
        maxPauseNanos > FAST_FAILOVER_PAUSE_NANOS
            ? maxPauseNanos + MAX_DELAY_NANOS
            : FAST_EVICTION_NANOS;
    return new Timeouts(
        maxPauseNanos,
        leaseNanos,
        config.getOrElse(TimeoutConfig.EVICTION_TIMEOUT, evictionNanos),
        config.get(TimeoutConfig.EVICTION_TIMEOUT) * 2 / 5,
        new StoreTimeouts(config.get(REQUEST_TIMEOUT)),
        new DrainTimeouts(config.get(DRAIN_TIMEOUT)));
  }

  /** Returns whether a view may hold these values. */
  public static boolean isValid(long maxPauseNanos, long leaseNanos) {
    return maxPauseNanos >= MIN_PAUSE_NANOS
        && maxPauseNanos <= DEFAULT_MAX_PAUSE_NANOS
        && leaseNanos >= MIN_LEASE_NANOS
        && leaseNanos <= MAX_LEASE_NANOS;
  }

  /** Returns the interval between a member's lease renewals. */
  public long getRenewNanos() {
    return leaseNanos / 8;
  }

  /** Returns whether the pause is below its default, so that a good path can outlast a lease. */
  public boolean isShortened() {
    return maxPauseNanos < DEFAULT_MAX_PAUSE_NANOS;
  }

  /**
   * Returns for how long an issuer leads after its last contact with a quorum: a pause and a round
   * trip.
   */
  public long getLeaderNanos() {
    return Math.max(6 * getRenewNanos(), isShortened() ? maxPauseNanos + maxRoundTripNanos : 0);
  }

  /**
   * Returns the eviction timeout for joins and tests whose attempts are up to half a second apart,
   * whatever the pause is.
   */
  public long getSlowEvictionNanos() {
    return Math.max(evictionNanos, DEFAULT_MAX_PAUSE_NANOS * 5 / 4);
  }

  /**
   * Shortens a retry interval of a ballot with the pause, to a quarter at most, because the time to
   * send to all members does not shrink.
   */
  public long shortenRetry(long defaultNanos) {
    long pauseNanos = Math.max(DEFAULT_MAX_PAUSE_NANOS / 4, maxPauseNanos);
    return defaultNanos / 1_000 * pauseNanos / (DEFAULT_MAX_PAUSE_NANOS / 1_000);
  }

  /** Returns the interval of a gateway's pings. A client waits for three, which outlast a pause. */
  public long getClientPingNanos() {
    return maxPauseNanos / 2;
  }

  private static void requireRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "expected " + min + " <= " + name + "=" + value + " <= " + max);
    }
  }
}
