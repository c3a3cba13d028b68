package io.kinetra.harness.hosts;

import java.util.List;

/** What one host knows about the whole run. */
public interface Coordination extends AutoCloseable {
  /** The start time before it is decided. */
  long UNDECIDED = -1;

  /** Returns this machine's {@code System.nanoTime} at run time 0. */
  long getOriginNanos();

  /** Returns a bound on the error of {@link #getOriginNanos} so far. */
  long getClockErrorNanos();

  /** Returns whether this host decides the start time. */
  boolean isLeader();

  /** States that this host has reached {@code phase}. */
  void report(Phase phase);

  /** Returns the lowest phase of all hosts. */
  Phase getCommonPhase();

  /** Returns the indexes of the other hosts below {@code phase}, as far as this host knows. */
  List<Integer> findHostsBelow(Phase phase);

  /** Fixes the run time of scenario time 0; only the leader calls it. */
  void decideStart(long runNanos);

  /** Returns the run time of scenario time 0, or {@link #UNDECIDED}. */
  long getStartNanos();

  default long getRunNanos() {
    return System.nanoTime() - getOriginNanos();
  }

  @Override
  void close();
}
