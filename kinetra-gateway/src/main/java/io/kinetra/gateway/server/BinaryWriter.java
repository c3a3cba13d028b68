package io.kinetra.gateway.server;

import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.GatewayFrame;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The output of the binary protocol. The frames between two flushes share a WebSocket message. */
final class BinaryWriter extends FrameWriter {
  /** A long body, and the frame that carries its last part. */
  private static final class LongFrame {
    final long channelNumber;
    final byte[] body;
    final Function<byte[], GatewayFrame> toFrame;
    int offset;
    boolean isEvent;

    LongFrame(long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame) {
      this.channelNumber = channelNumber;
      this.body = body;
      this.toFrame = toFrame;
    }

    boolean isAtLastPart() {
      return body.length - offset <= PART_LENGTH;
    }

    GatewayFrame takeFrame() {
      if (isAtLastPart()) {
        return toFrame.apply(offset == 0 ? body : Arrays.copyOfRange(body, offset, body.length));
      }
      offset += PART_LENGTH;
      return new GatewayFrame.Part(
          channelNumber, Arrays.copyOfRange(body, offset - PART_LENGTH, offset));
    }
  }

  private final FrameBuffers buffers;
  private final Supplier<GatewayFrame> pingSource;
  private final Queue<LongFrame> unfinishedUpdates = new ArrayDeque<>(0);
  private @Nullable FrameOutput message;
  private boolean isListenerDue;

  /** Equals {@code !unfinishedUpdates.isEmpty()}, without its cache misses. */
  private boolean hasUnfinishedUpdate;

  private Runnable flushListener = () -> {};

  BinaryWriter(
      Channel channel,
      GatewayContext gateway,
      IoThread ioThread,
      Supplier<GatewayFrame> pingSource) {
    super(channel, ioThread, gateway.outputBudget, gateway.updateBudget);
    this.pingSource = pingSource;
    buffers = ioThread.frameBuffers;
  }

  void setFlushListener(Runnable listener) {
    flushListener = listener;
  }

  /** Lets the flush listener add frames to the next flush, but causes none. */
  void requestListener() {
    isListenerDue = true;
  }

  /** Causes a flush unless one has followed {@link #requestListener}. */
  void flushIfListenerDue() {
    if (isListenerDue) {
      deferFlush();
    }
  }

  /** Writes a frame without a body. It may pass unfinished updates. */
  void writeMessage(GatewayFrame frame) {
    countBacklog(appendFrame(frame));
  }

  /** Writes the frame of a reply, after the parts that its {@code body} needs. */
  void writeReply(long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame) {
    LongFrame reply = new LongFrame(channelNumber, body, toFrame);
    while (!reply.isAtLastPart()) {
      writeMessage(reply.takeFrame());
    }
    writeMessage(reply.takeFrame());
  }

  /**
   * Writes a watch's frame after the unfinished ones, and its parts as fast as the client reads.
   */
  void writeUpdate(
      long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame, boolean isEvent) {
    if (!hasUnfinishedUpdate && body.length <= PART_LENGTH) {
      appendFrame(toFrame.apply(body));
    } else {
      updateBudget.addReference(body);
      LongFrame frame = new LongFrame(channelNumber, body, toFrame);
      frame.isEvent = isEvent;
      unfinishedUpdates.add(frame);
      hasUnfinishedUpdate = true;
      writeUpdateParts();
    }
  }

  @Override
  boolean hasUnfinishedUpdate() {
    return hasUnfinishedUpdate;
  }

  /**
   * Returns whether the last update of an ended activation is unfinished. Only that and events
   * queue behind another frame, and the next gateway repeats the events.
   */
  boolean isSendingLastUpdate() {
    return unfinishedUpdates.stream().skip(1).anyMatch(frame -> !frame.isEvent)
        || hasUnrenderedUpdate();
  }

  @Override
  void writeUpdatePart() {
    LongFrame update = unfinishedUpdates.element();
    if (update.isAtLastPart()) {
      updateBudget.removeReference(unfinishedUpdates.remove().body);
      hasUnfinishedUpdate = !unfinishedUpdates.isEmpty();
    }
    appendFrame(update.takeFrame());
  }

  @Override
  void writeKeepAlive() {
    appendFrame(pingSource.get());
  }

  @Override
  void writeFrame(WebSocketFrame frame) {
    finishMessage();
    super.writeFrame(frame);
  }

  @Override
  void prepareFlush() {
    if (isListenerDue) {
      isListenerDue = false;
      flushListener.run();
    }
    if (message != null) {
      sendOutput(takeMessage(message));
    }
  }

  @Override
  void releaseBudgets() {
    super.releaseBudgets();
    unfinishedUpdates.forEach(update -> updateBudget.removeReference(update.body));
    unfinishedUpdates.clear();
    hasUnfinishedUpdate = false;
  }

  /**
   * Returns the length of {@code frame}. It joins no message that would exceed a part, because a
   * client sees only whole messages, and takes the time of a longer one for silence.
   */
  private int appendFrame(GatewayFrame frame) {
    if (message == null) {
      message = buffers.acquireOutput();
      deferFlush();
    }
    int startLength = message.getLength();
    int endLength = message.writeFrame(frame).getLength();
    if (endLength > PART_LENGTH && startLength > 0) {
      message.truncate(startLength);
      finishMessage();
      return appendFrame(frame);
    }
    if (endLength >= PART_LENGTH) {
      finishMessage();
    }
    return endLength - startLength;
  }

  private void finishMessage() {
    if (message != null) {
      writeCopy(takeMessage(message));
    }
  }

  private ByteBuffer takeMessage(FrameOutput finished) {
    message = null;
    return buffers.finishMessage(finished);
  }
}
