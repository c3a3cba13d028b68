package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ClusterState;

/** The stream from a node to itself, delivered during a poll so that a send never reenters. */
final class Loopback {
  /**
   * The batches per poll, bounded so that messages that cause messages cannot starve the socket.
   */
  private static final int MAX_BATCH_COUNT = 4;

  private static final int MAX_RETAINED_LENGTH = 4 << 20;

  private final LinkListener listener;
  private final WireReader batchReader = new WireReader();
  private final WireReader messageReader = new WireReader();
  private WireWriter pending = new WireWriter();
  private WireWriter spare = new WireWriter();
  private long sentCount;
  private long finishedCount;

  Loopback(LinkListener listener) {
    this.listener = listener;
  }

  int getQueuedBytes() {
    return pending.getLength();
  }

  boolean hasMessages() {
    return finishedCount < sentCount;
  }

  AckBarrier createBarrier() {
    long endCount = sentCount;
    return () -> finishedCount >= endCount;
  }

  void enqueue(byte[] buffer, int offset, int length) {
    pending.writeInt(length).writeRawBytes(buffer, offset, length);
    sentCount++;
  }

  void discardMessages() {
    pending = new WireWriter();
    finishedCount = sentCount;
  }

  void deliverMessages(ClusterState state, LinkCounters counters) {
    for (int i = 0; i < MAX_BATCH_COUNT && pending.getLength() > 0; i++) {
      WireWriter batch = pending;
      pending = spare;
      batchReader.wrap(batch.getBuffer(), 0, batch.getLength());
      while (batchReader.getRemaining() > 0) {
        int length = batchReader.readInt();
        messageReader.wrap(batch.getBuffer(), batchReader.skip(length), length);
        finishedCount++;
        counters.receivedMessageCount++;
        listener.onMessage(state.selfSlot(), state.refutation(), messageReader);
      }
      spare = batch.getBuffer().length > MAX_RETAINED_LENGTH ? new WireWriter() : batch.clear();
    }
  }
}
