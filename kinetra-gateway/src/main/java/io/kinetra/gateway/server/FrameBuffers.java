package io.kinetra.gateway.server;

import io.kinetra.protocol.FrameOutput;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The buffers in which one I/O thread builds the messages of the binary protocol. */
final class FrameBuffers {
  private static final int FINAL_BINARY_FRAME = 0x82;
  private static final int MAX_SHORT_LENGTH = 125;
  private static final int TWO_BYTE_LENGTH_MARK = 126;

  /** A WebSocket message with a length of two bytes, and its header (RFC 6455, 5.2). */
  private static final int MAX_MESSAGE_LENGTH = 4 + 0xFFFF;

  private static final int MAX_IDLE_COUNT = 512;
  private static final int MAX_IDLE_LENGTH = 4 << 10;

  /** A stack, because the last one is most likely to be in the cache. */
  private final Deque<FrameOutput> idleOutputs = new ArrayDeque<>();

  private @Nullable ByteBuffer message;

  FrameOutput acquireOutput() {
    return idleOutputs.isEmpty() ? new FrameOutput() : idleOutputs.pop();
  }

  /** Releases {@code output}, and returns its WebSocket message, valid until the next call. */
  ByteBuffer finishMessage(FrameOutput output) {
    if (message == null) {
      message = ByteBuffer.allocateDirect(MAX_MESSAGE_LENGTH);
    }
    int length = output.getLength();
    message.clear().put((byte) FINAL_BINARY_FRAME);
    if (length <= MAX_SHORT_LENGTH) {
      message.put((byte) length);
    } else {
      message.put((byte) TWO_BYTE_LENGTH_MARK).putShort((short) length);
    }
    message.put(output.getFrames()).flip();
    if (length <= MAX_IDLE_LENGTH && idleOutputs.size() < MAX_IDLE_COUNT) {
      idleOutputs.push(output.clear());
    }
    return message;
  }
}
