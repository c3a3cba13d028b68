package io.kinetra.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The output of the JSON protocol. A browser sees only complete messages, so a client may ask for
 * long ones in parts: it then observes progress, and results can pass a long update. Other clients
 * get a long update in WebSocket fragments, so that none holds a whole copy.
 */
final class JsonWriter extends FrameWriter {
  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int LAST_PART_FLAG = 1;
  private static final int UPDATE_STREAM_FLAG = 2;

  /** Empty whenever the channel is writable. */
  private final Queue<ByteBuffer> unfinishedUpdates = new ArrayDeque<>(0);

  /** They wait for the updates, because no message may come between the fragments of another. */
  private final Queue<byte[]> deferredMessages = new ArrayDeque<>(0);

  private long deferredLength;

  private boolean usesParts;

  JsonWriter(Channel channel, IoThread ioThread, OutputBudget budget, UpdateBudget updateBudget) {
    super(channel, ioThread, budget, updateBudget);
  }

  void setUsesParts(boolean usesParts) {
    this.usesParts = usesParts;
  }

  boolean usesParts() {
    return usesParts;
  }

  @Override
  boolean hasUnfinishedUpdate() {
    return !unfinishedUpdates.isEmpty();
  }

  @Override
  long getDeferredLength() {
    return deferredLength;
  }

  @Override
  void writeKeepAlive() {
    writeOutput(
        new BinaryWebSocketFrame(channel.alloc().ioBuffer(1).writeByte(UPDATE_STREAM_FLAG)));
  }

  @Override
  void releaseBudgets() {
    super.releaseBudgets();
    unfinishedUpdates.forEach(this::releaseUpdate);
    unfinishedUpdates.clear();
    deferredMessages.clear();
  }

  void writeUpdate(byte[] message) {
    if (!deferredMessages.isEmpty()) {
      deferMessage(message);
    } else if (unfinishedUpdates.isEmpty() && message.length <= PART_LENGTH) {
      writeText(message);
    } else {
      updateBudget.addReference(message);
      unfinishedUpdates.add(ByteBuffer.wrap(message));
      writeUpdateParts();
    }
  }

  void writeMessage(byte[] message) {
    countBacklog(message.length);
    if (!usesParts && !unfinishedUpdates.isEmpty()) {
      deferMessage(message);
    } else if (usesParts && message.length > PART_LENGTH) {
      for (ByteBuffer rest = ByteBuffer.wrap(message); rest.hasRemaining(); ) {
        writePart(rest, 0);
      }
    } else {
      writeText(message);
    }
  }

  @Override
  void writeFrame(WebSocketFrame frame) {
    while (frame instanceof CloseWebSocketFrame && !deferredMessages.isEmpty()) {
      writeUpdatePart();
    }
    super.writeFrame(frame);
  }

  /** Returns whether an ended activation's messages are unfinished. */
  boolean isSendingLastUpdate() {
    // Only the end of an activation, and what follows it, is queued behind an unfinished update.
    return unfinishedUpdates.size() > 1 || hasUnrenderedUpdate();
  }

  @Override
  void writeUpdatePart() {
    ByteBuffer rest = unfinishedUpdates.element();
    if (rest.remaining() <= PART_LENGTH) {
      releaseUpdate(unfinishedUpdates.remove());
    }
    writePart(rest, UPDATE_STREAM_FLAG);
    while (unfinishedUpdates.isEmpty() && !deferredMessages.isEmpty()) {
      deferredLength -= deferredMessages.element().length;
      writeText(deferredMessages.remove());
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // It wraps the whole message.
  private void releaseUpdate(ByteBuffer update) {
    updateBudget.removeReference(update.array());
  }

  private void deferMessage(byte[] message) {
    deferredMessages.add(message);
    deferredLength += message.length;
    reportUnsentLength();
  }

  private void writePart(ByteBuffer rest, int streamFlag) {
    int length = Math.min(PART_LENGTH, rest.remaining());
    ByteBuf part = channel.alloc().ioBuffer(1 + length);
    boolean isFirst = rest.position() == 0;
    boolean isLast = length == rest.remaining();
    if (usesParts) {
      part.writeByte(streamFlag | (isLast ? LAST_PART_FLAG : 0));
    }
    part.writeBytes(rest.slice(rest.position(), length));
    rest.position(rest.position() + length);
    if (usesParts) {
      writeOutput(new BinaryWebSocketFrame(part));
    } else {
      writeOutput(
          isFirst
              ? new TextWebSocketFrame(isLast, 0, part)
              : new ContinuationWebSocketFrame(isLast, 0, part));
    }
  }

  /** Frames it here, because Netty's encoder would copy it into a second buffer (RFC 6455, 5.2). */
  private void writeText(byte[] message) {
    ByteBuf frame = channel.alloc().ioBuffer(MAX_FRAME_HEADER_LENGTH + message.length);
    frame.writeByte(FINAL_TEXT_FRAME);
    if (message.length < 126) {
      frame.writeByte(message.length);
    } else if (message.length <= 0xFFFF) {
      frame.writeByte(126).writeShort(message.length);
    } else {
      frame.writeByte(127).writeLong(message.length);
    }
    frame.writeBytes(message);
    // In slices, whose completions show that the client reads.
    while (frame.readableBytes() > 2 * PART_LENGTH) {
      writeOutput(frame.readRetainedSlice(PART_LENGTH));
    }
    writeOutput(frame);
  }
}
