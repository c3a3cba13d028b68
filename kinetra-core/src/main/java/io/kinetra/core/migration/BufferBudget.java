package io.kinetra.core.migration;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataPlane;
import io.kinetra.core.data.routing.Envelope;

/** Limits the bytes in all {@link MessageBuffer}s of one direction, and in each of them. */
final class BufferBudget {
  private static final long MAX_BYTES = 32 << 20;

  private final DataPlane plane;
  private long usedBytes;

  BufferBudget(DataPlane plane) {
    this.plane = plane;
  }

  /** Adds a message to {@code buffer} if there is room. */
  boolean tryAdd(MessageBuffer buffer, int slot, Envelope envelope, WireReader payload) {
    int previousLength = buffer.getLength();
    if (usedBytes >= MAX_BYTES || plane.isOversized(previousLength + payload.getRemaining())) {
      return false;
    }
    buffer.add(plane.getView(), slot, envelope, payload);
    usedBytes += buffer.getLength() - previousLength;
    return true;
  }

  void release(MessageBuffer buffer) {
    usedBytes -= buffer.getLength();
  }
}
