package io.kinetra.node.recording;

import io.kinetra.core.config.ConfigKey;
import java.util.List;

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
          "The disk space of each loop's ring; the oldest segments are deleted first.");

  public static final ConfigKey<Long> SEGMENT_DURATION =
      ConfigKey.ofDuration(
          "recording.segment_duration",
          "5m",
          "1s",
          "1h",
          "The time between snapshots of the control loop, each of which begins a segment file.");

  /**
   * Lets a replay re-execute the application's actors. It is off because it writes every message to
   * disk, players' data included; turn it on to debug actor code. See journal/recorder.md.
   */
  public static final ConfigKey<Boolean> DATA_INPUTS =
      ConfigKey.ofBoolean(
          "recording.data_inputs",
          false,
          "Whether every input and output of the data loop is recorded, so that actors replay.");

  public static final List<ConfigKey<?>> KEYS =
      List.of(ENABLED, MAX_SIZE, SEGMENT_DURATION, DATA_INPUTS);

  private RecordingConfig() {}
}
