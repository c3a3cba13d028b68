package io.kinetra.recording;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The activations that run when a segment begins, which a reader needs if it has no earlier one.
 * They are collected over the turns before that: from a scan, and from the events during it. The
 * writer thread then keeps the last record of each activation.
 */
final class ActorBaseline implements EventSink {
  private static final int MAX_CHUNK_RECORD_COUNT = 4_096;

  /** Consecutive records. That of an activation that does not run has no bytes. */
  private static final class Chunk {
    final LongArrayList tokens = new LongArrayList();
    final IntArrayList offsets = IntArrayList.of(0);
    final WireWriter bytes = new WireWriter();
  }

  private final List<Chunk> chunks = new ArrayList<>(List.of(new Chunk()));
  private final EventEncoder encoder =
      new EventEncoder(
          (type, record) ->
              getLastChunk().bytes.writeRawBytes(record.getBuffer(), 0, record.getLength()));

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    if (getLastChunk().tokens.size() == MAX_CHUNK_RECORD_COUNT) {
      chunks.add(new Chunk());
    }
    if (event == ActorEvent.STARTED || event == ActorEvent.RESUMED) {
      encoder.onActor(nowNanos, kindName, key, fencingToken, generation, ActorEvent.STARTED, null);
    }
    Chunk chunk = getLastChunk();
    chunk.tokens.add(fencingToken);
    chunk.offsets.add(chunk.bytes.getLength());
  }

  /** Returns the payload of {@link EntryType#RUNNING_ACTORS}, once, and on any thread. */
  WireWriter takePayload() {
    WireWriter payload =
        new WireWriter(chunks.stream().mapToInt(chunk -> chunk.bytes.getLength()).sum());
    LongSet seenTokens =
        new LongOpenHashSet(chunks.stream().mapToInt(chunk -> chunk.tokens.size()).sum());
    while (!chunks.isEmpty()) {
      Chunk chunk = chunks.remove(chunks.size() - 1);
      for (int index = chunk.tokens.size() - 1; index >= 0; index--) {
        if (seenTokens.add(chunk.tokens.getLong(index))) {
          int offset = chunk.offsets.getInt(index);
          payload.writeRawBytes(
              chunk.bytes.getBuffer(), offset, chunk.offsets.getInt(index + 1) - offset);
        }
      }
    }
    return payload;
  }

  private Chunk getLastChunk() {
    return chunks.get(chunks.size() - 1);
  }
}
