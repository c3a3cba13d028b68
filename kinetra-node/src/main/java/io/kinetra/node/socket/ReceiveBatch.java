package io.kinetra.node.socket;

/** Iterates over the datagrams of one {@code recvmmsg}, splitting those that the kernel merged. */
final class ReceiveBatch {
  private static final int MAX_MESSAGE_COUNT = 16;
  private static final int MAX_MESSAGE_LENGTH = 1 << 16;

  /** Slightly more than a message, so that the buffers do not share cache sets. */
  private static final int STRIDE = MAX_MESSAGE_LENGTH + 256;

  private final int descriptor;
  private final MessageVector messages =
      new MessageVector(MAX_MESSAGE_COUNT, MAX_MESSAGE_COUNT * STRIDE);
  private int messageCount;
  private int messageIndex;
  private int readLength;

  ReceiveBatch(int descriptor) {
    this.descriptor = descriptor;
    for (int index = 0; index < MAX_MESSAGE_COUNT; index++) {
      messages.setPayload(index, index * STRIDE, MAX_MESSAGE_LENGTH);
      messages.prepareReceive(index);
    }
  }

  /**
   * Implements {@link UdpSocket#receive}; a batch that is not full shows that the socket is empty.
   */
  int readDatagram(byte[] buffer) {
    if (messageIndex == messageCount) {
      boolean isSocketEmpty = messageCount > 0 && messageCount < MAX_MESSAGE_COUNT;
      messageIndex = 0;
      // On an unconnected UDP socket every error, like EAGAIN, is transient.
      messageCount =
          isSocketEmpty
              ? 0
              : Math.max(
                  0,
                  Libc.receiveMessages(
                      descriptor, messages.getHeaderAddress(0), MAX_MESSAGE_COUNT));
      if (messageCount == 0) {
        return -1;
      }
    }
    int remainingLength = messages.getReceivedLength(messageIndex) - readLength;
    int length = Math.min(messages.getReceivedSegmentLength(messageIndex), remainingLength);
    int copiedLength = Math.min(length, buffer.length);
    messages.payloads.get(messageIndex * STRIDE + readLength, buffer, 0, copiedLength);
    readLength += length;
    if (length == remainingLength) {
      messages.prepareReceive(messageIndex++);
      readLength = 0;
    }
    return copiedLength;
  }
}
