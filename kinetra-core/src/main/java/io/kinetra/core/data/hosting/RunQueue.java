package io.kinetra.core.data.hosting;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Actors that are alike and wait for a turn, in the order in which they became runnable. */
class RunQueue {
  /** The speeds of handlers, which decide where they run. */
  enum Speed {
    /** Cheaper than passing the turn to another thread. */
    FAST,
    /** Worth another thread if there is a backlog. */
    MEDIUM,
    /** Would delay the data loop. */
    SLOW
  }

  /** A preempted thread makes one turn look slow, but hardly this many in a row. */
  private static final int SLOW_RUN_LENGTH = 3;

  /** The speed that the actors have had so far, or {@code SLOW} while their turns belie it. */
  Speed speed;

  final boolean isParallel;

  /** The handler time that this queue has received, on the scale of {@link RunQueues}. */
  long virtualNanos;

  int count;

  /** The turns from this queue that workers have now. */
  int assignedCount;

  /** The leading actors that are in the cache. */
  int prefetchedCount;

  private final Speed expectedSpeed;
  private final long slowNanos;
  private int slowTurnCount;

  /** A ring whose length is a power of two. */
  private @Nullable HostedActor[] actors = new HostedActor[4];

  private int firstIndex;

  RunQueue(Speed speed, long slowNanos, boolean isParallel) {
    expectedSpeed = speed;
    this.slowNanos = slowNanos;
    this.speed = speed;
    this.isParallel = isParallel;
  }

  /** Learns from a turn, because a broadcast can make ten thousand fast actors slow at once. */
  void observeTurn(long handlerNanos, int inputCount) {
    slowTurnCount =
        handlerNanos < slowNanos * inputCount ? 0 : Math.min(slowTurnCount + 1, SLOW_RUN_LENGTH);
    Speed observed = slowTurnCount == SLOW_RUN_LENGTH ? Speed.SLOW : expectedSpeed;
    if (speed != observed) {
      speed = observed;
    }
  }

  /** Returns the least time that an input of these actors is expected to take. */
  long getMinCostNanos() {
    return speed == Speed.SLOW ? slowNanos : 0;
  }

  ActorMailbox getFirst() {
    return Objects.requireNonNull(getActor(0).mailbox);
  }

  /** Returns how long the first mailbox has waited, or 0. */
  long getDelayNanos(long nowNanos) {
    return count == 0 ? 0 : nowNanos - getFirst().readyNanos;
  }

  HostedActor getActor(int position) {
    return Objects.requireNonNull(actors[getIndex(position)]);
  }

  void add(HostedActor actor) {
    if (count == actors.length) {
      actors = Arrays.copyOf(actors, 2 * count);
      System.arraycopy(actors, 0, actors, count, firstIndex);
      Arrays.fill(actors, 0, firstIndex, null);
    }
    actors[getIndex(count++)] = actor;
  }

  void removeFirst() {
    actors[firstIndex] = null;
    prefetchedCount = Math.max(0, prefetchedCount - 1);
    firstIndex = --count == 0 ? 0 : getIndex(1); // Short queues stay in the same cache lines.
  }

  private int getIndex(int position) {
    return (firstIndex + position) & (actors.length - 1);
  }
}
