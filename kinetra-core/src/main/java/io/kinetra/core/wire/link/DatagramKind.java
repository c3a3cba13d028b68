package io.kinetra.core.wire.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.DatagramHeader;
import java.util.List;

/**
 * The type of a data datagram. Every one starts with an envelope: the {@link DatagramHeader}, the
 * receiver's generation (varint) and this kind's ordinal (uint8).
 */
public enum DatagramKind {
  /** A {@link StreamHeader}, then segments. */
  STREAM,
  /** To a relay: the destination's address, then a whole {@link #STREAM} datagram. */
  FORWARD,
  /** From a relay: the origin's address, then a whole {@link #STREAM} datagram. */
  FORWARDED,
  /**
   * Tests whether the direct path carries a datagram of this length: optionally the sender's ticks
   * (int32), then padding.
   */
  PATH_PROBE,
  /** Answers a {@link #PATH_PROBE} on the direct path: its ticks, then padding up to its length. */
  PATH_CONFIRM,
  /**
   * Half of a datagram that is too long for its path: twice the number of the split, plus one in
   * the second half (varint), then the bytes.
   */
  HALF;

  public static final int MAX_ENVELOPE_LENGTH = DatagramHeader.MAX_LENGTH + 5 + 1;
  public static final int MAX_RELAY_OVERHEAD = MAX_ENVELOPE_LENGTH + NodeAddress.MAX_ENCODED_LENGTH;

  private static final List<DatagramKind> BY_CODE = List.of(values());

  public static DatagramKind read(WireReader reader) {
    return reader.readChoice(BY_CODE);
  }
}
