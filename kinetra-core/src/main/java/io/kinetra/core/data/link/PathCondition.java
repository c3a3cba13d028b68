package io.kinetra.core.data.link;

/**
 * What one link works around: a direct path that fails, or that loses long datagrams. The link
 * sends datagrams of {@link Transport#BASE_DATAGRAM_LENGTH} until the direct path has carried a
 * longer one.
 */
final class PathCondition {
  static final int NO_RELAY = -1;

  /** The member through which the link sends, or {@link #NO_RELAY}. */
  int relaySlot = NO_RELAY;

  /** When the direct path is next tested; 0 until the link has sent something. */
  long nextProbeNanos;

  /** The unanswered tests with datagrams of the maximum length. */
  int longProbeCount;

  boolean hasRelay() {
    return relaySlot != NO_RELAY;
  }
}
