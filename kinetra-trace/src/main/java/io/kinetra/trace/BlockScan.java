package io.kinetra.trace;

import io.kinetra.core.codec.MalformedMessageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Examines the blocks of a period on all cores, which suits a search for rare events. */
public final class BlockScan {
  private record Task(Trace.Source source, StreamFile.Block block) {}

  private final List<Task> tasks = new ArrayList<>();
  private final long fromNanos;
  private final long toNanos;

  /** Selects the events from {@code fromNanos} up to, but not including, {@code toNanos}. */
  BlockScan(List<Trace.Source> sources, long fromNanos, long toNanos) {
    this.fromNanos = fromNanos;
    this.toNanos = toNanos;
    for (Trace.Source source : sources) {
      List<StreamFile.Block> blocks = source.file().getBlocks();
      for (int i = source.file().findBlock(fromNanos - source.clockOffsetNanos());
          i < blocks.size() && blocks.get(i).baseNanos() + source.clockOffsetNanos() < toNanos;
          i++) {
        tasks.add(new Task(source, blocks.get(i)));
      }
    }
  }

  /** Returns the number of uncompressed bytes that the scan reads. */
  public long computeLength() {
    return tasks.stream().mapToLong(task -> task.block().length()).sum();
  }

  /**
   * Folds the matching events, which come in no particular order and are valid only during the
   * call. The parts are combined in the order of their streams and blocks.
   */
  public <R> R fold(
      Predicate<TraceEvent> filter,
      Supplier<R> factory,
      BiConsumer<R, TraceEvent> adder,
      BiConsumer<R, R> combiner) {
    return tasks.parallelStream()
        .collect(
            factory,
            (result, task) -> scanBlock(task, filter, event -> adder.accept(result, event)),
            combiner);
  }

  /** Returns copies of the matching events, in the order of a {@link TraceReader}. */
  public List<TraceEvent> listEvents(Predicate<TraceEvent> filter) {
    List<TraceEvent> events =
        fold(
            filter,
            ArrayList<TraceEvent>::new,
            (list, event) -> list.add(event.copy()),
            List::addAll);
    events.sort(Comparator.comparingLong(TraceEvent::getTimeNanos));
    return events;
  }

  private void scanBlock(Task task, Predicate<TraceEvent> filter, Consumer<TraceEvent> consumer) {
    try {
      byte[] bytes = task.source().file().readBlock(task.block());
      TraceEvent event = new TraceEvent().wrap(bytes, 0, bytes.length, task.block().baseNanos());
      event.setOffsetNanos(task.source().clockOffsetNanos());
      while (event.advance() && event.getTimeNanos() < toNanos) {
        if (event.getTimeNanos() >= fromNanos
            && !task.source().isCopy(event)
            && filter.test(event)) {
          consumer.accept(event);
        }
      }
    } catch (MalformedMessageException e) {
      task.source().requireTail(task.block(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
