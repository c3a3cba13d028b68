package io.kinetra.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The output of one WebSocket. A browser sees only complete messages, so a client may ask for long
 * ones in parts: it then observes progress, and results can pass a long update. Other clients get a
 * long update in WebSocket fragments, so that none holds a whole copy.
 */
final class FrameWriter {
  /** The last messages of one watch, which take about {@code expectedLength} bytes to render. */
  record UnrenderedUpdates(int expectedLength, Supplier<List<byte[]>> renderer) {}

  private static final int FINAL_TEXT_FRAME = 0x81;
  private static final int MAX_FRAME_HEADER_LENGTH = 10;
  static final int PART_LENGTH = 16 << 10;
  private static final int LAST_PART_FLAG = 1;
  private static final int UPDATE_STREAM_FLAG = 2;

  /** A client with this many bytes of unread responses may send no further requests. */
  private static final int MAX_BACKLOG_LENGTH = 32 << 10;

  private final Channel channel;
  private final IoThread ioThread;
  private final OutputBudget budget;
  private final UpdateBudget updateBudget;
  private final Runnable flush = this::flushOutput;
  private final ChannelFutureListener progressListener;

  /** Empty whenever the channel is writable. */
  private final Queue<ByteBuffer> unfinishedUpdates = new ArrayDeque<>(0);

  /** They wait for the updates, because no message may come between the fragments of another. */
  private final Queue<byte[]> deferredMessages = new ArrayDeque<>(0);

  private long deferredLength;

  /** They wait for the {@link UpdateBudget}, and the close frame waits for them. */
  private final Queue<UnrenderedUpdates> unrenderedUpdates = new ArrayDeque<>(0);

  /** The close frame, while it waits for the last update of an activation. */
  private @Nullable WebSocketFrame deferredClose;

  /** The bytes written since the channel became unwritable, during which updates wait. */
  private long backlogLength;

  private boolean usesParts;
  private boolean isFlushDeferred;

  FrameWriter(Channel channel, IoThread ioThread, OutputBudget budget, UpdateBudget updateBudget) {
    this.updateBudget = updateBudget;
    this.budget = budget;
    this.channel = channel;
    this.ioThread = ioThread;
    progressListener = write -> budget.noteProgress(channel);
  }

  void setUsesParts(boolean usesParts) {
    this.usesParts = usesParts;
  }

  /** Updates alone can keep the channel unwritable, so only a backlog stops the reading. */
  void handleWritable() {
    backlogLength = 0;
    budget.releaseChannel(channel);
    channel.config().setAutoRead(true);
    writeUpdateParts();
  }

  /** Runs when the channel has closed. */
  void releaseBudgets() {
    budget.releaseChannel(channel);
    unfinishedUpdates.forEach(this::releaseUpdate);
    unfinishedUpdates.clear();
    unrenderedUpdates.clear();
    deferredMessages.clear();
    if (deferredClose != null) {
      deferredClose.release();
      deferredClose = null;
    }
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

  void writeFrame(WebSocketFrame frame) {
    while (frame instanceof CloseWebSocketFrame && !deferredMessages.isEmpty()) {
      writeUpdatePart();
    }
    countBacklog(frame.content().readableBytes());
    writeOutput(frame);
  }

  /**
   * Keeps {@code updates} for the {@link #deferClose} that must follow, if the client takes parts.
   */
  void addLastUpdates(List<UnrenderedUpdates> updates) {
    if (usesParts) {
      unrenderedUpdates.addAll(updates);
    }
  }

  /** Returns whether an ended activation's messages are unfinished, and others can pass them. */
  boolean isSendingLastUpdateInParts() {
    // Only the end of an activation, and what follows it, is queued behind an unfinished update.
    return usesParts && (unfinishedUpdates.size() > 1 || !unrenderedUpdates.isEmpty());
  }

  /**
   * Writes {@code frame} after the unfinished and unrendered updates, of which there must be at
   * least one.
   */
  void deferClose(CloseWebSocketFrame frame) {
    deferredClose = frame;
    if (!unrenderedUpdates.isEmpty()) {
      scheduleRendering();
    }
  }

  private void scheduleRendering() {
    var unused =
        channel
            .eventLoop()
            .schedule(
                () -> ioThread.execute(this::renderLastUpdates),
                UpdateBudget.RETRY_DELAY_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private void renderLastUpdates() {
    while (!unrenderedUpdates.isEmpty() && channel.isWritable()) {
      int length = Math.max(PART_LENGTH, unrenderedUpdates.element().expectedLength());
      if (!updateBudget.checkCapacity(length, /* isRetry= */ true)) {
        // An empty part, because a client closes a socket that is silent.
        writeOutput(
            new BinaryWebSocketFrame(channel.alloc().ioBuffer(1).writeByte(UPDATE_STREAM_FLAG)));
        break;
      }
      unrenderedUpdates.remove().renderer().get().forEach(this::writeUpdate);
    }
    if (!unrenderedUpdates.isEmpty()) {
      scheduleRendering();
    } else if (channel.isWritable()) {
      continueClose();
    }
  }

  /** Runs in place of {@link #handleWritable} after the close frame was passed to this writer. */
  void continueClose() {
    if (deferredClose != null) {
      handleWritable();
    }
    WebSocketFrame frame = deferredClose;
    if (frame != null && unfinishedUpdates.isEmpty() && unrenderedUpdates.isEmpty()) {
      deferredClose = null;
      writeOutput(frame);
    }
  }

  private void writeUpdateParts() {
    while (!unfinishedUpdates.isEmpty() && channel.isWritable()) {
      writeUpdatePart();
    }
  }

  private void writeUpdatePart() {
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

  private void reportUnsentLength() {
    if (!channel.isWritable() && channel.isActive()) {
      budget.setUnsentLength(channel, deferredLength + channel.bytesBeforeWritable());
    }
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

  private void countBacklog(int payloadLength) {
    if (!channel.isWritable()) {
      backlogLength += MAX_FRAME_HEADER_LENGTH + payloadLength;
      channel.config().setAutoRead(backlogLength <= MAX_BACKLOG_LENGTH);
    }
  }

  private void writeOutput(Object output) {
    var unused =
        channel.isWritable()
            ? channel.write(output, channel.voidPromise())
            : channel.write(output).addListener(progressListener);
    reportUnsentLength();
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      ioThread.deferFlush(flush);
    }
  }

  private void flushOutput() {
    isFlushDeferred = false;
    channel.flush();
  }
}
