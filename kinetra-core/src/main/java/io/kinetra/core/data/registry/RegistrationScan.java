package io.kinetra.core.data.registry;

import io.kinetra.core.data.IncrementalTask;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * A resumable pass over a host's records, one segment at a time. It returns each record that is
 * present during the whole pass once, and may return those that are added meanwhile.
 */
public final class RegistrationScan<T extends Registration> {
  private final RegistrationMap<T> registrations;

  /** The positions passed so far. Segments only split, so this is always at the start of one. */
  private long offset;

  private long endOffset;

  RegistrationScan(RegistrationMap<T> registrations) {
    this.registrations = registrations;
  }

  /** Begins a full pass where the previous one stands, so that restarts starve no record. */
  public void restart() {
    endOffset = offset + RegistrationMap.POSITION_COUNT;
  }

  public boolean isComplete() {
    return offset >= endOffset;
  }

  /** Returns a copy of the next segment, so that the caller may add and release records. */
  public List<T> takeNext() {
    int position = (int) (offset % RegistrationMap.POSITION_COUNT);
    offset += registrations.getPositionCount(position);
    List<T> records = registrations.listSegment(position);
    registrations.prefetchKeys(records);
    return records;
  }

  /** Passes the next segment to {@code visitor}, as a part of an {@link IncrementalTask}. */
  public int visitNext(Consumer<? super T> visitor) {
    if (isComplete()) {
      return IncrementalTask.COMPLETE;
    }
    List<T> records = takeNext();
    records.forEach(visitor);
    return records.size();
  }

  Iterator<T> startIterator() {
    restart();
    return new Iterator<>() {
      private Iterator<T> segment = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!segment.hasNext() && !isComplete()) {
          segment = takeNext().iterator();
        }
        return segment.hasNext();
      }

      @Override
      public T next() {
        if (!hasNext()) {
          throw new NoSuchElementException("the scan has ended at offset=" + offset);
        }
        return segment.next();
      }
    };
  }

  long getOffset() {
    return offset;
  }
}
