package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;

/**
 * The settings of the failure detector. Timeouts are rounded up to whole retry intervals (ticks).
 */
public final class MembershipConfig {
  public static final ConfigKey<Long> PROBE_PERIOD =
      ConfigKey.ofDuration(
          "membership.probe_period",
          "500ms",
          "50ms",
          "1m",
          "Time between a node's probes; every member is probed once per period.");
  public static final ConfigKey<Long> RETRY_INTERVAL =
      ConfigKey.ofDuration(
          "membership.retry_interval",
          "125ms",
          "10ms",
          "5s",
          "Shortest time between the attempts of an unanswered probe.");
  public static final ConfigKey<Long> PROBE_TIMEOUT =
      ConfigKey.ofDuration(
          "membership.probe_timeout",
          "2250ms",
          "20ms",
          "5m",
          "Silence after which a member is suspected; keep it above the longest tolerated pause.");
  public static final ConfigKey<Long> MIN_VERDICT_TIMEOUT =
      ConfigKey.ofDuration(
          "membership.min_verdict_timeout",
          "3125ms",
          "20ms",
          "10m",
          "Silence after which a suspect that another member accuses too is marked dead; keep it above a pause plus a round trip.");
  public static final ConfigKey<Long> MAX_VERDICT_TIMEOUT =
      ConfigKey.ofDuration(
          "membership.max_verdict_timeout",
          "3500ms",
          "20ms",
          "10m",
          "Silence after which a suspect with no confirmation is marked dead.");
  public static final ConfigKey<Integer> INDIRECT_PROBE_COUNT =
      ConfigKey.ofInt(
          "membership.indirect_probe_count",
          3,
          0,
          16,
          "Members asked to probe a silent member in each indirect attempt.");
  public static final ConfigKey<Boolean> VERIFY_SUSPICIONS =
      ConfigKey.ofBoolean(
          "membership.verify_suspicions",
          true,
          "Whether a node probes and tells each suspect itself before a verdict.");
  public static final ConfigKey<Boolean> LOCAL_HEALTH =
      ConfigKey.ofBoolean(
          "membership.local_health",
          true,
          "Whether a node that is late or receives nothing holds back its accusations.");
  public static final ConfigKey<Integer> SWEEP_FACTOR =
      ConfigKey.ofInt(
          "membership.sweep_factor",
          64,
          0,
          256,
          "Additional members probed for each member found silent; 0 disables sweeps.");
  public static final ConfigKey<Long> RECONTACT_DURATION =
      ConfigKey.ofDuration(
          "membership.recontact_duration",
          "4s",
          "0",
          "1m",
          "Shortest time in which a node probes all members, as after a split or a heal.");
  public static final ConfigKey<Long> GOSSIP_INTERVAL =
      ConfigKey.ofDuration(
          "membership.gossip_interval",
          "125ms",
          "10ms",
          "1m",
          "Time between gossip datagrams while updates are pending.");
  public static final ConfigKey<Integer> GOSSIP_FANOUT =
      ConfigKey.ofInt("membership.gossip_fanout", 4, 1, 64, "Recipients of each gossip datagram.");
  public static final ConfigKey<Long> GOSSIP_BUDGET =
      ConfigKey.ofSize(
          "membership.gossip_budget",
          "32KiB",
          "256B",
          "16MiB",
          "Gossip bytes that a node may send per second.");
  public static final ConfigKey<Integer> GOSSIP_QUEUE_LIMIT =
      ConfigKey.ofInt(
          "membership.gossip_queue_limit",
          2_048,
          1,
          8_192,
          "Pending gossip updates; anti-entropy repairs what is dropped beyond it.");
  public static final ConfigKey<Boolean> GOSSIP_PRIORITY =
      ConfigKey.ofBoolean(
          "membership.gossip_priority",
          true,
          "Whether refutations and new updates are sent before other gossip.");
  public static final ConfigKey<Long> SYNC_INTERVAL =
      ConfigKey.ofDuration(
          "membership.sync_interval",
          "1s",
          "0",
          "1h",
          "Shortest time between a node's anti-entropy requests.");
  public static final ConfigKey<Long> PATH_CHECK_PERIOD =
      ConfigKey.ofDuration(
          "membership.path_check_period",
          "10s",
          "1s",
          "1h",
          "Time between a node's probes with full-size datagrams.");

  private MembershipConfig() {}

  /** Returns the duration of {@code key} in retry intervals, rounded up and at least 1. */
  static int getTickCount(Config config, ConfigKey<Long> key) {
    long tickNanos = config.get(RETRY_INTERVAL);
    return (int) Math.max(1, (config.get(key) + tickNanos - 1) / tickNanos);
  }
}
