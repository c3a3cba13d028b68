package io.kinetra.replay.source;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.recording.SegmentHeader;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The segments of one process.
 *
 * @param index its position in {@link RecordingSet#processes}
 * @param segments those of both loops, each loop's in order
 */
public record RecordedProcess(int index, List<Segment> segments) {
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

  /** Returns its configuration, without the settings that this build does not accept. */
  public Config readConfig(List<ConfigKey<?>> keys) {
    Config config = Config.DEFAULT;
    for (ConfigKey<?> key : keys) {
      String text = getHeader().process().settings().get(key.name());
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
