package io.kinetra.verify.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.kinetra.api.Refusal;
import io.kinetra.trace.LedgerCounters;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The untraced one-way messages and the moved states that were sent in one second of the load. The
 * rows of several machines add up, and the row of all nodes is checked against S6 and S10.
 *
 * @param startNanos the run time at which the second begins
 * @param counters see {@link LedgerCounters}
 * @param hasFailure whether a node failed while they may have been in transit
 * @param failureCount the number of those failures, or 0 in the report of an earlier release
 * @param peakNodeCount the most messages that one node accepted and handled in a second of the run
 * @param isDue whether they had to end before the run did
 * @param isUndisturbed whether no fault allowed a drop for another reason than overload
 * @param areDropsUndisturbed whether all drops were reported before any fault
 * @param isIdle whether no request was refused as overloaded, and no node had enough messages to
 *     fill a queue
 * @param hasAllAccepted whether each failed node had reported the messages that it accepted
 */
public record LedgerRow(
    int second,
    long startNanos,
    SortedMap<String, Long> counters,
    boolean hasFailure,
    long failureCount,
    long peakNodeCount,
    @JsonProperty("is_due") boolean isDue,
    @JsonProperty("is_undisturbed") boolean isUndisturbed,
    boolean areDropsUndisturbed,
    @JsonProperty("is_idle") boolean isIdle,
    boolean hasAllAccepted) {

  /** A node can lose the messages that it sends or hosts, and as many as a primary or backup. */
  private static final int PEAK_COUNTS_PER_FAILURE = 2;

  /** Returns one row for each second, which is the sum of its {@code rows}. */
  static List<LedgerRow> mergeRows(Stream<LedgerRow> rows) {
    return List.copyOf(
        rows.collect(Collectors.toMap(LedgerRow::second, row -> row, LedgerRow::add, TreeMap::new))
            .values());
  }

  /** Returns the fates; only a row that {@code hasAllNodes} knows of messages without an end. */
  public OneWayMessages countMessages(boolean hasAllNodes) {
    SortedMap<String, Long> dropped = new TreeMap<>();
    long openCount = getCount(LedgerCounters.ACCEPTED) - getCount(LedgerCounters.HANDLED);
    for (Refusal reason : Refusal.values()) {
      long count = getCount(LedgerCounters.getDroppedName(reason));
      if (count > 0) {
        dropped.put(Records.formatConstant(reason), count);
        openCount -= count;
      }
    }
    openCount = hasAllNodes ? openCount : 0;
    // A killed sender loses its last counts, and the surplus of ends shows that it had accepted
    // more.
    long unrecordedCount = hasFailure ? Math.max(0, -openCount) : 0;
    openCount = Math.max(0, openCount);
    return new OneWayMessages(
        getCount(LedgerCounters.ACCEPTED) + unrecordedCount,
        getCount(LedgerCounters.HANDLED),
        dropped,
        hasFailure ? openCount : 0,
        !hasFailure && !isDue ? openCount : 0,
        !hasFailure && isDue ? openCount : 0);
  }

  /** Returns the number of moves that {@link #findViolations} checks. */
  long countCheckedMoves() {
    return isUndisturbed ? getCount(LedgerCounters.HANDED_OVER) : 0;
  }

  /** Checks a row that holds the counters of all nodes. */
  public List<Violation> findViolations() {
    List<Violation> violations = new ArrayList<>();
    OneWayMessages messages = countMessages(true);
    long endedCount = messages.handled() + messages.countDropped();
    long acceptedCount = getCount(LedgerCounters.ACCEPTED);
    // A failure explains missing ends, but a surplus only if it has taken counts with it.
    boolean isExplained = hasFailure && (endedCount < acceptedCount || !hasAllAccepted);
    if (isDue
        && !isExplained
        && (acceptedCount != endedCount || !isZeroHash(LedgerCounters.MESSAGE_HASH))) {
      violations.add(
          createViolation(
              "S10",
              acceptedCount
                  + " one-way messages were accepted in this second"
                  + (hasFailure ? ", but " : " and no node failed, but ")
                  + endedCount
                  + " were handled or dropped"
                  + (acceptedCount == endedCount ? ", with other ids" : "")));
    }
    long explainedCount = PEAK_COUNTS_PER_FAILURE * failureCount * peakNodeCount;
    if (isDue && failureCount > 0 && messages.unknown() > explainedCount) {
      violations.add(
          createViolation(
              "S10",
              messages.unknown()
                  + " one-way messages of this second were neither handled nor dropped, but "
                  + failureCount
                  + " failed nodes explain at most "
                  + explainedCount));
    }
    if (hasUnexplainedDrops(messages)) {
      violations.add(
          createViolation(
              "S10",
              "no fault explains that one-way messages of this second were dropped: "
                  + messages.dropped()));
    }
    long inheritedCount = getCount(LedgerCounters.INHERITED);
    if (isUndisturbed
        && (countCheckedMoves() != inheritedCount || !isZeroHash(LedgerCounters.STATE_HASH))) {
      violations.add(
          createViolation(
              "S6",
              countCheckedMoves()
                  + " actors handed over their state in this second, but "
                  + inheritedCount
                  + " began with one"
                  + (countCheckedMoves() == inheritedCount ? ", and the states differ" : "")));
    }
    return violations;
  }

  /** Returns why the drops in a row of all nodes are undecided, if events for them are missing. */
  public Optional<String> findUndecidedCheck() {
    long overloadCount = getCount(LedgerCounters.getDroppedName(Refusal.OVERLOADED));
    long missingCount =
        countMessages(true).countDropped()
            - overloadCount
            - getCount(LedgerCounters.getRecordedDropName(Refusal.UNAVAILABLE));
    if (isIdle) {
      missingCount +=
          overloadCount - getCount(LedgerCounters.getRecordedDropName(Refusal.OVERLOADED));
    }
    return missingCount <= 0
        ? Optional.empty()
        : Optional.of(
            ("the trace lacks the targets of "
                    + missingCount
                    + " one-way messages that were sent in")
                + (" second="
                    + second
                    + " and dropped, so no fault is known to be on their path (S10)"));
  }

  private boolean hasUnexplainedDrops(OneWayMessages messages) {
    long overloadCount = isIdle ? 0 : getCount(LedgerCounters.getDroppedName(Refusal.OVERLOADED));
    return (isUndisturbed || areDropsUndisturbed) && messages.countDropped() > overloadCount;
  }

  private LedgerRow add(LedgerRow other) {
    return new LedgerRow(
        second,
        startNanos,
        OneWayMessages.addCounts(counters, other.counters),
        hasFailure || other.hasFailure,
        Math.max(failureCount, other.failureCount),
        Math.max(peakNodeCount, other.peakNodeCount),
        isDue && other.isDue,
        isUndisturbed && other.isUndisturbed,
        areDropsUndisturbed && other.areDropsUndisturbed,
        isIdle && other.isIdle,
        hasAllAccepted && other.hasAllAccepted);
  }

  private long getCount(String counterName) {
    return counters.getOrDefault(counterName, 0L);
  }

  private boolean isZeroHash(String counterName) {
    return (int) getCount(counterName) == 0;
  }

  private Violation createViolation(String invariant, String message) {
    return new Violation(invariant, startNanos, message, NodeAddresses.NO_NODE, null);
  }
}
