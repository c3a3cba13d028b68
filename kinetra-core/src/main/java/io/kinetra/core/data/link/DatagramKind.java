package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The type of a data datagram. Every one starts with an envelope: the {@link DatagramHeader}, the
 * receiver's generation (varint) and this kind's code (uint8).
 */
enum DatagramKind {
  /** A {@link StreamHeader}, then segments. */
  STREAM(0),
  /** To a relay: the destination's address, then a whole {@link #STREAM} datagram. */
  FORWARD(1),
  /** From a relay: the origin's address, then a whole {@link #STREAM} datagram. */
  FORWARDED(2),
  /** Tests whether the direct path carries a datagram of this length: padding. */
  PATH_PROBE(3),
  /** Answers a {@link #PATH_PROBE} on the direct path: padding up to the probe's length. */
  PATH_CONFIRM(4),
  /**
   * Half of a datagram that is too long for its path: twice the number of the split, plus one in
   * the second half (varint), then the bytes.
   */
  HALF(5);

  static final int MAX_ENVELOPE_LENGTH = DatagramHeader.MAX_LENGTH + 5 + 1;
  static final int MAX_RELAY_OVERHEAD = MAX_ENVELOPE_LENGTH + NodeAddress.MAX_ENCODED_LENGTH;

  private static final List<DatagramKind> BY_CODE =
      Stream.of(values()).sorted(Comparator.comparingInt(kind -> kind.code)).toList();

  final int code;

  DatagramKind(int code) {
    this.code = code;
  }

  static DatagramKind read(WireReader reader) {
    return reader.readChoice(BY_CODE);
  }
}
