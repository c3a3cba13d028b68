package io.kinetra.recording;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The settings of the recorder. */
public final class RecordingConfig {
  public static final ConfigKey<Boolean> ENABLED =
      ConfigKey.ofBoolean(
          "recording.enabled",
          true,
          "Whether the node records its control loop and its activation and route events.");

  public static final ConfigKey<Long> MAX_SIZE =
      ConfigKey.ofSize(
          "recording.max_size",
          "1GiB",
          "64KiB",
          "1024GiB",
          "The disk space of each of the three rings; the oldest segments are deleted first.");

  public static final ConfigKey<Long> SEGMENT_DURATION =
      ConfigKey.ofDuration(
          "recording.segment_duration",
          "5m",
          "1s",
          "1h",
          "The time between snapshots of the control loop and of recorded actors, each of which begins a segment file.");

  /** The entry of {@link #ACTOR_KINDS} that stands for every kind. */
  public static final String ALL_KINDS = "all";

  /**
   * Lets a replay re-execute the actors of these kinds. It is none because it writes their every
   * message to disk, players' data included; name a kind to debug its code. See
   * journal/actor-replay.md.
   */
  public static final ConfigKey<List<String>> ACTOR_KINDS =
      new ConfigKey<>(
          "recording.actor_kinds",
          "none",
          "The kinds whose inputs, outputs and state are recorded so that they replay, separated by commas, or `all`.",
          text ->
              text.strip().equalsIgnoreCase("none")
                  ? List.of()
                  : Stream.of(text.split(",", -1)).map(String::strip).toList());

  /**
   * It is off for the same reason; turn it on to see the data loop's datagrams in a replay's trace.
   */
  public static final ConfigKey<Boolean> DATA_INPUTS =
      ConfigKey.ofBoolean(
          "recording.data_inputs",
          false,
          "Whether every actor kind and every datagram of the data loop is recorded.");

  public static final List<ConfigKey<?>> KEYS =
      List.of(ENABLED, MAX_SIZE, SEGMENT_DURATION, ACTOR_KINDS, DATA_INPUTS);

  private RecordingConfig() {}

  /** Returns the names of the recorded kinds, which may include {@link #ALL_KINDS}. */
  public static Set<String> listActorKinds(Config config) {
    return Set.copyOf(config.get(DATA_INPUTS) ? List.of(ALL_KINDS) : config.get(ACTOR_KINDS));
  }
}
