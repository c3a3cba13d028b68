package io.kinetra.core.control.membership;

import io.kinetra.core.codec.MalformedMessageException;
import java.util.List;

/** The first byte after the datagram header, which is the ordinal plus one. Append only. */
enum MessageType {
  PING,
  ACK,
  PROBE_REQUEST,
  INDIRECT_ACK,
  NOTICE,
  GOSSIP,
  SYNC_REQUEST,
  SYNC_REPLY,
  STALL_REPORT,
  PATH_PROBE,
  PATH_PROBE_ACK;

  /** The highest type byte reserved for this package. */
  static final int MAX_CODE = 63;

  private static final List<MessageType> VALUES = List.of(values());

  static MessageType fromCode(int code) {
    if (code < 1 || code > VALUES.size()) {
      throw new MalformedMessageException("type=" + code + " must be in 1.." + VALUES.size());
    }
    return VALUES.get(code - 1);
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is the wire format.
  int getCode() {
    return ordinal() + 1;
  }
}
