package io.kinetra.events.follow;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A queue whose elements hold the links, so that moving one allocates and hashes nothing. */
final class LinkedQueue<N extends LinkedQueue.Node<N>> {
  /** An element, which is in at most one queue. */
  abstract static class Node<N extends Node<N>> {
    @Nullable LinkedQueue<N> queue;
    @Nullable N previous;
    @Nullable N next;
  }

  private @Nullable N first;
  private @Nullable N last;

  boolean isEmpty() {
    return first == null;
  }

  N getFirst() {
    return Objects.requireNonNull(first);
  }

  void addLast(N node) {
    node.queue = this;
    node.previous = last;
    if (last == null) {
      first = node;
    } else {
      last.next = node;
    }
    last = node;
  }

  void remove(N node) {
    if (node.previous == null) {
      first = node.next;
    } else {
      node.previous.next = node.next;
    }
    if (node.next == null) {
      last = node.previous;
    } else {
      node.next.previous = node.previous;
    }
    node.queue = null;
    node.previous = null;
    node.next = null;
  }
}
