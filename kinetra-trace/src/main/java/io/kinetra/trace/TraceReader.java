package io.kinetra.trace;

import io.kinetra.core.codec.MalformedMessageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges streams into time order. Simultaneous events keep their order within a stream, and are
 * otherwise ordered by stream. Every machine records the faults; only the first one's are returned.
 */
public final class TraceReader {
  private final PriorityQueue<Cursor> cursors = new PriorityQueue<>();
  private final @Nullable TraceDigest digest;
  private final long startNanos;
  private @Nullable Cursor current;

  TraceReader(List<Trace.Source> sources, long startNanos, @Nullable TraceDigest digest) {
    this(sources, IntStream.range(0, sources.size()), startNanos, digest);
  }

  /** Creates a reader of the {@code sources} with {@code indexes}. */
  TraceReader(
      List<Trace.Source> sources,
      IntStream indexes,
      long startNanos,
      @Nullable TraceDigest digest) {
    this.digest = digest;
    this.startNanos = startNanos;
    List<Cursor> positioned =
        indexes
            .parallel()
            .mapToObj(index -> new Cursor(index, sources.get(index)))
            .filter(Cursor::advance)
            .toList();
    cursors.addAll(positioned);
  }

  /** Returns the next event, which is valid until the next call, or null after the last one. */
  public @Nullable TraceEvent readNext() {
    if (current != null && current.advance()) {
      Cursor other = cursors.peek();
      if (other == null || current.compareTo(other) < 0) {
        return current.event;
      }
      cursors.add(current);
    }
    current = cursors.poll();
    return current == null ? null : current.event;
  }

  /** Returns the position among the trace's directories of the latest event's machine. */
  public int getHostPosition() {
    return Objects.requireNonNull(current).source.hostPosition();
  }

  /** Returns the index of the latest event's stream among those that are read. */
  public int getSourceIndex() {
    return Objects.requireNonNull(current).index;
  }

  /** Returns the digest, once a reader from {@link Trace#read} has reached the end. */
  public String formatDigest() {
    return Objects.requireNonNull(digest).format();
  }

  private final class Cursor implements Comparable<Cursor> {
    private final int index;
    private final Trace.Source source;
    private final TraceEvent event = new TraceEvent();
    private int nextBlockIndex;

    Cursor(int index, Trace.Source source) {
      this.index = index;
      this.source = source;
      event.setOffsetNanos(source.clockOffsetNanos());
      nextBlockIndex = source.file().findBlock(startNanos - source.clockOffsetNanos());
    }

    boolean advance() {
      try {
        do {
          while (event.advance()) {

            if (event.getTimeNanos() >= startNanos && !source.isCopy(event)) {
              return true;
            }
          }
        } while (loadBlock());
        return false;
      } catch (MalformedMessageException e) {
        source.requireTail(source.file().getBlocks().get(nextBlockIndex - 1), e);
        return false;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private boolean loadBlock() throws IOException {
      if (nextBlockIndex == source.file().getBlocks().size()) {
        return false;
      }
      StreamFile.Block block = source.file().getBlocks().get(nextBlockIndex++);
      byte[] bytes = source.file().readBlock(block);
      if (digest != null) {
        digest.update(index, bytes, bytes.length);
      }
      event.wrap(bytes, 0, bytes.length, block.baseNanos());
      return true;
    }

    @Override
    public int compareTo(Cursor other) {
      int order = Long.compare(event.getTimeNanos(), other.event.getTimeNanos());
      return order != 0 ? order : Integer.compare(index, other.index);
    }
  }
}
