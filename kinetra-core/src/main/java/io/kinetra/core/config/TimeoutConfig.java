package io.kinetra.core.config;

/** {@code cluster.max_pause}, and the keys that override the {@link Timeouts} derived from it. */
public final class TimeoutConfig {
  public static final ConfigKey<Long> MAX_PAUSE =
      ConfigKey.ofDuration(
          "cluster.max_pause",
          "2s",
          "250ms",
          "2s",
          "The longest pause that evicts nobody. A silent member's names answer again after a little more than twice this time.");

  public static final ConfigKey<Long> LEASE_DURATION =
      ConfigKey.ofDuration(
          "lease.duration",
          "4s",
          "400ms",
          "60s",
          "Overrides how long a lease lasts: twice cluster.max_pause. All members must use the same value.");

  public static final ConfigKey<Long> EVICTION_TIMEOUT =
      ConfigKey.ofDuration(
          "view.eviction_timeout",
          "2500ms",
          "200ms",
          "60s",
          "Overrides how long the leader's polls must go unanswered before an eviction: cluster.max_pause + 500ms, or 460ms if that key is at most 300ms.");

  private TimeoutConfig() {}
}
