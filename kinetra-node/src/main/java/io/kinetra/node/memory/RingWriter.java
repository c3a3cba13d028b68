package io.kinetra.node.memory;

import io.kinetra.core.model.NodeAddress;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This node's ring in the inbox of one peer. While that is missing or unread, it accepts nothing.
 */
final class RingWriter {
  private static final long ATTACH_INTERVAL_NANOS = 1_000_000_000;
  private static final long PROGRESS_INTERVAL_NANOS = 100_000_000;

  final NodeAddress peer;

  /** Whether records wait for {@link #publish}. */
  boolean isDirty;

  private final InboxDirectory directory;
  private final int ownPort;
  private @Nullable Inbox inbox;
  private @Nullable Object fileKey;
  private int ring;
  private long tail;
  private long knownHead;
  private long signalledWaitNumber;
  private long nextCheckNanos;

  /** The tail at the last check, which a live reader has passed by the next one. */
  private long checkedTail;

  private boolean isUnread;

  RingWriter(InboxDirectory directory, int ownPort, NodeAddress peer) {
    this.directory = directory;
    this.ownPort = ownPort;
    this.peer = peer;
  }

  /** Returns whether the peer has an inbox, and looks for one from time to time. */
  boolean checkAttached(long nowNanos) {
    if (inbox != null && !inbox.isOpen()) {
      detach();
      nextCheckNanos = nowNanos;
    }
    if (nowNanos >= nextCheckNanos) {
      if (inbox == null) {
        if (!tryAttach()) {
          detach();
        }
      } else {
        isUnread = inbox.getHead(ring) < checkedTail;
        checkedTail = isUnread ? checkedTail : inbox.getTail(ring);
      }
      nextCheckNanos = nowNanos + (inbox == null ? ATTACH_INTERVAL_NANOS : PROGRESS_INTERVAL_NANOS);
    }
    return inbox != null;
  }

  /** Appends a record, unless the ring is full or nobody reads it. */
  boolean tryWrite(byte[] buffer, int offset, int length, int checksum) {
    Inbox target = inbox;
    if (target == null || isUnread) {
      return false;
    }
    int recordLength = Inbox.getRecordLength(length);
    int index = (int) tail & (Inbox.RING_LENGTH - 1);
    int skippedLength = index + recordLength > Inbox.RING_LENGTH ? Inbox.RING_LENGTH - index : 0;
    long newTail = tail + skippedLength + recordLength;
    if (newTail - knownHead > Inbox.RING_LENGTH) {
      knownHead = target.getHead(ring);
      if (newTail - knownHead > Inbox.RING_LENGTH) {
        return false;
      }
    }
    int position = Inbox.getRingOffset(ring);
    if (skippedLength > 0) {
      target.memory.putInt(position + index, Inbox.WRAP_MARKER);
    } else {
      position += index;
    }
    target.memory.putInt(position, length).putInt(position + Integer.BYTES, checksum);
    target.memory.put(position + Inbox.RECORD_HEADER_LENGTH, buffer, offset, length);
    tail = newTail;
    return true;
  }

  /** Shows the written records to the peer; returns whether it sleeps and needs a wake-up. */
  boolean publish() {
    isDirty = false;
    if (inbox == null) {
      return false;
    }
    // The peer announces its sleep first and reads the tails second, so one side sees the other.
    inbox.setTail(ring, tail);
    long waitNumber = inbox.getWaitNumber();
    if (waitNumber == 0 || waitNumber == signalledWaitNumber) {
      return false;
    }
    signalledWaitNumber = waitNumber;
    return true;
  }

  /** Releases the memory of an inbox that its peer has closed, or that is deleted and unread. */
  void detachIfAbandoned() {
    if (inbox != null
        && (!inbox.isOpen()
            || (isUnread && !Objects.equals(fileKey, directory.findFileKey(peer))))) {
      detach();
    }
  }

  private void detach() {
    if (inbox != null) {
      inbox.close();
      inbox = null;
    }
  }

  private boolean tryAttach() {
    fileKey = directory.findFileKey(peer);
    if (fileKey == null || !directory.hasFreeSpace()) {
      return false;
    }
    try (FileChannel channel = directory.openInbox(peer)) {
      Inbox found = Inbox.tryMap(channel);
      inbox = found;
      ring = found == null ? -1 : found.claimRing(ownPort);
      if (found == null || ring < 0) {
        return false;
      }
      tail = found.getTail(ring);
      if (tail == 0 && ring >= Inbox.PREALLOCATED_RING_COUNT) {
        Inbox.allocatePages(channel, Inbox.getRingOffset(ring), Inbox.RING_LENGTH);
      }
      knownHead = found.getHead(ring);
      checkedTail = 0;
      signalledWaitNumber = 0;
      isUnread = false;
      return true;
    } catch (IOException e) {
      return false; // The socket reaches the peer as well.
    }
  }
}
