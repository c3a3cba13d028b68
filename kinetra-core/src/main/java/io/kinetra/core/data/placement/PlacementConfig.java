package io.kinetra.core.data.placement;

import io.kinetra.core.config.ConfigKey;

/** The settings of live moves. */
public final class PlacementConfig {
  public static final ConfigKey<Boolean> IS_ENABLED =
      ConfigKey.ofBoolean(
          "placement.enabled",
          true,
          "Whether actors move to balance load and to be near the actors that they talk to.");
  public static final ConfigKey<Integer> MOVE_RATE =
      ConfigKey.ofInt(
          "placement.move_rate",
          250,
          1,
          100_000,
          "Limit on the actors that leave one node per second, for each 5,000 that it hosts; a"
              + " drain is not limited.");
  public static final ConfigKey<Integer> MAX_PAIR_COUNT =
      ConfigKey.ofInt(
          "placement.max_tracked_pairs",
          131_072,
          0,
          16_777_216,
          "Limit on the sender-receiver pairs that one node tracks; 0 leaves only placeNear.");

  private PlacementConfig() {}
}
