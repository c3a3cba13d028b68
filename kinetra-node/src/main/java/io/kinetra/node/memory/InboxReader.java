package io.kinetra.node.memory;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rings of this node's inbox in passes, each ring up to where its tail was when its turn
 * began.
 */
final class InboxReader {
  private final Inbox inbox;
  private final NodeAddress address;
  private final long[] heads = new long[Inbox.MAX_RING_COUNT];
  private final @Nullable NodeAddress[] senders = new NodeAddress[Inbox.MAX_RING_COUNT];
  private int ring = -1;
  private long endPosition;

  InboxReader(Inbox inbox, NodeAddress address) {
    this.inbox = inbox;
    this.address = address;
  }

  /**
   * Copies the checksum and the datagram of the next record to {@code buffer}, and returns their
   * length. Returns -1 at the end of a pass.
   */
  int readRecord(byte[] buffer, int offset) {
    while ((ring >= 0 && heads[ring] < endPosition) || advanceRing()) {
      int index = (int) heads[ring] & (Inbox.RING_LENGTH - 1);
      int position = Inbox.getRingOffset(ring) + index;
      int length = inbox.memory.getInt(position);
      if (length < 0
          || length > Transport.JUMBO_DATAGRAM_LENGTH
          || index + Inbox.getRecordLength(length) > Inbox.RING_LENGTH) {
        heads[ring] =
            length == Inbox.WRAP_MARKER ? heads[ring] + Inbox.RING_LENGTH - index : endPosition;
        inbox.setHead(ring, heads[ring]);
        continue;
      }
      inbox.memory.get(position + Integer.BYTES, buffer, offset, Integer.BYTES + length);
      heads[ring] += Inbox.getRecordLength(length);
      inbox.setHead(ring, heads[ring]);
      return Integer.BYTES + length;
    }
    return -1;
  }

  /** Returns the sender of the last record. */
  NodeAddress getSender() {
    NodeAddress sender = senders[ring];
    if (sender == null) {
      sender = address.withPort(inbox.getPort(ring));
      senders[ring] = sender;
    }
    return sender;
  }

  boolean isEmpty() {
    return findUnreadRing(0) < 0;
  }

  private boolean advanceRing() {
    ring = findUnreadRing(ring + 1);
    endPosition = ring < 0 ? 0 : inbox.getTail(ring);
    return ring >= 0;
  }

  private int findUnreadRing(int firstRing) {
    int ringCount = inbox.getRingCount();
    for (int index = firstRing; index < ringCount; index++) {
      if (inbox.getTail(index) > heads[index]) {
        return index;
      }
    }
    return -1;
  }
}
