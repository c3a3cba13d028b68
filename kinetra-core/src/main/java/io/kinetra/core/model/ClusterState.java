package io.kinetra.core.model;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;

/**
 * The immutable snapshot that the control loop publishes to the data loop on every change.
 * Snapshots are never dropped or reordered, and within one generation they contain every view in
 * sequence, beginning with the view that admitted the node. Consecutive snapshots share an
 * unchanged {@code view} or {@code deadRefutations} instance.
 *
 * @param selfSlot this node's slot in {@code view}, or -1 while it is not a member
 * @param generation this node's generation, or 0 while it is not a member
 * @param leaseExpiryNanos the local time until which this generation may run actors; 0 if none
 * @param settledViewNumber the highest number n for which every member of one view w, where n &le;
 *     w &le; {@code view}, reported in w or earlier a {@link ViewCompletion} of at least n that did
 *     not list this node as pending
 * @param fenceNanos the local time after which no lease remains of any generation that was evicted
 *     up to {@code view}, before this node's admission too; {@link #NO_FENCE} if none was evicted
 * @param evictionViewNumber the number of the view that evicted this process's previous generation,
 *     or a lower bound on it; 0 if unknown or there is none
 * @param deadRefutations for each slot that has been marked dead, the highest dead refutation
 * @param deadSlots the slots whose latest incarnation is marked dead
 * @param fullSlots the members that, as far as the leader knows, can start no actor
 * @param survivors what the seal of the recovery that founded {@code view} has told this process
 * @param canFork whether the policy is {@code available}, so that an evicted member may continue on
 *     another side
 */
public record ClusterState(
    long clusterId,
    View view,
    int selfSlot,
    int generation,
    int refutation,
    long leaseExpiryNanos,
    int settledViewNumber,
    long fenceNanos,
    int evictionViewNumber,
    Int2IntMap deadRefutations,
    IntSet deadSlots,
    IntSet fullSlots,
    SurvivorList survivors,
    boolean canFork) {
  /** A fence so far in the past that adding any configured duration leaves it negative. */
  public static final long NO_FENCE = Long.MIN_VALUE / 2;

  /** The state of a process that has not joined. */
  public static final ClusterState INITIAL =
      new ClusterState(
          0,
          View.EMPTY,
          -1,
          0,
          0,
          0,
          0,
          NO_FENCE,
          0,
          Int2IntMaps.EMPTY_MAP,
          IntSets.EMPTY_SET,
          IntSets.EMPTY_SET,
          SurvivorList.EMPTY,
          /* canFork= */ false);

  public boolean isMember() {
    return generation != 0;
  }

  public boolean isLeased(long nowNanos) {
    return nowNanos < leaseExpiryNanos;
  }

  public boolean isOnOwnMachine(int slot) {
    return view.isSameMachine(slot, selfSlot);
  }

  /** Returns whether this node has marked the given incarnation of {@code slot} dead. */
  public boolean isDead(int slot, int memberRefutation) {
    return !deadRefutations.isEmpty() && memberRefutation <= deadRefutations.getOrDefault(slot, -1);
  }
}
