package io.kinetra.core.wire;

import static io.kinetra.core.wire.Encoded.Form.PADDING;
import static io.kinetra.core.wire.Encoded.Form.TIME;

/** The round trips with which a node tests its paths. They are valid between any processes. */
public final class PathMessages {
  private PathMessages() {}

  /**
   * Asks for a {@link PathProbeAck} of the same size.
   *
   * @param number {@link #SIZE_FILTER_NUMBER}, {@link #CENSUS_NUMBER}, or a higher number that
   *     names a trial
   */
  public record PathProbe(
      int number, @Encoded(TIME) long sentNanos, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {

    public static final int CENSUS_NUMBER = 1;

    /**
     * From wire version 7, a probe without an answer: the sender's full-size datagrams are dropped,
     * so the receiver should test its own.
     */
    public static final int SIZE_FILTER_NUMBER = 0;
  }

  /** Answers a probe. */
  public record PathProbeAck(
      int number, @Encoded(TIME) long echoNanos, @Encoded(PADDING) boolean isPadded)
      implements ControlMessage {}
}
