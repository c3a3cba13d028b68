package io.kinetra.gateway.server;

import io.kinetra.protocol.FrameOutput;
import io.kinetra.protocol.GatewayFrame;
import io.netty.buffer.ByteBuf;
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
  private static final int FINAL_BINARY_FRAME = 0x82;

  /** The header of a WebSocket message of up to 65,535 bytes (RFC 6455, 5.2). */
  private static final int HEADER_LENGTH = 4;

  /** A long body, and the frame that carries its last part. */
  private static final class LongFrame {
    final long channelNumber;
    final byte[] body;
    final Function<byte[], GatewayFrame> toFrame;
    int offset;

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

  private final FrameOutput encoder;
  private final Supplier<GatewayFrame> pingSource;
  private final Queue<LongFrame> unfinishedUpdates = new ArrayDeque<>(0);
  private @Nullable ByteBuf message;
  private Runnable flushListener = () -> {};

  BinaryWriter(
      Channel channel,
      GatewayContext gateway,
      IoThread ioThread,
      Supplier<GatewayFrame> pingSource) {
    super(channel, ioThread, gateway.outputBudget, gateway.updateBudget);
    this.pingSource = pingSource;
    encoder = ioThread.frameEncoder;
  }

  /** Lets {@code listener} add frames to each flush. */
  void setFlushListener(Runnable listener) {
    flushListener = listener;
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
  void writeUpdate(long channelNumber, byte[] body, Function<byte[], GatewayFrame> toFrame) {
    if (unfinishedUpdates.isEmpty() && body.length <= PART_LENGTH) {
      appendFrame(toFrame.apply(body));
    } else {
      updateBudget.addReference(body);
      unfinishedUpdates.add(new LongFrame(channelNumber, body, toFrame));
      writeUpdateParts();
    }
  }

  @Override
  boolean hasUnfinishedUpdate() {
    return !unfinishedUpdates.isEmpty();
  }

  /** Returns whether the last update of an ended activation is unfinished. */
  boolean isSendingLastUpdate() {
    return unfinishedUpdates.size() > 1 || hasUnrenderedUpdate();
  }

  @Override
  void writeUpdatePart() {
    LongFrame update = unfinishedUpdates.element();
    if (update.isAtLastPart()) {
      updateBudget.removeReference(unfinishedUpdates.remove().body);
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
    flushListener.run();
    finishMessage();
  }

  @Override
  void releaseBudgets() {
    super.releaseBudgets();
    unfinishedUpdates.forEach(update -> updateBudget.removeReference(update.body));
    unfinishedUpdates.clear();
  }

  /** Returns the length of {@code frame}. The deferred flush releases the buffer in any case. */
  private int appendFrame(GatewayFrame frame) {
    ByteBuffer bytes = encoder.clear().writeFrame(frame).getFrames();
    int length = bytes.remaining();
    if (message == null) {
      message =
          channel
              .alloc()
              .ioBuffer(Math.max(256, HEADER_LENGTH + length))
              .writerIndex(HEADER_LENGTH);
      deferFlush();
    }
    if (message.writeBytes(bytes).readableBytes() >= PART_LENGTH) {
      finishMessage();
    }
    return length;
  }

  private void finishMessage() {
    ByteBuf finished = message;
    if (finished == null) {
      return;
    }
    message = null;
    int length = finished.readableBytes() - HEADER_LENGTH;
    if (length < 126) {
      finished.setByte(2, FINAL_BINARY_FRAME).setByte(3, length).readerIndex(2);
    } else {
      finished.setByte(0, FINAL_BINARY_FRAME).setByte(1, 126).setShort(2, length);
    }
    writeOutput(finished);
  }
}
