package io.kinetra.sim.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fixed range of partitions on one thread. There is no barrier: a worker may fire every
 * event that is less than one lookahead after the earliest clock of the other workers.
 */
final class Worker {
  private static final int SPIN_COUNT_BEFORE_YIELD = 200;

  private final int index;
  private final Exchange exchange;
  private final Partition[] partitions;
  private final int firstPartition;
  private final int endPartition;
  private final int[] workersByPartition;
  private final long lookaheadNanos;

  // One linked list of unposted events for each destination worker.
  private final @Nullable Event[] outboxHeads;
  private final @Nullable Event[] outboxTails;
  private final IntArrayList filledOutboxes = new IntArrayList();

  /** Creates the worker and stores the partitions that it owns in {@code partitions}. */
  Worker(
      int index,
      Exchange exchange,
      Partition[] partitions,
      int[] workersByPartition,
      long lookaheadNanos) {
    this.index = index;
    this.exchange = exchange;
    this.partitions = partitions;
    this.workersByPartition = workersByPartition;
    this.lookaheadNanos = lookaheadNanos;
    IntArrayList owners = IntArrayList.wrap(workersByPartition);
    firstPartition = owners.indexOf(index);
    endPartition = owners.lastIndexOf(index) + 1;
    outboxHeads = new Event[partitions.length];
    outboxTails = new Event[partitions.length];
    for (int partition = firstPartition; partition < endPartition; partition++) {
      partitions[partition] = new Partition(this, lookaheadNanos);
    }
  }

  void send(int partitionIndex, Event event, long timeNanos) {
    int destination = workersByPartition[partitionIndex];
    if (destination == index) {
      partitions[partitionIndex].queue.put(event, timeNanos);
      return;
    }
    event.timeNanos = timeNanos;
    event.partitionIndex = partitionIndex;
    event.next = outboxHeads[destination];
    outboxHeads[destination] = event;
    if (event.next == null) {
      outboxTails[destination] = event;
      filledOutboxes.add(destination);
    }
  }

  /**
   * Fires this worker's events before {@code endNanos}.
   *
   * @param stepNanos how far one partition may run ahead of this worker's others
   */
  void runUntil(long endNanos, long stepNanos) {
    long publishedNanos = -1;
    int spinCount = 0;
    while (publishedNanos < endNanos && !exchange.isAborted()) {
      // The clocks are read before the inbox, which then holds every event before the horizon.
      long horizonNanos =
          exchange.findEarliestOtherClock(index, endNanos - lookaheadNanos) + lookaheadNanos;
      receiveEvents();
      long startNanos = Math.min(findFirstEventNanos(), horizonNanos);
      if (startNanos > publishedNanos) {
        publishedNanos = startNanos;
        exchange.publishClock(index, startNanos);
        spinCount = 0;
      }
      if (startNanos < horizonNanos) {
        runPartitions(Math.min(horizonNanos, startNanos + stepNanos));
        postEvents();
      } else if (++spinCount < SPIN_COUNT_BEFORE_YIELD) {
        Thread.onSpinWait();
      } else {
        yieldCore();
      }
    }
  }

  /** Moves the events that were sent to other workers' partitions into their inboxes. */
  void postEvents() {
    for (int i = 0; i < filledOutboxes.size(); i++) {
      int destination = filledOutboxes.getInt(i);
      exchange.post(
          destination,
          Objects.requireNonNull(outboxHeads[destination]),
          Objects.requireNonNull(outboxTails[destination]));
      outboxHeads[destination] = null;
    }
    filledOutboxes.clear();
  }

  @SuppressWarnings("ThreadPriorityCheck") // The awaited worker may need this very core.
  private static void yieldCore() {
    Thread.yield();
  }

  private void receiveEvents() {
    Event event = exchange.takeInbox(index);
    while (event != null) {
      Event next = event.next;
      event.next = null;
      partitions[event.partitionIndex].queue.put(event, event.timeNanos);
      event = next;
    }
  }

  private long findFirstEventNanos() {
    long firstNanos = Long.MAX_VALUE;
    for (int partition = firstPartition; partition < endPartition; partition++) {
      firstNanos = Math.min(firstNanos, partitions[partition].queue.getFirstNanos());
    }
    return firstNanos;
  }

  private void runPartitions(long limitNanos) {
    for (int partition = firstPartition; partition < endPartition; partition++) {
      partitions[partition].runUntil(limitNanos);
    }
  }
}
