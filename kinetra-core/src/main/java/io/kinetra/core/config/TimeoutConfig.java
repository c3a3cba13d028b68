package io.kinetra.core.config;

/** {@code cluster.max_pause}, and the keys that override the {@link Timeouts} derived from it. */
public final class TimeoutConfig {
  public static final ConfigKey<Long> MAX_PAUSE =
      ConfigKey.ofDuration(
          "cluster.max_pause",
          "2s",
          "250ms",
          "5s",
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
          "Overrides how long the leader's polls must go unanswered before an eviction: 1.25 times cluster.max_pause.");

  public static final ConfigKey<Long> PROBE_TIMEOUT =
      ConfigKey.ofDuration(
          "membership.probe_timeout",
          "2250ms",
          "20ms",
          "5m",
          "Overrides the silence after which a member is suspected: cluster.max_pause + 250ms.");

  public static final ConfigKey<Long> MIN_VERDICT_TIMEOUT =
      ConfigKey.ofDuration(
          "membership.min_verdict_timeout",
          "3125ms",
          "20ms",
          "10m",
          "Overrides the silence after which a suspect with two accusers is marked dead: cluster.max_pause + 1125ms.");

  public static final ConfigKey<Long> MAX_VERDICT_TIMEOUT =
      ConfigKey.ofDuration(
          "membership.max_verdict_timeout",
          "3500ms",
          "20ms",
          "10m",
          "Overrides the same for one accuser: cluster.max_pause + 1500ms.");

  private TimeoutConfig() {}
}
