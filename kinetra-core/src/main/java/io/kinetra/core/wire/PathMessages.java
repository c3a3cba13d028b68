package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.PADDING;

import io.kinetra.core.model.NodeAddress;
import java.util.List;

/** The round trips with which a node tests its paths. They are valid between any processes. */
public final class PathMessages {
  private PathMessages() {}

  /**
   * Asks for a {@link PathProbeAck} of the same size.
   *
   * @param number one of the two constants, or a higher number that names a trial
   */
  public record PathProbe(int number, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {
    /** Asks for a sample of the receiver's view. */
    public static final int SAMPLE_NUMBER = 0;

    public static final int CENSUS_NUMBER = 1;
  }

  /** Answers a probe; {@code members} is a sample of the sender's view if it asked for one. */
  public record PathProbeAck(
      int number, List<NodeAddress> members, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {}
}
