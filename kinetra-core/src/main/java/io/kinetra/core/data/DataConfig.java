package io.kinetra.core.data;

import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.config.Timeouts;

/** The settings of actors, routing and the registry. */
public final class DataConfig {
  public static final ConfigKey<Long> REQUEST_TIMEOUT = Timeouts.REQUEST_TIMEOUT;
  public static final ConfigKey<Long> MAX_MESSAGE_SIZE =
      ConfigKey.ofSize(
          "actor.max_message_size",
          "4MiB",
          "1KiB",
          "16MiB",
          "Limit on one encoded message, reply, update or state that placement moves.");
  public static final ConfigKey<Integer> MAX_ACTOR_COUNT =
      ConfigKey.ofInt(
          "actor.max_count", 2_000_000, 1, 100_000_000, "Limit on the actors of one node.");
  public static final ConfigKey<Integer> MAX_PENDING_REQUESTS =
      ConfigKey.ofInt(
          "actor.max_pending_requests",
          262_144,
          1,
          16_777_216,
          "Limit on one node's unanswered requests, and separately on its watchers.");
  public static final ConfigKey<Integer> MAX_PENDING_EFFECTS =
      ConfigKey.ofInt(
          "actor.max_pending_effects",
          65_536,
          1,
          16_777_216,
          "Limit on one node's unfinished effects.");
  public static final ConfigKey<Integer> ROUTE_CACHE_SIZE =
      ConfigKey.ofInt(
          "routing.cache_size",
          262_144,
          2,
          16_777_216,
          "Limit on cached routes to actors that are not on their shard's primary.");
  public static final ConfigKey<Long> MAX_HELD_SIZE =
      ConfigKey.ofSize(
          "routing.max_held_size",
          "32MiB",
          "1KiB",
          "1GiB",
          "Limit on the messages that one node holds while their routes change.");
  public static final ConfigKey<Long> TRANSFER_RATE =
      ConfigKey.ofSize(
          "registry.transfer_rate",
          "64MiB",
          "1KiB",
          "1024GiB",
          "Registry bytes per second after a view change, divided among the nodes that send.");
  public static final ConfigKey<Long> RECLAIM_WINDOW =
      ConfigKey.ofDuration(
          "registry.reclaim_window",
          "5m",
          "0s",
          "24h",
          "How long after an eviction the evicted node's actors can still resume.");

  public static final ConfigKey<Long> MAX_COPY_SIZE =
      ConfigKey.ofSize(
          "replication.max_copy_size",
          "16GiB",
          "1KiB",
          "1024GiB",
          "Limit on the copies of other nodes' replicated actors that one node holds.");

  private DataConfig() {}
}
