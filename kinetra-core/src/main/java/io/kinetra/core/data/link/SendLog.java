package io.kinetra.core.data.link;

import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Retains the recent routed messages to all peers in the order of their sending, so that a send
 * touches no buffer of its peer and an ack touches no buffer at all. It has one chunk for each
 * tick.
 */
final class SendLog {
  private static final int MAX_SPARE_BYTES = 1 << 20;

  private static final class Chunk {
    final ObjectArrayList<@Nullable RoutedStream> streams = new ObjectArrayList<>();
    final LongArrayList sequences = new LongArrayList();
    final IntArrayList endOffsets = new IntArrayList();
    final WireWriter bytes = new WireWriter(0);

    /** Returns the stream of a message that may still have to be repeated, or null. */
    @Nullable RoutedStream findWaitingStream(int index) {
      RoutedStream stream = streams.get(index);
      return stream != null && !stream.isDropped && sequences.getLong(index) >= stream.ackedSequence
          ? stream
          : null;
    }

    void extractMessage(int index, RoutedStream stream) {
      int start = index == 0 ? 0 : endOffsets.getInt(index - 1);
      byte[] message = Arrays.copyOfRange(bytes.getBuffer(), start, endOffsets.getInt(index));
      stream.addOldMessage(new RoutedStream.Message(sequences.getLong(index), message));
      streams.set(index, null);
    }
  }

  /** Oldest first; the last one is {@link #newest}. */
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(2);

  private Chunk newest = new Chunk();
  private int messageCount;

  SendLog() {
    chunks.add(newest);
  }

  boolean isEmpty() {
    return messageCount == 0;
  }

  void append(RoutedStream stream, long sequence, byte[] buffer, int offset, int length) {
    newest.streams.add(stream);
    newest.sequences.add(sequence);
    newest.endOffsets.add(newest.bytes.writeRawBytes(buffer, offset, length).getLength());
    messageCount++;
  }

  /** Moves the unacknowledged messages of {@code stream} to its own queue. */
  void extractMessages(RoutedStream stream) {
    for (Chunk chunk : chunks) {
      for (int index = 0; index < chunk.streams.size(); index++) {
        if (chunk.streams.get(index) == stream && chunk.findWaitingStream(index) != null) {
          chunk.extractMessage(index, stream);
        }
      }
    }
  }

  /**
   * Starts a chunk, and discards those that are more than {@code maxTickCount} ticks old. A message
   * in them that is still unacknowledged moves to its stream, which {@code timeoutHandler}
   * receives.
   */
  void advanceTick(int maxTickCount, Consumer<RoutedStream> timeoutHandler) {
    Chunk spare = null;
    while (chunks.size() > maxTickCount) {
      Chunk oldest = chunks.getFirst();
      for (int index = 0; index < oldest.streams.size(); index++) {
        RoutedStream stream = oldest.findWaitingStream(index);
        if (stream != null) {
          oldest.extractMessage(index, stream);
          timeoutHandler.accept(stream);
        }
      }
      messageCount -= oldest.streams.size();
      spare = chunks.removeFirst();
    }
    if (isEmpty()) {
      chunks.clear();
      spare = null;
    }
    newest = spare == null || spare.bytes.getLength() > MAX_SPARE_BYTES ? new Chunk() : spare;
    newest.streams.clear();
    newest.sequences.clear();
    newest.endOffsets.clear();
    newest.bytes.clear();
    chunks.add(newest);
  }
}
