package io.kinetra.core.actor;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.DecidedEpochs;
import io.kinetra.core.model.StoreEpoch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the view's store epoch to the threads of a node's effects, and their proposals back. */
public final class StoreEpochLink {
  /** Ends the message of each {@link Refusal}. */
  public static final String ACCEPT_COMMAND = "`kinetra store accept`";

  /** The side of the checkpoint store, which checks each operation. Its methods may block. */
  public interface Guard {
    /**
     * Compares the store's epoch with the view's, and raises it if that is due.
     *
     * @param mayTakeOver whether a founding or recovery may begin its first epoch
     * @return the epoch that the view should have
     */
    StoreEpoch verifyEpoch(boolean mayTakeOver) throws Exception;

    /**
     * Begins an epoch on the database as it is, unless this node may use it already.
     *
     * @param policy is recorded in that epoch; null if the operator has stated none
     */
    void acceptStore(@Nullable FinalStatePolicy policy) throws Exception;

    /**
     * Precedes an acceptance. Writes the states of running activations, and of those that have
     * ended during the outage, to the refused database, where no successor can have claimed their
     * names yet.
     */
    void writeRetainedSaves() throws Exception;

    /** Returns {@code kind/name} of each ended activation whose saves the store may still lack. */
    List<String> listRetainedActors();

    /** Keeps the node able to tell whether the store has gone back. Call it once a second. */
    void renewRecord() throws Exception;

    /** Throws {@code IllegalArgumentException} if the store answers, and cannot work. */
    void checkBeforeJoin();

    /** Returns why the latest comparison refused the store, or null. */
    @Nullable Refusal findRefusal();

    /** Returns what the node has last read in an epoch row that it has not refused. */
    Acceptance getAcceptance();

    /** Returns whether another cluster or recovery has the store now. */
    boolean isTakenOver();

    /** Returns whether the latest comparison has ended at a step that only an inspection takes. */
    boolean isInspectionDue();

    /** Returns whether any comparison has succeeded. */
    boolean wasVerified();
  }

  /**
   * What the epoch with {@code epochId} records. Both that and the number are 0 during a takeover.
   *
   * @param acceptedNumber the latest epoch that began without the earlier ones' saves
   * @param takeoverCount how often the node has begun to refuse the store because of another user
   */
  public record Acceptance(
      long epochId, long acceptedNumber, int takeoverCount, DecidedEpochs decidedEpochs) {
    public static final Acceptance NONE = new Acceptance(0, 0, 0, DecidedEpochs.NONE);
  }

  /**
   * Why a node does not use its store until an operator accepts it.
   *
   * @param server identifies the database that the node has reached
   */
  public record Refusal(String message, String server) {}

  public final Guard guard;

  private volatile StoreMembership membership = StoreMembership.NONE;
  private volatile @Nullable Consumer<ControlCommand> proposer;

  private volatile @Nullable String recordFileName;
  private volatile List<String> formerRecordFileNames = List.of();

  public StoreEpochLink(Guard guard) {
    this.guard = guard;
  }

  public StoreMembership getMembership() {
    return membership;
  }

  /** Called by the data loop with each view in which the node is a member. */
  public void setMembership(StoreMembership newMembership) {
    if (!newMembership.equals(membership)) {
      synchronized (this) {
        membership = newMembership;
        notifyAll();
      }
    }
  }

  /**
   * Connects a real node's control loop. Without it, as in a simulation, only inspections propose,
   * and no thread waits.
   */
  public void setProposer(Consumer<ControlCommand> newProposer) {
    proposer = newProposer;
  }

  /** Names the file in which the guard keeps what this member's next process must know. */
  public void setRecordFileName(String fileName) {
    recordFileName = fileName;
  }

  /** Names the same files of an earlier process's cores that this one lacks. */
  public void setFormerRecordFileNames(List<String> fileNames) {
    formerRecordFileNames = fileNames;
  }

  public List<String> getFormerRecordFileNames() {
    return formerRecordFileNames;
  }

  public @Nullable String findRecordFileName() {
    return recordFileName;
  }

  /** Returns whether nobody can accept a store, so that a command to found a cluster implies it. */
  public boolean isUnattended() {
    return proposer == null;
  }

  /** Asks for a view with {@code epoch}. */
  public void proposeEpoch(StoreMembership current, StoreEpoch epoch) {
    Consumer<ControlCommand> target = proposer;
    if (target != null) {
      target.accept(new ControlCommand.SetStoreId(current.generation(), 0, epoch));
    }
  }

  /** Returns whether the membership has changed from {@code current} within the timeout. */
  public synchronized boolean awaitChange(StoreMembership current, long timeoutNanos)
      throws InterruptedException {
    if (proposer != null && membership.equals(current)) {
      TimeUnit.NANOSECONDS.timedWait(this, timeoutNanos);
    }
    return !membership.equals(current);
  }
}
