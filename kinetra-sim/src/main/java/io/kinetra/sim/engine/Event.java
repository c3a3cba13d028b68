package io.kinetra.sim.engine;

import org.jspecify.annotations.Nullable;

/** An action at a virtual time. Events are ordered by (time, destination, source, counter). */
public abstract class Event {
  /** The limit on endpoint numbers. */
  public static final int MAX_ENDPOINT_COUNT = 1 << 15;

  private static final int ENDPOINT_BIT_COUNT = 15;
  private static final int COUNTER_BIT_COUNT = 33;

  final long order;
  long timeNanos;

  /** The handle in the queue that holds this event, or -1. */
  int handle = -1;

  /** The successor in the list of one sender's events to one partition. */
  @Nullable Event next;

  /** For the head of one sender's list, the head of the next list in the inbox. */
  @Nullable Event nextList;

  /**
   * Creates an event.
   *
   * @param counter a number that tells apart the pending events of one source and destination
   */
  protected Event(int destination, int source, long counter) {
    long endpoints = (long) destination << ENDPOINT_BIT_COUNT | source;
    order = endpoints << COUNTER_BIT_COUNT | (counter & ((1L << COUNTER_BIT_COUNT) - 1));
  }

  /** Returns the time for which this event is pending in its partition, or the maximum value. */
  public final long getScheduledNanos() {
    return handle < 0 ? Long.MAX_VALUE : timeNanos;
  }

  /** Performs the action; the event may schedule itself again. */
  protected abstract void fire(long nowNanos);
}
