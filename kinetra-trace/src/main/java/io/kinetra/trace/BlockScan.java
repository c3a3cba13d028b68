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
  private static final int BATCH_BLOCK_COUNT = 512;

  /** A block; {@code index} is its rank by stream and then by offset. */
  private record Task(int index, Trace.Source source, StreamFile.Block block) {
    long getStartNanos() {
      return block.baseNanos() + source.clockOffsetNanos();
    }
  }

  private record Match(Task task, TraceEvent event) {}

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
        tasks.add(new Task(tasks.size(), source, blocks.get(i)));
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

  /**
   * Passes the events of {@link #listEvents} to {@code consumer} until it returns false. It reads
   * the blocks in batches by their times, so the first events come at once and few are held.
   */
  public void forEachInOrder(Predicate<TraceEvent> filter, Predicate<TraceEvent> consumer) {
    List<Task> sorted =
        tasks.stream().sorted(Comparator.comparingLong(Task::getStartNanos)).toList();
    List<Match> matches = new ArrayList<>();
    for (int first = 0; first < sorted.size(); first += BATCH_BLOCK_COUNT) {
      int limit = Math.min(sorted.size(), first + BATCH_BLOCK_COUNT);
      matches.addAll(
          sorted.subList(first, limit).parallelStream()
              .<Match>mapMulti(
                  (task, sink) ->
                      scanBlock(task, filter, event -> sink.accept(new Match(task, event.copy()))))
              .toList());
      matches.sort(
          Comparator.comparingLong((Match match) -> match.event().getTimeNanos())
              .thenComparingInt(match -> match.task().index()));
      long unreadNanos = limit < sorted.size() ? sorted.get(limit).getStartNanos() : Long.MAX_VALUE;
      int count = 0;
      while (count < matches.size() && matches.get(count).event().getTimeNanos() < unreadNanos) {
        if (!consumer.test(matches.get(count++).event())) {
          return;
        }
      }
      matches.subList(0, count).clear();
    }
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
