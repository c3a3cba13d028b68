package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.function.Consumer;

/** Registers the names of one node's share of the slots: the first ones, then each successor. */
final class NameRegistrar {
  private static final int WINDOW_SIZE = 64;
  private static final long RETRY_DELAY_NANOS = 200_000_000;

  private final Sessions sessions;
  private final NameSchedule names;
  private final int node;
  private final int nodeCount;
  private final double localShare;
  private int nextSlot;
  private int unregisteredCount;

  NameRegistrar(Sessions sessions, int node, int nodeCount, double localShare) {
    this.sessions = sessions;
    this.names = sessions.getNames();
    this.node = node;
    this.nodeCount = nodeCount;
    this.localShare = localShare;
    this.nextSlot = node;
    this.unregisteredCount = (names.getSlotCount() - node + nodeCount - 1) / nodeCount;
  }

  /** Registers each slot's first name, retrying until it has an owner, then runs {@code onDone}. */
  void registerInitialNames(ActorSystem system, Runnable onDone) {
    if (unregisteredCount == 0) {
      system.schedule(0, onDone);
    }
    for (int i = 0; i < WINDOW_SIZE; i++) {
      registerNextSlot(system, onDone);
    }
  }

  /**
   * Registers each later name when it begins. A failure is not retried, and a node that is down
   * registers nothing: the name then starts with its first request.
   */
  void startChurn(ActorSystem system, long originNanos, long durationNanos) {
    if (names.hasChurn()) {
      new Churn(system, originNanos, durationNanos).start();
    }
  }

  /** Returns whether a creation with this outcome has left its name with an owner. */
  static boolean hasOwner(Outcome<Owner> outcome) {
    return outcome instanceof Outcome.Ok
        || (outcome instanceof Outcome.Refused<Owner> refused
            && refused.reason() == Refusal.ALREADY_EXISTS);
  }

  private void registerNextSlot(ActorSystem system, Runnable onDone) {
    if (nextSlot < names.getSlotCount()) {
      registerWithRetry(system, nextSlot, onDone);
      nextSlot += nodeCount;
    }
  }

  private void registerWithRetry(ActorSystem system, long nameId, Runnable onDone) {
    create(
        system,
        nameId,
        outcome -> {
          if (!hasOwner(outcome)) {
            system.schedule(RETRY_DELAY_NANOS, () -> registerWithRetry(system, nameId, onDone));
          } else if (--unregisteredCount == 0) {
            onDone.run();
          } else {
            registerNextSlot(system, onDone);
          }
        });
  }

  private void create(ActorSystem system, long nameId, Consumer<Outcome<Owner>> callback) {
    Placement placement =
        names.getFraction(nameId) < localShare ? Placement.LOCAL : Placement.PRIMARY;
    system.create(sessions.getRef(nameId), placement, callback);
  }

  /** Keeps one timer, for the earliest end among the current names of this node's slots. */
  private final class Churn implements Runnable {
    private final ActorSystem system;
    private final long originNanos;
    private final long durationNanos;
    private final LongHeapPriorityQueue endingNames =
        new LongHeapPriorityQueue(
            (a, b) -> Long.compare(names.getEndNanos(a), names.getEndNanos(b)));

    Churn(ActorSystem system, long originNanos, long durationNanos) {
      this.system = system;
      this.originNanos = originNanos;
      this.durationNanos = durationNanos;
    }

    void start() {
      long timeNanos = system.getNanoTime() - originNanos;
      for (int slot = node; slot < names.getSlotCount(); slot += nodeCount) {
        trackName(names.getNameId(slot, timeNanos));
      }
      run();
    }

    @Override
    public void run() {
      long timeNanos = system.getNanoTime() - originNanos;
      while (!endingNames.isEmpty()) {
        long latenessNanos = timeNanos - names.getEndNanos(endingNames.firstLong());
        if (latenessNanos < 0) {
          system.schedule(-latenessNanos, this);
          return;
        }
        long successorId = endingNames.dequeueLong() + names.getSlotCount();
        if (latenessNanos <= ArrivalProcess.MAX_LATENESS_NANOS) {
          create(system, successorId, outcome -> {});
        }
        trackName(successorId);
      }
    }

    private void trackName(long nameId) {
      if (names.getEndNanos(nameId) < durationNanos) {
        endingNames.enqueue(nameId);
      }
    }
  }
}
