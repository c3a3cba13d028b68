package io.kinetra.verify.check;

import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** When one process ran and held its lease. Only the node stage modifies it. */
final class ProcessLife {
  private final int node;

  /** The start and end of each interval without a lease that is over. */
  private final LongArrayList lapses = new LongArrayList();

  private final LoopGenerations generations = new LoopGenerations();
  private final DormantRestores dormantRestores = new DormantRestores();
  private long leaseExpiryNanos = Limits.LONG_AGO;
  private long endNanos = Limits.NEVER;
  private long gapNanos = Limits.NEVER;
  private long unflushedNanos = Limits.NEVER;
  private long resumeNanos = Limits.LONG_AGO;

  ProcessLife(int node) {
    this.node = node;
  }

  int getNode() {
    return node;
  }

  LoopGenerations getGenerations() {
    return generations;
  }

  DormantRestores getDormantRestores() {
    return dormantRestores;
  }

  void extendLease(long nowNanos, long expiryNanos) {
    if (nowNanos > leaseExpiryNanos && expiryNanos > nowNanos) {
      lapses.add(leaseExpiryNanos);
      lapses.add(nowNanos);
      leaseExpiryNanos = expiryNanos;
    } else if (nowNanos <= leaseExpiryNanos) {
      leaseExpiryNanos = Math.max(leaseExpiryNanos, expiryNanos);
    }
  }

  void end(long nowNanos) {
    endNanos = Math.min(endNanos, nowNanos);
  }

  /** Notes that events are missing, after which nothing about this process can be concluded. */
  void beginGap(long nowNanos) {
    gapNanos = Math.min(gapNanos, nowNanos);
  }

  /** Notes that a replay may lack the later stops of this process's activations. */
  void beginUnflushed(long nowNanos) {
    unflushedNanos = nowNanos;
  }

  boolean isUnflushed(long timeNanos) {
    return timeNanos >= unflushedNanos;
  }

  /** Sets the end of the latest pause; {@link Limits#NEVER} during one. */
  void setResumeNanos(long nanos) {
    resumeNanos = nanos;
  }

  /**
   * Returns whether the process has run for over {@code nanos} since {@code startNanos} and since
   * its latest pause.
   */
  boolean hasRunFor(long nanos, long startNanos, long nowNanos) {
    return resumeNanos != Limits.NEVER && nowNanos - Math.max(startNanos, resumeNanos) > nanos;
  }

  long getEndNanos() {
    return endNanos;
  }

  long getLeaseExpiryNanos() {
    return leaseExpiryNanos;
  }

  boolean isObserved(long timeNanos) {
    return timeNanos < gapNanos;
  }

  /** Returns whether the process is known to exist at {@code timeNanos}. */
  boolean isAlive(long timeNanos) {
    return timeNanos < endNanos && isObserved(timeNanos);
  }

  /** Returns when the process first lost its lease, ended or had a gap after {@code startNanos}. */
  long findInterruptionNanos(long startNanos) {
    long lapseNanos = leaseExpiryNanos;
    for (int i = lapses.size() - 2; i >= 0 && lapses.getLong(i) > startNanos; i -= 2) {
      lapseNanos = lapses.getLong(i);
    }
    return Math.min(lapseNanos, Math.min(endNanos, gapNanos));
  }

  boolean isLeasedAtBoth(long startNanos, long endNanos) {
    return isLeased(startNanos) && isLeased(endNanos);
  }

  boolean isLeased(long timeNanos) {
    for (int i = lapses.size() - 2; i >= 0 && timeNanos < lapses.getLong(i + 1); i -= 2) {
      if (timeNanos >= lapses.getLong(i)) {
        return false;
      }
    }
    return timeNanos < leaseExpiryNanos;
  }
}
