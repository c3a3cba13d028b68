package io.kinetra.core.data.migration;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Joins the drains of a process's cores into one: they leave when all are empty, and if one fails,
 * all keep running. Each core's loop calls it on its own thread.
 */
public final class DrainBarrier {
  /** OPEN is final. COMMANDED returns to itself when all cores have failed. */
  private enum State {
    COMMANDED,
    FORCED,
    OPEN
  }

  private final int coreCount;
  private final Runnable openListener;
  private final DrainListener processListener;
  private final BitSet emptyCores = new BitSet();
  private final List<DrainFailure> failures = new ArrayList<>();
  private State state = State.COMMANDED;

  /**
   * Creates the barrier of one process.
   *
   * @param openListener must make the drain of every core forced, and allow its exit
   * @param processListener receives one failure for all cores
   */
  public DrainBarrier(int coreCount, Runnable openListener, DrainListener processListener) {
    this.coreCount = coreCount;
    this.openListener = openListener;
    this.processListener = processListener;
  }

  /** Precedes the start of a forced drain on every core. */
  public synchronized void force() {
    state = state == State.OPEN ? state : State.FORCED;
    failures.clear();
  }

  /** Notes a core whose control loop has ended a forced drain, since it was no member. */
  public synchronized void markLeft(int coreIndex) {
    var unused = markEmpty(coreIndex);
  }

  public DrainListener createListener(int coreIndex) {
    if (coreCount == 1) {
      return processListener;
    }
    return new DrainListener() {
      @Override
      public Verdict onEmpty() {
        return markEmpty(coreIndex);
      }

      @Override
      public void onFailure(DrainFailure failure) {
        addFailure(failure);
      }
    };
  }

  private synchronized DrainListener.Verdict markEmpty(int coreIndex) {
    if (!failures.isEmpty()) {
      return DrainListener.Verdict.CANCEL;
    }
    emptyCores.set(coreIndex);
    if (coreCount > 1 && state != State.OPEN && emptyCores.cardinality() == coreCount) {
      state = State.OPEN;
      processListener.onLeaving();
      openListener.run();
    }
    return state == State.OPEN ? DrainListener.Verdict.LEAVE : DrainListener.Verdict.WAIT;
  }

  private synchronized void addFailure(DrainFailure failure) {
    if (state != State.COMMANDED) {
      return;
    }
    emptyCores.clear();
    failures.add(failure);
    if (failures.size() == coreCount) {
      DrainFailure sum =
          new DrainFailure(
              failures.get(0).cause(),
              failures.stream().mapToInt(DrainFailure::actorCount).sum(),
              failures.stream()
                  .flatMap(part -> part.actors().stream())
                  .limit(DrainFailure.MAX_LISTED_COUNT)
                  .toList());
      failures.clear();
      processListener.onFailure(sum);
    }
  }
}
