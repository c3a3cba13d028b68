package io.kinetra.replay.merge;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.trace.NodeAddresses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the other nodes' recordings show about the time that a node's own recordings lack. */
final class PeerEvidence {
  static final long NOT_HEARD = -1;

  /** After a pause, a loop takes at most this long to read what waited in its socket. */
  private static final long BACKLOG_NANOS = 200_000_000;

  /** The unrecorded last second of a killed process, and the time in which its memory is freed. */
  private static final long MAX_EXIT_NANOS = 3_000_000_000L;

  private static final long LOOP_START_SPREAD_NANOS = 1_000_000_000;

  private final List<List<ProcessSurvey>> surveysByNode;
  private final List<ProcessClock> clocks;
  private final long[][] lastHeardTimes;
  private final Map<ProcessSurvey.RecordedLeave, Long> leaveTimes = new HashMap<>();
  private final Map<NodeAddress, List<Long>> exitNoticeTimes = new HashMap<>();

  PeerEvidence(List<List<ProcessSurvey>> surveysByNode, List<ProcessClock> clocks) {
    this.surveysByNode = surveysByNode;
    this.clocks = clocks;
    lastHeardTimes =
        surveysByNode.stream().map(surveys -> new long[surveys.size() + 1]).toArray(long[][]::new);
    Arrays.stream(lastHeardTimes).forEach(times -> Arrays.fill(times, NOT_HEARD));
    surveysByNode.stream().flatMap(List::stream).forEach(this::addObserver);
  }

  /**
   * Returns when others last received an unrecorded datagram of the node's process at {@code
   * position}; -1 stands for the time before its first recorded process.
   */
  long getLastHeardNanos(int node, int position) {
    return lastHeardTimes[node][position + 1];
  }

  /**
   * Returns whether a generation of {@code member} was first seen to leave between the two times.
   */
  boolean hasLeft(NodeAddress member, long fromNanos, long toNanos) {
    return leaveTimes.entrySet().stream()
        .anyMatch(
            leave ->
                leave.getKey().member().equals(member)
                    && fromNanos <= leave.getValue()
                    && leave.getValue() <= toNanos);
  }

  /**
   * Returns the time of the first exit notice from {@code address} between {@code fromNanos} and
   * just after its last sign of life, or {@link ProcessSurvey#NEVER}.
   */
  long findExitNoticeNanos(NodeAddress address, long fromNanos, long heardNanos) {
    return exitNoticeTimes.getOrDefault(address, List.of()).stream()
        .filter(nanos -> fromNanos <= nanos && nanos <= heardNanos + MAX_EXIT_NANOS)
        .reduce(ProcessSurvey.NEVER, Math::min);
  }

  private void addObserver(ProcessSurvey observer) {
    ProcessClock clock = clocks.get(observer.process.index());
    observer.exitNotices.forEach(
        notice ->
            exitNoticeTimes
                .computeIfAbsent(notice.source(), unused -> new ArrayList<>())
                .add(clock.toRunTime(notice.localNanos())));
    observer.leaveTimes.forEach(
        (leave, localNanos) -> leaveTimes.merge(leave, clock.toRunTime(localNanos), Math::min));
    for (int i = 0; i < observer.received.getCount(); i++) {
      int node = observer.received.getPeer(i);
      long localNanos = observer.received.getLocalNanos(i);
      // What waited in the socket of a paused receiver says nothing about when it was sent.
      if (node != NodeAddresses.NO_NODE
          && observer.received.getMatch(i) == DatagramLog.NO_MATCH
          && observer.pauses.stream()
              .noneMatch(pause -> pause.overlaps(localNanos - BACKLOG_NANOS, localNanos))) {
        addReceipt(node, clock.toRunTime(localNanos));
      }
    }
  }

  /** The control loop starts shortly before the data loop. */
  private static long findEarliestSendNanos(ProcessSurvey sender) {
    return sender.hasStart
        ? sender.firstNanos
        : Math.min(sender.firstNanos, sender.firstDataNanos) - LOOP_START_SPREAD_NANOS;
  }

  private void addReceipt(int node, long nowNanos) {
    int startedCount =
        (int)
            surveysByNode.get(node).stream()
                .filter(
                    sender ->
                        clocks.get(sender.process.index()).toRunTime(findEarliestSendNanos(sender))
                            <= nowNanos)
                .count();
    lastHeardTimes[node][startedCount] = Math.max(lastHeardTimes[node][startedCount], nowNanos);
  }
}
