package io.kinetra.core.data.migration;

import io.kinetra.core.data.ClusterContext;
import io.kinetra.core.data.DataSender;
import io.kinetra.core.wire.Envelope;

/** Limits the bytes in all {@link MessageBuffer}s of one direction, and in each of them. */
final class BufferBudget {
  private static final long MAX_BYTES = 32 << 20;

  private final ClusterContext cluster;
  private final DataSender sender;
  private long usedBytes;

  BufferBudget(ClusterContext cluster, DataSender sender) {
    this.cluster = cluster;
    this.sender = sender;
  }

  /** Adds a message to {@code buffer} if there is room. */
  boolean tryAdd(MessageBuffer buffer, int slot, Envelope envelope) {
    int previousLength = buffer.getLength();
    if (usedBytes >= MAX_BYTES || sender.isOversized(previousLength + envelope.payload().length)) {
      return false;
    }
    buffer.add(cluster.getView(), slot, envelope);
    usedBytes += buffer.getLength() - previousLength;
    return true;
  }

  void release(MessageBuffer buffer) {
    usedBytes -= buffer.getLength();
  }
}
