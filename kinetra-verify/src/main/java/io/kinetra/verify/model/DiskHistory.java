package io.kinetra.verify.model;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

/** Which nodes have restarted without their latest data, and have not been admitted since. */
public final class DiskHistory {
  /** The nodes whose disk cannot stand for the member that they were. */
  private final BitSet lost = new BitSet();

  /** The nodes of {@link #lost} whose disk may also be intact. */
  private final BitSet unknown = new BitSet();

  /** The nodes whose process ended as a member, and whose disk has not been replaced since. */
  private final BitSet intact = new BitSet();

  private final BitSet everEmptied = new BitSet();
  private final BitSet stale = new BitSet();
  private final BitSet fallen = new BitSet();
  private final Int2IntOpenHashMap lastGenerations = new Int2IntOpenHashMap();
  private final Int2LongOpenHashMap unwrittenAdmissionTimes = new Int2LongOpenHashMap();
  private boolean hasOperatorActed;
  private long rollbackNanos = Limits.NEVER;

  /** Notes a start with an empty or a stale disk; {@code voters} are those of the latest view. */
  public void onStart(long nowNanos, int node, boolean isEmpty, int[] voters) {
    lastGenerations.remove(node);
    intact.clear(node);
    everEmptied.set(node, isEmpty || everEmptied.get(node));
    stale.set(node, !isEmpty);

    long staleCount = Arrays.stream(voters).filter(stale::get).count();
    boolean isQuorumStale = staleCount > 0 && 2 * staleCount >= voters.length;
    if (isQuorumStale) {
      rollbackNanos = Math.min(rollbackNanos, nowNanos);
    }
    // The old copy of a replaced disk may be that of its predecessor, which is another member.
    if (everEmptied.get(node) || isQuorumStale) {
      unknown.clear(node);
      lost.set(node);
      hasOperatorActed = false;
    }
  }

  /**
   * Notes that a replay does not show what happened to the disk before the node's first process.
   */
  public void onUnknownDisk(int node) {
    unknown.set(node, !lost.get(node));
    lost.set(node);
  }

  /** Notes the end of a process that had a generation, and so has stored a view. */
  public void onMemberExit(int node) {
    intact.set(node);
  }

  /** Notes that the node's lost disk has been read-only since its admission, and so is lost. */
  public void onUnwrittenExit(int node) {
    lost.set(node);
    hasOperatorActed = false;
  }

  /** Returns when the node was admitted with a lost disk that was read-only, or {@code NEVER}. */
  public long getUnwrittenAdmissionNanos(int node) {
    return unwrittenAdmissionTimes.getOrDefault(node, Limits.NEVER);
  }

  /** Returns whether the node's disk still has the view of an earlier process. */
  public boolean hasStoredView(int node) {
    return intact.get(node);
  }

  /**
   * Returns whether the node's disk was emptied, and no earlier process has since been a member.
   */
  public boolean isEmpty(int node) {
    return everEmptied.get(node) && !stale.get(node) && !intact.get(node);
  }

  /** Notes that the node has a generation, and so has caught up. */
  public void onAdmission(int node) {
    lost.clear(node);
    unknown.clear(node);
    stale.clear(node);
  }

  public void onOperator() {
    hasOperatorActed = true;
  }

  public boolean hasLostDisks() {
    return !lost.isEmpty();
  }

  /** Returns whether disks count as lost only because a replay does not show them. */
  public boolean hasOnlyUnknownDisks() {
    return !unknown.isEmpty() && unknown.equals(lost);
  }

  /** Returns whether a cluster without a quorum may have to wait for an operator. */
  public boolean needsOperator() {
    return !lost.isEmpty() && !hasOperatorActed;
  }

  /** Notes the node's new generation, which a read-only disk does not store. */
  public void onGeneration(long nowNanos, int node, int generation, boolean isReadOnly) {
    if (isReadOnly && lost.get(node)) {
      unwrittenAdmissionTimes.put(node, nowNanos);
    }
    fallen.set(node, generation <= lastGenerations.get(node));
    if (!isReadOnly) {
      lastGenerations.put(node, generation);
    }
  }

  /** Returns whether the node's generation is not above the previous one on the same disk. */
  public boolean hasGenerationFallen(int node) {
    return fallen.get(node);
  }

  /** Returns when a quorum of a view first had stale disks at once, which the promises exclude. */
  public long getQuorumRollbackNanos() {
    return rollbackNanos;
  }
}
