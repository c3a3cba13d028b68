package io.kinetra.workload;

import io.kinetra.workload.Account.Entry;

/** Decides which entries a simulation's {@code store_rollback} may take from the accounts. */
public final class Rollback {
  /** A node notices an outage within this time. An actor that ends earlier drops its state. */
  private static final long NOTICE_NANOS = 2_000_000_000L;

  private long lagNanos = Account.NEVER;
  private long outageNanos = Account.NEVER;
  private long restoreNanos = Account.NEVER;
  private long acceptanceNanos = Account.NEVER;
  private long saveDeadlineNanos = Account.NEVER;
  private boolean haveHostsFailed;

  /** From {@code nowNanos} on, the standby gets no write. */
  public void beginLag(long nowNanos, long newOutageNanos) {
    lagNanos = nowNanos;
    outageNanos = newOutageNanos;
  }

  /** Notes that the standby has replaced the store while no node ran, as a backup does. */
  public void noteRestore(long nowNanos) {
    restoreNanos = nowNanos;
    haveHostsFailed = true;
  }

  public void noteAcceptance(long nowNanos) {
    acceptanceNanos = nowNanos;
  }

  /** Sets the time by which every actor that has kept its state must have saved it again. */
  public void setSaveDeadline(long deadlineNanos) {
    saveDeadlineNanos = deadlineNanos;
  }

  /** Notes a fault or a stop of all hosts, after which any account may lack its latest saves. */
  public void noteHostFailure(long timeNanos) {
    haveHostsFailed |= timeNanos < saveDeadlineNanos;
  }

  public boolean hasBegun() {
    return lagNanos != Account.NEVER;
  }

  boolean hasOutageBegun(long nowNanos) {
    return nowNanos >= outageNanos;
  }

  boolean isAcceptedBefore(long timeNanos) {
    return acceptanceNanos < timeNanos;
  }

  /** Returns whether an end at {@code nowNanos} drops saves that the standby lacks. */
  boolean dropsSaves(long nowNanos) {
    return hasBegun() && nowNanos < outageNanos + NOTICE_NANOS;
  }

  /** Returns whether {@code entry} may be missing, although it was confirmed. */
  boolean mayRemove(Entry entry) {
    return hasBegun()
        && (haveHostsFailed || entry.account.hasDroppedSaves)
        && (entry.confirmedNanos >= lagNanos || !entry.isSavedBeforeOutput())
        && entry.firstHandledNanos <= acceptanceNanos
        && !entry.isSavedAgain;
  }

  /**
   * Returns whether a restored backup lacks {@code entry}, so that a call which began at {@code
   * startNanos} must not see it unless a loss was announced.
   */
  boolean mustRemove(Entry entry, long startNanos) {
    return restoreNanos < startNanos
        && entry.firstHandledNanos > lagNanos
        && entry.lastHandledNanos < restoreNanos
        && entry.account.lossNanos < restoreNanos;
  }
}
