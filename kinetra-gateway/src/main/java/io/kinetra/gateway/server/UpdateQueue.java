package io.kinetra.gateway.server;

import java.util.ArrayList;
import java.util.List;

/**
 * The unsent messages of one watch. An update replaces only the update directly before it, so an
 * activation's last update and the notice of its end both arrive. It is not thread-safe.
 */
final class UpdateQueue {
  /** The last update and the end of two activations; a third activation replaces the first. */
  private static final int MAX_SIZE = 4;

  private final List<Update> updates = new ArrayList<>(1);

  boolean isEmpty() {
    return updates.isEmpty();
  }

  boolean endsWithDetached() {
    return !updates.isEmpty() && updates.get(updates.size() - 1).isDetached();
  }

  boolean hasPerCallerUpdate() {
    for (Update update : updates) {
      if (update.isPerCaller()) {
        return true;
      }
    }
    return false;
  }

  int estimateAllocation(UpdateFormat format) {
    int length = 0;
    for (Update update : updates) {
      length = Math.max(length, update.estimateAllocation(format));
    }
    return length;
  }

  /** Adds {@code update}; returns whether it replaced an older one. */
  boolean addUpdate(Update update) {
    int lastIndex = updates.size() - 1;
    if (lastIndex >= 0 && updates.get(lastIndex).isDetached() == update.isDetached()) {
      updates.set(lastIndex, update);
      return true;
    }
    boolean isFull = updates.size() == MAX_SIZE;
    if (isFull) {
      updates.subList(0, 2).clear();
    }
    updates.add(update);
    return isFull;
  }

  List<Update> listUpdates() {
    return List.copyOf(updates);
  }

  List<Update> takeUpdates() {
    List<Update> result = listUpdates();
    updates.clear();
    return result;
  }
}
