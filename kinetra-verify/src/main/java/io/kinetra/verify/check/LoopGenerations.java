package io.kinetra.verify.check;

import io.kinetra.verify.model.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The generations of one process's two loops. The control loop can be admitted again, and get a
 * lease, while the data loop is blocked in a turn of the evicted generation.
 */
final class LoopGenerations {
  /** Whether a lease of the control loop lets an activation run. */
  enum Lease {
    APPLIES,
    /** It belongs to a later generation than that of the data loop's turn. */
    DOES_NOT_APPLY,
    /** It belongs to a later generation than the activation's, and the turn's is unrecorded. */
    UNKNOWN
  }

  /** For each former generation of the control loop, the expiry of its last lease. */
  private final Map<Integer, Long> finalExpiryTimes = new HashMap<>();

  private final NavigableMap<Long, Integer> dataGenerationsByTime = new TreeMap<>();
  private int controlGeneration;

  /** {@code leaseExpiryNanos} is that of the latest lease before the admission. */
  void onAdmission(int generation, long leaseExpiryNanos) {
    if (generation != controlGeneration) {
      finalExpiryTimes.put(controlGeneration, leaseExpiryNanos);
      finalExpiryTimes.remove(generation);
      controlGeneration = generation;
    }
  }

  void onDataGeneration(long nowNanos, int generation) {
    dataGenerationsByTime.put(nowNanos, generation);
  }

  /** Returns whether {@code generation} has been replaced, and its last lease has expired. */
  boolean hasExpired(int generation, long timeNanos) {
    return generation != 0 && timeNanos >= finalExpiryTimes.getOrDefault(generation, Limits.NEVER);
  }

  /** Returns when the data loop next adopted a generation, or {@link Limits#NEVER}. */
  long findNextAdoptionNanos(long timeNanos) {
    return Objects.requireNonNullElse(dataGenerationsByTime.higherKey(timeNanos), Limits.NEVER);
  }

  /**
   * Classifies a lease at {@code timeNanos} for an activation that last ran as {@code generation}.
   */
  Lease classifyLease(int generation, long timeNanos) {
    if (!hasExpired(generation, timeNanos)) {
      return Lease.APPLIES;
    }
    Map.Entry<Long, Integer> turn = dataGenerationsByTime.floorEntry(timeNanos);
    if (turn == null) {
      return Lease.UNKNOWN;
    }
    return turn.getValue() == generation ? Lease.DOES_NOT_APPLY : Lease.APPLIES;
  }
}
