package io.kinetra.node.socket;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Channel;
import java.nio.ByteBuffer;

/**
 * An array of {@code struct mmsghdr} with its payload memory. Each message has one {@code iovec},
 * one {@code sockaddr} and room for one control message, which holds a segment length.
 */
final class MessageVector {
  private static final int MMSGHDR_LENGTH = 64;
  private static final int MSG_NAME = 0;
  private static final int MSG_NAMELEN = 8;
  private static final int MSG_IOV = 16;
  private static final int MSG_IOVLEN = 24;
  private static final int MSG_CONTROL = 32;
  private static final int MSG_CONTROLLEN = 40;
  private static final int MSG_LEN = 56;

  // Offsets within the structures that one header points to.
  private static final int IOV_BASE = 0;
  private static final int IOV_LEN = 8;
  private static final int SOCKADDR = 64;
  private static final int CMSG_LEN = 32;
  private static final int CMSG_LEVEL = 40;
  private static final int CMSG_TYPE = 44;
  private static final int CMSG_DATA = 48;
  private static final int CMSG_SPACE = 24;
  private static final int DETAIL_LENGTH = 96;

  final ByteBuffer payloads;
  private final ByteBuffer headers;
  private final ByteBuffer details;
  private final long payloadsAddress;
  private final long headersAddress;
  private final long detailsAddress;

  MessageVector(int messageCount, int payloadLength) {
    payloads = Libc.allocateBuffer(payloadLength);
    headers = Libc.allocateBuffer(messageCount * MMSGHDR_LENGTH);
    details = Libc.allocateBuffer(messageCount * DETAIL_LENGTH);
    payloadsAddress = Libc.getAddress(payloads);
    headersAddress = Libc.getAddress(headers);
    detailsAddress = Libc.getAddress(details);
    for (int index = 0; index < messageCount; index++) {
      long detailAddress = detailsAddress + (long) index * DETAIL_LENGTH;
      headers.putLong(index * MMSGHDR_LENGTH + MSG_IOV, detailAddress + IOV_BASE);
      headers.putLong(index * MMSGHDR_LENGTH + MSG_IOVLEN, 1);
      headers.putLong(index * MMSGHDR_LENGTH + MSG_CONTROL, detailAddress + CMSG_LEN);
    }
  }

  long getHeaderAddress(int index) {
    return headersAddress + (long) index * MMSGHDR_LENGTH;
  }

  void setPayload(int index, int offset, int length) {
    details.putLong(index * DETAIL_LENGTH + IOV_BASE, payloadsAddress + offset);
    details.putLong(index * DETAIL_LENGTH + IOV_LEN, length);
  }

  void setDestination(int index, NodeAddress address, Channel channel) {
    headers.putLong(
        index * MMSGHDR_LENGTH + MSG_NAME,
        detailsAddress + (long) index * DETAIL_LENGTH + SOCKADDR);
    int length = Libc.putSocketAddress(details, index * DETAIL_LENGTH + SOCKADDR, address, channel);
    headers.putInt(index * MMSGHDR_LENGTH + MSG_NAMELEN, length);
  }

  /**
   * Makes the kernel split the payload into datagrams of {@code length} bytes; 0 sends it whole.
   */
  void setSegmentLength(int index, int length) {
    headers.putLong(index * MMSGHDR_LENGTH + MSG_CONTROLLEN, length == 0 ? 0 : CMSG_SPACE);
    if (length != 0) {
      int offset = index * DETAIL_LENGTH;
      details.putLong(offset + CMSG_LEN, CMSG_DATA - CMSG_LEN + Short.BYTES);
      details
          .putInt(offset + CMSG_LEVEL, Libc.SOL_UDP)
          .putInt(offset + CMSG_TYPE, Libc.UDP_SEGMENT);
      details.putShort(offset + CMSG_DATA, (short) length);
    }
  }

  int getSentSegmentLength(int index) {
    return Short.toUnsignedInt(details.getShort(index * DETAIL_LENGTH + CMSG_DATA));
  }

  boolean isSegmented(int index) {
    return headers.getLong(index * MMSGHDR_LENGTH + MSG_CONTROLLEN) != 0;
  }

  /** Restores the room for a control message, which a receive overwrites with the used length. */
  void prepareReceive(int index) {
    headers.putLong(index * MMSGHDR_LENGTH + MSG_CONTROLLEN, CMSG_SPACE);
  }

  int getReceivedLength(int index) {
    return headers.getInt(index * MMSGHDR_LENGTH + MSG_LEN);
  }

  /** Returns the length of the datagrams in a received message; the last one may be shorter. */
  int getReceivedSegmentLength(int index) {
    // UDP_GRO is the only control message that the socket enables.
    return isSegmented(index)
        ? details.getInt(index * DETAIL_LENGTH + CMSG_DATA)
        : getReceivedLength(index);
  }
}
