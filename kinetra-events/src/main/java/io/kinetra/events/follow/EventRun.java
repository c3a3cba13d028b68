package io.kinetra.events.follow;

import io.kinetra.events.Cursor;
import io.kinetra.events.EventPage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of a log, each converted once for all subscribers. */
final class EventRun<T> {
  /** {@code event} is null where events may have been lost. */
  record Item<T>(Cursor cursor, @Nullable T event) {}

  private Cursor start;
  private List<Item<T>> items = new ArrayList<>(1);

  EventRun(Cursor start) {
    this.start = start;
  }

  void addEntries(List<EventPage.Entry> entries, BiFunction<Cursor, byte[], T> converter) {
    for (EventPage.Entry entry : entries) {
      Cursor cursor = entry.cursor();
      items.add(
          new Item<>(
              cursor, entry.event() == null ? null : converter.apply(cursor, entry.event())));
    }
  }

  Cursor getEnd() {
    return getCursorBefore(items.size());
  }

  /** Returns the items after {@code cursor}, or null if that is not within this run. */
  @Nullable List<Item<T>> findItemsAfter(@Nullable Cursor cursor) {
    long index = cursor == null ? -1 : cursor.offset() - start.offset();
    return index >= 0 && index <= items.size() && getCursorBefore((int) index).equals(cursor)
        ? items.subList((int) index, items.size())
        : null;
  }

  /** Does nothing if {@code cursor} is not within this run. */
  void removeItemsUpTo(Cursor cursor) {
    List<Item<T>> rest = findItemsAfter(cursor);
    if (rest != null) {
      items = new ArrayList<>(rest);
      start = cursor;
    }
  }

  private Cursor getCursorBefore(int index) {
    return index == 0 ? start : items.get(index - 1).cursor();
  }
}
