package io.kinetra.core.control;

import io.kinetra.core.codec.WireVersions;
import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.config.TimeoutConfig;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.model.PauseSetting;
import io.kinetra.core.random.SeededRandom;

/**
 * One control loop's settings of views and leases, and the clock arithmetic that depends on them.
 * The timeouts are those of the last installed view, so no component may keep a copy.
 */
public final class ControlConfig {

  public static final ConfigKey<OwnershipPolicy> POLICY =
      ConfigKey.ofEnum(
          "ownership.policy",
          OwnershipPolicy.EXCLUSIVE,
          "What a side without a quorum does: exclusive suspends its actors; available keeps serving"
              + " and can duplicate them. All members must use the same value.");
  public static final ConfigKey<Integer> MAX_DRIFT_PPM =
      ConfigKey.ofInt(
          "lease.max_drift_ppm",
          5_000,
          0,
          100_000,
          "The largest rate error of any monotonic clock under which leases stay exclusive. All"
              + " members must use the same value.");
  public static final ConfigKey<Long> SEND_RATE =
      ConfigKey.ofSize(
          "view.send_rate",
          "8MB",
          "100kB",
          "10GB",
          "The bytes per second that one node may spend on messages to all members.");
  public static final ConfigKey<Long> STUCK_TIMEOUT =
      ConfigKey.ofDuration(
          "cluster.stuck_timeout",
          "6s",
          "3s",
          "1h",
          "How long the data loop may report no progress, while the control loop runs, before the"
              + " node stops being a member.");

  /** Stored scenarios call versions 4 and 5 by the numbers 2 and 3. */
  public static final ConfigKey<Integer> MAX_WIRE_VERSION =
      ConfigKey.ofInt(
              "wire.max_version",
              WireVersions.NEWEST,
              2,
              WireVersions.NEWEST,
              "The newest wire version that the node supports. With 6, it founds a cluster that release 0.4.0 can join. 2 and 4 mean 6, and 3 and 5 mean 7.")
          .mapValue(
              version ->
                  version < WireVersions.OLDEST_ACTIVE
                      ? WireVersions.OLDEST_ACTIVE + version % 2
                      : version);

  private final Config config;
  private final OwnershipPolicy policy;
  private final int maxDriftPpm;
  private Timeouts timeouts;

  private ControlConfig(Config config) {
    this.config = config;
    policy = config.get(POLICY);
    maxDriftPpm = config.get(MAX_DRIFT_PPM);
    timeouts = PauseSetting.NONE.deriveTimeouts(config);
  }

  public static ControlConfig from(Config config) {
    return new ControlConfig(config);
  }

  /** Returns all keys. */
  public Config getKeys() {
    return config;
  }

  public OwnershipPolicy policy() {
    return policy;
  }

  public Timeouts getTimeouts() {
    return timeouts;
  }

  /** Derives the timeouts from {@code setting}, and returns whether they have changed. */
  public boolean applySetting(PauseSetting setting) {
    Timeouts previous = timeouts;
    timeouts = setting.deriveTimeouts(config);
    return !timeouts.equals(previous);
  }

  public long leaseNanos() {
    return timeouts.leaseNanos();
  }

  /** Returns the lease duration of a view without a setting, on which all members agree. */
  public long getBaseLeaseNanos() {
    return config.get(TimeoutConfig.LEASE_DURATION);
  }

  public long evictionTimeoutNanos() {
    return timeouts.evictionNanos();
  }

  public long getLeaderTimeoutNanos() {
    return timeouts.getLeaderNanos();
  }

  public long getMaxRoundTripNanos() {
    return timeouts.maxRoundTripNanos();
  }

  /**
   * Returns whether a path with this round trip is too slow to connect a side under {@code
   * available}.
   */
  public boolean separatesSides(long roundTripNanos) {
    return !policy.hasOneHistory() && roundTripNanos > getMaxRoundTripNanos() * 9 / 8;
  }

  public long getRenewNanos() {
    return timeouts.getRenewNanos();
  }

  /** Returns a hash of the settings on which all members must agree. */
  public int getFingerprint() {
    return (int)
        SeededRandom.deriveSeed(
            getBaseLeaseNanos(), maxDriftPpm * 2L + (policy == OwnershipPolicy.AVAILABLE ? 1 : 0));
  }

  /** Returns the least that any clock advances while one advances by the signed {@code nanos}. */
  public long getLowerBound(long nanos) {
    return nanos - getDriftNanos(nanos);
  }

  /** Returns the most that any clock advances while one advances by the signed {@code nanos}. */
  public long getUpperBound(long nanos) {
    return nanos + getDriftNanos(nanos);
  }

  /** With a rate error r, two clocks differ by a factor of at most 1 + 2r / (1 - r). */
  private long getDriftNanos(long nanos) {
    return (Math.abs(nanos) / (1_000_000 - maxDriftPpm) + 1) * 2 * maxDriftPpm;
  }
}
