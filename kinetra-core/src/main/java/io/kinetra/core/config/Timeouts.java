package io.kinetra.core.config;

/**
 * The timeouts that derive from {@code cluster.max_pause}, {@code actor.request_timeout} and {@code
 * node.drain_timeout}. A key of {@link TimeoutConfig} that is set replaces its derived value.
 *
 * @param leaseNanos a pause, and as much again for renewals and a change of leader
 * @param evictionNanos a pause, and a quarter of it for the polls that follow
 * @param maxRoundTripNanos that of a good path: half of a pause. It does not grow beyond its
 *     default, because requests would then miss their deadline on paths that count as good
 * @param trialNanos the same with a margin, for the tests of a node's paths
 * @param probeNanos gossip's silence before a suspicion. Its margins are retry intervals, which do
 *     not shrink with the pause, so a low value adds no probes
 */
public record Timeouts(
    long maxPauseNanos,
    long leaseNanos,
    long evictionNanos,
    long maxRoundTripNanos,
    long trialNanos,
    long probeNanos,
    long minVerdictNanos,
    long maxVerdictNanos,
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
  public static final long DEFAULT_MAX_PAUSE_NANOS = 2_000 * MILLISECOND;
  public static final long MAX_LEASE_NANOS = 60_000 * MILLISECOND;
  private static final long MIN_LEASE_NANOS = 400 * MILLISECOND;
  private static final long MIN_PAUSE_NANOS = 250 * MILLISECOND;
  private static final long MAX_PAUSE_NANOS = 5_000 * MILLISECOND;

  public Timeouts {
    requireRange("maxPauseNanos", maxPauseNanos, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
    requireRange("leaseNanos", leaseNanos, MIN_LEASE_NANOS, MAX_LEASE_NANOS);
    requireRange("evictionNanos", evictionNanos, 200 * MILLISECOND, MAX_LEASE_NANOS);
    requireRange("maxRoundTripNanos", maxRoundTripNanos, 1, evictionNanos);
    requireRange("trialNanos", trialNanos, 1, probeNanos);
    requireRange("probeNanos", probeNanos, 1, Long.MAX_VALUE);
    requireRange("minVerdictNanos", minVerdictNanos, probeNanos, Long.MAX_VALUE);
    requireRange("maxVerdictNanos", maxVerdictNanos, minVerdictNanos, Long.MAX_VALUE);
  }

  /** Returns the timeouts for {@code maxPauseNanos}, with the overrides in {@code config}. */
  public static Timeouts derive(Config config, long maxPauseNanos) {
    return derive(
        config, maxPauseNanos, config.getOrElse(TimeoutConfig.LEASE_DURATION, 2 * maxPauseNanos));
  }

  /** The same with the lease duration that a view holds. */
  public static Timeouts derive(Config config, long maxPauseNanos, long leaseNanos) {
    long probeNanos =
        config.getOrElse(TimeoutConfig.PROBE_TIMEOUT, maxPauseNanos + 250 * MILLISECOND);
    long minVerdictNanos =
        Math.max(
            probeNanos,
            config.getOrElse(
                TimeoutConfig.MIN_VERDICT_TIMEOUT, maxPauseNanos + 1_125 * MILLISECOND));
    long maxVerdictNanos =
        Math.max(
            minVerdictNanos,
            config.getOrElse(
                TimeoutConfig.MAX_VERDICT_TIMEOUT, maxPauseNanos + 1_500 * MILLISECOND));
    long pathPauseNanos = Math.min(maxPauseNanos, DEFAULT_MAX_PAUSE_NANOS);
    return new Timeouts(
        maxPauseNanos,
        leaseNanos,
        config.getOrElse(TimeoutConfig.EVICTION_TIMEOUT, maxPauseNanos * 5 / 4),
        config.getOrElse(TimeoutConfig.EVICTION_TIMEOUT, pathPauseNanos * 5 / 4) * 2 / 5,
        config.getOrElse(TimeoutConfig.PROBE_TIMEOUT, pathPauseNanos + 250 * MILLISECOND) / 2,
        probeNanos,
        minVerdictNanos,
        maxVerdictNanos,
        new StoreTimeouts(config.get(REQUEST_TIMEOUT)),
        new DrainTimeouts(config.get(DRAIN_TIMEOUT)));
  }

  /** Returns whether a view may hold these values. */
  public static boolean isValid(long maxPauseNanos, long leaseNanos) {
    return maxPauseNanos >= MIN_PAUSE_NANOS
        && maxPauseNanos <= MAX_PAUSE_NANOS
        && leaseNanos >= MIN_LEASE_NANOS
        && leaseNanos <= MAX_LEASE_NANOS;
  }

  /** Returns the interval between a member's lease renewals. */
  public long getRenewNanos() {
    return leaseNanos / 8;
  }

  /** Returns for how long an issuer leads after its last contact with a quorum: above a pause. */
  public long getLeaderNanos() {
    return 6 * getRenewNanos();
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
    long pauseNanos =
        Math.max(DEFAULT_MAX_PAUSE_NANOS / 4, Math.min(DEFAULT_MAX_PAUSE_NANOS, maxPauseNanos));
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
