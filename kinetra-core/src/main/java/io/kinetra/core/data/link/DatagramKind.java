package io.kinetra.core.data.link;

import io.kinetra.core.transport.DatagramHeader;
import java.util.List;

/**
 * The type of a data datagram. Every one starts with an envelope: the {@link DatagramHeader}, the
 * receiver's generation (varint) and this kind's ordinal (uint8).
 */
enum DatagramKind {
  /** A {@link StreamHeader}, then segments. */
  STREAM,
  /** To a relay: the destination's address (int64), then a whole {@link #STREAM} datagram. */
  FORWARD,
  /** From a relay: the origin's address (int64), then a whole {@link #STREAM} datagram. */
  FORWARDED,
  /** Tests the direct path of a relayed link; padded to the maximum length. */
  PATH_PROBE,
  /** Answers a {@link #PATH_PROBE} on the direct path; padded to the maximum length. */
  PATH_CONFIRM;

  static final List<DatagramKind> ALL = List.of(values());
  static final int MAX_ENVELOPE_LENGTH = DatagramHeader.MAX_LENGTH + 5 + 1;
  static final int MAX_RELAY_OVERHEAD = MAX_ENVELOPE_LENGTH + Long.BYTES;
}
