package io.kinetra.workload;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.trace.DeliveryParts;
import io.kinetra.trace.LocalViolation;
import io.kinetra.trace.NodeTrace;
import io.kinetra.trace.ReplicaStep;
import io.kinetra.trace.WorkloadNames;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The checks that a handler or a caller makes of every message, traced or not, with what its own
 * process knows. They take constant memory and at most one cache miss.
 */
public final class LocalChecks {
  /** The pairs of a sender and an activation whose latest message is remembered; 256 KiB. */
  private static final int PAIR_COUNT = 1 << 14;

  private static final int MAX_REPORT_COUNT = 100;

  private final NodeTrace trace;

  /** The hash of a pair and its latest sequence in turn. A new pair replaces the old one. */
  private long @Nullable [] latestSequences;

  private final Map<String, Integer> reportCounts = new TreeMap<>();

  LocalChecks(NodeTrace trace) {
    this.trace = trace;
  }

  /** Reports a message whose {@code sequence} is not above that of the sender's previous one. */
  public void checkOrder(
      long nowNanos, long nameId, long fencingToken, long sender, long sequence) {
    if (latestSequences == null) {
      latestSequences = new long[2 * PAIR_COUNT];
    }
    long pair =
        SeededRandom.mix(SeededRandom.mix(SeededRandom.mix(fencingToken) + nameId) + sender);
    int index = 2 * ((int) pair & (PAIR_COUNT - 1));
    long previous = latestSequences[index + 1];
    if (latestSequences[index] == pair && sequence <= previous) {
      report(
          nowNanos,
          selectPart(sequence, previous),
          nameId,
          "handled sequence=" + sequence + " of sender=" + sender + " after sequence=" + previous);
    }
    latestSequences[index] = pair;
    latestSequences[index + 1] = sequence;
  }

  /** Returns the part of S3 that {@code sequence} breaks; an older duplicate counts as order. */
  static String selectPart(long sequence, long previous) {
    return sequence == previous ? DeliveryParts.DUPLICATE : DeliveryParts.ORDER;
  }

  /** Records a violation, unless this process has recorded 100 with that label already. */
  public void report(long nowNanos, String invariant, long nameId, String problem) {
    report(nowNanos, invariant, nameId, WorkloadNames.format(nameId), problem);
  }

  /** Records a violation at an actor that is no session. */
  void report(long nowNanos, String invariant, String name, String problem) {
    report(nowNanos, invariant, WorkloadNames.NO_ID, name, problem);
  }

  /** Like {@link #recordStateLoss(long, long)}, at the time of the node's previous event. */
  void recordStateLoss(long nameId) {
    trace.recordReplicaStep(
        new ReplicaStep(ReplicaStep.Kind.REFUSED, nameId, 0, ReplicaStep.Version.INITIAL));
  }

  /** Records that a caller was told of a lost state, which S11 compares with the failures. */
  void recordStateLoss(long nowNanos, long nameId) {
    trace.recordReplicaStep(
        nowNanos,
        new ReplicaStep(ReplicaStep.Kind.REFUSED, nameId, 0, ReplicaStep.Version.INITIAL));
  }

  /** Records a subscription's first gap, which S12 compares with the faults. */
  void recordFirstGap(long nowNanos) {
    trace.recordFirstGap(nowNanos);
  }

  private void report(long nowNanos, String invariant, long nameId, String name, String problem) {
    if (reportCounts.merge(invariant, 1, Integer::sum) <= MAX_REPORT_COUNT) {
      trace.recordViolation(
          nowNanos,
          new LocalViolation(
              invariant, nameId, "node=" + trace.getNode() + " name=" + name + ": " + problem));
    }
  }
}
