package io.kinetra.harness.hosts;

import java.util.List;

/** The coordination of a run on one machine. */
public final class SingleHost implements Coordination {
  private final long originNanos = System.nanoTime();
  private Phase phase = Phase.CONNECTED;
  private long startNanos = UNDECIDED;

  @Override
  public long getOriginNanos() {
    return originNanos;
  }

  @Override
  public long getClockErrorNanos() {
    return 0;
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public void report(Phase reached) {
    phase = reached;
  }

  @Override
  public Phase getCommonPhase() {
    return phase;
  }

  @Override
  public List<Integer> findHostsBelow(Phase expected) {
    return List.of();
  }

  @Override
  public void decideStart(long runNanos) {
    startNanos = runNanos;
  }

  @Override
  public long getStartNanos() {
    return startNanos;
  }

  @Override
  public void close() {}
}
