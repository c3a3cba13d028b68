package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.PADDING;
import static io.kinetra.core.wire.Encoded.Form.TIME;

/** The round trips with which a node tests its paths. They are valid between any processes. */
public final class PathMessages {
  private PathMessages() {}

  /**
   * Asks for a {@link PathProbeAck} of the same size.
   *
   * @param number {@link #CENSUS_NUMBER}, or a higher number that names a trial
   */
  public record PathProbe(
      int number, @Encoded(TIME) long sentNanos, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {

    public static final int CENSUS_NUMBER = 1;
  }

  /** Answers a probe. */
  public record PathProbeAck(
      int number, @Encoded(TIME) long echoNanos, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {}
}
