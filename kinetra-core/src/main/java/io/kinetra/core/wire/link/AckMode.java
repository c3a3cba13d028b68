package io.kinetra.core.wire.link;

import java.util.List;

/** How soon the sender of a datagram expects its acknowledgement. */
public enum AckMode {
  /**
   * Within {@code link.lazy_ack_delay}. The datagram is the first to acknowledge urgent data, so if
   * it is lost, the peer's probe reveals that.
   */
  LAZY,
  /** Within {@code link.ack_delay}. */
  DELAYED,
  /** In the next poll, because the sender's window is filling. */
  IMMEDIATE,
  /** In the next poll, because the sender's retransmission timer has expired. */
  PROBE;

  static final List<AckMode> ALL = List.of(values());
}
