package io.kinetra.replay.source;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.recording.ProcessHeader;
import io.kinetra.recording.SegmentHeader;
import io.kinetra.trace.WallClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The segments of one process.
 *
 * @param index its position in {@link RecordingSet#processes}
 * @param segments those of both loops, each loop's in order
 * @param fromNanos the time on its own clock before which entries only establish its state
 * @param toNanos the time on its own clock after which entries are not read
 */
public record RecordedProcess(int index, List<Segment> segments, long fromNanos, long toNanos) {
  RecordedProcess(int index, List<Segment> segments) {
    this(index, segments, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns one of its headers; all have the same identity and settings. */
  public SegmentHeader getHeader() {
    return segments.get(0).header();
  }

  public NodeAddress getAddress() {
    return getHeader().process().address();
  }

  public String getBuildId() {
    return segments.get(0).buildId();
  }

  public List<Segment> getSegments(Channel channel) {
    return segments.stream().filter(segment -> segment.header().channel() == channel).toList();
  }

  public RecordedProcess withIndex(int newIndex) {
    return new RecordedProcess(newIndex, segments, fromNanos, toNanos);
  }

  public long computeLength() {
    return segments.stream().mapToLong(Segment::length).sum();
  }

  /** Returns what its wall clock read, in Unix nanoseconds, minus what its monotonic clock read. */
  public long computeWallOffsetNanos() {
    return findClockHeader().getWallOffsetNanos();
  }

  /**
   * Returns the header that best relates its two clocks: the most precise of those that agree with
   * the median one, which a wall clock that was wrong for a while does not affect.
   */
  public SegmentHeader findClockHeader() {
    List<SegmentHeader> headers =
        segments.stream()
            .map(Segment::header)
            .sorted(Comparator.comparingLong(SegmentHeader::getWallOffsetNanos))
            .toList();
    SegmentHeader median = headers.get(headers.size() / 2);
    return headers.stream()
        .filter(
            header ->
                Math.abs(header.getWallOffsetNanos() - median.getWallOffsetNanos())
                    <= header.wallErrorNanos()
                        + median.wallErrorNanos()
                        + 2 * WallClock.RESOLUTION_NANOS)
        .min(Comparator.comparingLong(SegmentHeader::wallErrorNanos))
        .orElseThrow();
  }

  /** Returns the process with the segments that a period of its own clock needs. */
  RecordedProcess selectPeriod(int newIndex, long firstNanos, long lastNanos) {
    List<Segment> selected = new ArrayList<>();
    for (int i = 0; i < segments.size(); i++) {
      SegmentHeader header = segments.get(i).header();
      SegmentHeader next = i + 1 < segments.size() ? segments.get(i + 1).header() : null;
      boolean isSuperseded =
          next != null && next.channel() == header.channel() && next.startNanos() <= firstNanos;
      // The first entry after the period shows whether a pause or a gap spans its end.
      SegmentHeader previous = i > 0 ? segments.get(i - 1).header() : null;
      boolean isBeyondEnd =
          previous != null
              && previous.channel() == header.channel()
              && previous.startNanos() > lastNanos;
      if (!isSuperseded && !isBeyondEnd) {
        selected.add(segments.get(i));
      }
    }
    return new RecordedProcess(newIndex, selected, firstNanos, lastNanos);
  }

  /** Returns its configuration, without the settings that this build does not accept. */
  public Config readConfig(List<ConfigKey<?>> keys) {
    return readConfig(getHeader().process(), keys);
  }

  /** Does the same for the process of any segment. */
  public static Config readConfig(ProcessHeader process, List<ConfigKey<?>> keys) {
    Config config = Config.DEFAULT;
    for (ConfigKey<?> key : keys) {
      String text = process.settings().get(key.name());
      try {
        config = text == null ? config : config.with(key, text);
      } catch (IllegalArgumentException e) {
        LoggerFactory.getLogger(RecordedProcess.class)
            .warn("Ignoring the recorded {}: {}", key.name(), e.getMessage());
      }
    }
    return config;
  }
}
