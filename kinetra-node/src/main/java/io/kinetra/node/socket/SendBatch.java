package io.kinetra.node.socket;

import com.sun.jna.Native;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects datagrams for one {@code sendmmsg}. A run of equally long ones to one destination
 * becomes one message, which crosses the kernel's network stack once and is split last (UDP GSO).
 */
final class SendBatch {
  private static final int MAX_MESSAGE_COUNT = 64;
  private static final int MAX_ORDINARY_LENGTH = 1_472;
  private static final int PAYLOAD_CAPACITY = 128 << 10;

  // The kernel's limits on one segmented message.
  private static final int MAX_SEGMENT_COUNT = 64;
  private static final int MAX_MESSAGE_LENGTH = 65_507;

  private final int descriptor;
  private final Channel channel;
  private final MessageVector messages = new MessageVector(MAX_MESSAGE_COUNT, PAYLOAD_CAPACITY);
  private final AtomicLong failureCount = new AtomicLong();
  private boolean isSegmentationEnabled;
  private int messageCount;
  private int payloadEnd;

  // The last message.
  private NodeAddress runDestination = NodeAddress.NONE;
  private int runOffset;
  private int runSegmentLength;
  private int runSegmentCount;

  SendBatch(int descriptor, Channel channel, boolean isSegmentationEnabled) {
    this.descriptor = descriptor;
    this.channel = channel;
    this.isSegmentationEnabled = isSegmentationEnabled;
  }

  long getFailureCount() {
    return failureCount.get();
  }

  void addDatagram(NodeAddress destination, byte[] buffer, int offset, int length) {
    if (messageCount == MAX_MESSAGE_COUNT || payloadEnd + length > PAYLOAD_CAPACITY) {
      flush();
    }
    if (canExtendRun(destination, length)) {
      messages.setSegmentLength(messageCount - 1, runSegmentLength);
      runSegmentCount++;
    } else {
      messages.setDestination(messageCount, destination, channel);
      messages.setSegmentLength(messageCount++, 0);
      runDestination = destination;
      runOffset = payloadEnd;
      runSegmentLength = length;
      runSegmentCount = 1;
    }
    messages.payloads.put(payloadEnd, buffer, offset, length);
    payloadEnd += length;
    messages.setPayload(messageCount - 1, runOffset, payloadEnd - runOffset);
  }

  void flush() {
    int index = 0;
    while (index < messageCount) {
      int sentCount =
          Libc.sendMessages(descriptor, messages.getHeaderAddress(index), messageCount - index);
      if (sentCount <= 0) {
        handleFailure(index, Native.getLastError());
      }
      index += Math.max(sentCount, 1);
    }
    messageCount = 0;
    payloadEnd = 0;
  }

  /** Only the last datagram of a run may be shorter than its first. */
  private boolean canExtendRun(NodeAddress destination, int length) {
    int runLength = payloadEnd - runOffset;
    return isSegmentationEnabled
        && messageCount > 0
        && destination.equals(runDestination)
        && length > 0
        && length <= runSegmentLength
        && runLength == runSegmentCount * runSegmentLength
        && runSegmentCount < MAX_SEGMENT_COUNT
        && runLength + length <= MAX_MESSAGE_LENGTH;
  }

  private void handleFailure(int index, int error) {
    failureCount.incrementAndGet();
    // The device lacks checksum offload, or the path's MTU requires IP fragmentation.
    // A failed jumbo datagram concerns only its own path, whose link returns to ordinary ones.
    if (messages.isSegmented(index)
        && messages.getSentSegmentLength(index) <= MAX_ORDINARY_LENGTH
        && (error == Libc.EIO || error == Libc.EINVAL || error == Libc.EMSGSIZE)) {
      isSegmentationEnabled = false;
    }
  }
}
