package io.kinetra.gateway.server;

import io.kinetra.protocol.Frame;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The output of one WebSocket: its back pressure, its budgets and the order of its close. */
abstract class FrameWriter implements IoThread.Flushable {
  /** The last messages of one watch, which take about {@code expectedLength} bytes to render. */
  record UnrenderedUpdates(int expectedLength, Runnable sender) {}

  static final int MAX_FRAME_HEADER_LENGTH = 10;
  static final int PART_LENGTH = Frame.MAX_PART_LENGTH;

  /** A client with this many bytes of unread responses may send no further requests. */
  private static final int MAX_BACKLOG_LENGTH = 32 << 10;

  final Channel channel;
  final UpdateBudget updateBudget;
  private final IoThread ioThread;
  private final OutputBudget budget;

  private final ChannelFutureListener progressListener;

  /** They wait for the {@link UpdateBudget}, and the close frame waits for them. */
  private final Queue<UnrenderedUpdates> unrenderedUpdates = new ArrayDeque<>(0);

  /** Writes the close, which waits for the last update of an activation. */
  private @Nullable Runnable deferredClose;

  /** The bytes written since the channel became unwritable, during which updates wait. */
  private long backlogLength;

  private boolean isFlushDeferred;

  /** Null unless the channel writes bytes as they are, through Netty's native library. */
  private final @Nullable Socket socket;

  /** False only while the channel's queue is known to be empty. */
  private boolean hasQueuedOutput = true;

  FrameWriter(Channel channel, IoThread ioThread, OutputBudget budget, UpdateBudget updateBudget) {
    this.updateBudget = updateBudget;
    this.budget = budget;
    this.channel = channel;
    this.ioThread = ioThread;
    progressListener = write -> budget.noteProgress(channel);
    socket =
        channel instanceof UnixChannel unix
                && unix.fd() instanceof Socket descriptor
                && channel.pipeline().get(SslHandler.class) == null
            ? descriptor
            : null;
  }

  /** Returns false whenever the channel is writable. */
  abstract boolean hasUnfinishedUpdate();

  /** Writes the next part of the oldest unfinished update. */
  abstract void writeUpdatePart();

  /** Writes something without content, because a client closes a socket that is silent. */
  abstract void writeKeepAlive();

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
    unrenderedUpdates.clear();
    deferredClose = null;
  }

  void writeFrame(WebSocketFrame frame) {
    countBacklog(frame.content().readableBytes());
    writeOutput(frame);
  }

  /** Keeps {@code updates} for the {@link #deferClose} that must follow. */
  final void addLastUpdates(List<UnrenderedUpdates> updates) {
    unrenderedUpdates.addAll(updates);
  }

  final boolean hasUnrenderedUpdate() {
    return !unrenderedUpdates.isEmpty();
  }

  /** Runs {@code close} after the unfinished and unrendered updates, of which there must be one. */
  final void deferClose(Runnable close) {
    deferredClose = close;
    if (!unrenderedUpdates.isEmpty()) {
      scheduleRendering();
    }
  }

  /** Writes a deferred close without the rest of its updates. */
  final void forceDeferredClose() {
    Runnable close = deferredClose;
    if (close != null && channel.isActive()) {
      deferredClose = null;
      unrenderedUpdates.clear();
      close.run();
    }
  }

  final boolean isCloseDeferred() {
    return deferredClose != null;
  }

  private void scheduleRendering() {
    ioThread.schedule(UpdateBudget.RETRY_DELAY_MILLIS, this::renderLastUpdates);
  }

  private void renderLastUpdates() {
    while (!unrenderedUpdates.isEmpty() && channel.isWritable()) {
      int length = Math.max(PART_LENGTH, unrenderedUpdates.element().expectedLength());
      if (!updateBudget.checkCapacity(length, /* isRetry= */ true)) {
        writeKeepAlive();
        break;
      }
      unrenderedUpdates.remove().sender().run();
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
    Runnable close = deferredClose;
    if (close != null && !hasUnfinishedUpdate() && unrenderedUpdates.isEmpty()) {
      deferredClose = null;
      close.run();
    }
  }

  final void writeUpdateParts() {
    while (hasUnfinishedUpdate() && channel.isWritable()) {
      writeUpdatePart();
    }
  }

  /** Returns the bytes that wait in this writer, other than those of updates. */
  long getDeferredLength() {
    return 0;
  }

  final void reportUnsentLength() {
    if (!channel.isWritable() && channel.isActive()) {
      budget.setUnsentLength(channel, getDeferredLength() + channel.bytesBeforeWritable());
    }
  }

  final void countBacklog(int payloadLength) {
    if (!isWritable()) {
      backlogLength += MAX_FRAME_HEADER_LENGTH + payloadLength;
      channel.config().setAutoRead(backlogLength <= MAX_BACKLOG_LENGTH);
    }
  }

  final boolean isWritable() {
    return !hasQueuedOutput || channel.isWritable();
  }

  /**
   * Passes the direct buffer {@code bytes} to the socket now if nothing is queued before it, which
   * spares the pipeline's cache misses. What the socket does not take is queued.
   */
  final void sendOutput(ByteBuffer bytes) {
    if (socket != null && socket.isOpen() && !checkQueuedOutput()) {
      try {
        bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
      } catch (IOException e) {
        var unused = channel.close();
        return;
      }
    }
    if (bytes.hasRemaining()) {
      writeCopy(bytes);
    }
  }

  private boolean checkQueuedOutput() {
    if (hasQueuedOutput) {
      ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
      hasQueuedOutput = queue == null || queue.totalPendingWriteBytes() > 0;
    }
    return hasQueuedOutput;
  }

  final void writeCopy(ByteBuffer bytes) {
    writeOutput(channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes));
  }

  final void writeOutput(Object output) {
    hasQueuedOutput = true;
    var unused =
        channel.isWritable()
            ? channel.write(output, channel.voidPromise())
            : channel.write(output).addListener(progressListener);
    reportUnsentLength();
    deferFlush();
  }

  final void deferFlush() {
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      ioThread.deferFlush(this);
    }
  }

  /** Runs just before each flush, to write what the writer has collected. */
  void prepareFlush() {}

  @Override
  public final void flushOutput() {
    prepareFlush();
    isFlushDeferred = false;
    if (hasQueuedOutput) {
      channel.flush();
    }
  }
}
