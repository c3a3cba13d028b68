package io.kinetra.core.data.migration;

import io.kinetra.core.model.ControlCommand;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Joins the drains of a process's cores into one: they leave when all are empty, and if one fails,
 * all keep running. A forced drain does not wait for an evicted core, which may never return. Each
 * core's loop calls it on its own thread.
 */
public final class DrainBarrier {
  /** OPEN is final. COMMANDED returns to itself when all cores have failed. */
  private enum State {
    COMMANDED,
    FORCED,
    OPEN
  }

  /** Carries commands to the cores. */
  public interface Cores {
    void forceDrains();

    /** Submits {@link ControlCommand.AllowExit}. */
    void allowExit(int coreIndex);
  }

  private final int coreCount;
  private final Cores cores;
  private final DrainListener processListener;
  private final BitSet emptyCores = new BitSet();
  private final List<DrainFailure> failures = new ArrayList<>();
  private int leftCount;
  private State state = State.COMMANDED;

  public DrainBarrier(int coreCount, Cores cores, DrainListener processListener) {
    this.coreCount = coreCount;
    this.cores = cores;
    this.processListener = processListener;
  }

  /** The first core ends last, because the others may need a recovery, which needs its disk. */
  public synchronized void markLeft(int coreIndex) {
    if (coreIndex > 0 && ++leftCount == coreCount - 1) {
      cores.allowExit(0);
    }
  }

  /** Precedes the start of a forced drain on every core. */
  public synchronized void force() {
    state = state == State.OPEN ? state : State.FORCED;
    failures.clear();
  }

  public DrainListener createListener(int coreIndex) {
    if (coreCount == 1) {
      return processListener;
    }
    return new DrainListener() {
      @Override
      public Verdict onEmpty(IntPredicate isEvicted) {
        return markEmpty(coreIndex, isEvicted);
      }

      @Override
      public void onFailure(DrainFailure failure) {
        addFailure(failure);
      }
    };
  }

  private synchronized DrainListener.Verdict markEmpty(int coreIndex, IntPredicate isEvicted) {
    if (!failures.isEmpty()) {
      return DrainListener.Verdict.CANCEL;
    }
    emptyCores.set(coreIndex);
    if (state != State.OPEN
        && IntStream.range(0, coreCount)
            .allMatch(
                index ->
                    emptyCores.get(index) || (state == State.FORCED && isEvicted.test(index)))) {
      state = State.OPEN;
      processListener.onLeaving();
      IntStream.range(1, coreCount).forEach(cores::allowExit);
      cores.forceDrains();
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
