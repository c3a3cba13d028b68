package io.kinetra.replay.merge;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.RecordingSet;
import io.kinetra.replay.source.Warnings;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Period;
import io.kinetra.trace.WallClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All recordings on one time axis, which begins at the earliest entry.
 *
 * @param addresses the address of each node: every recorded one and every member that one saw
 * @param processes by {@link RecordedProcess#index}
 * @param processesByNode each node's processes in order; none for a node without a recording
 * @param unrecordedEnds by node
 * @param clockErrorNanos the estimated bound on the error between two processes' times
 * @param clockIndexes by node; equal for the nodes between which there is no such error
 */
public record ClusterHistory(
    List<NodeAddress> addresses,
    NodeAddresses nodes,
    List<ProcessHistory> processes,
    List<List<ProcessHistory>> processesByNode,
    Map<Integer, UnrecordedEnd> unrecordedEnds,
    long endNanos,
    long clockErrorNanos,
    List<Integer> clockIndexes,
    WallClock wallClock,
    Warnings warnings) {

  /** Reads all entries once and aligns the processes. */
  public static ClusterHistory build(RecordingSet recordings) {
    return new HistoryBuilder(recordings).build();
  }

  /**
   * Reads only the segments that {@code period} needs. The ends of the recordings first show by how
   * much each machine's wall clock is off.
   */
  public static ClusterHistory build(RecordingSet recordings, Period period) {
    if (period.isWhole()) {
      return build(recordings);
    }
    Map<NodeAddress, Long> skewsByAddress = new HashMap<>();
    for (List<ProcessHistory> processes :
        build(recordings.selectLastSegments()).processesByNode()) {
      processes.forEach(
          process -> skewsByAddress.put(process.process().getAddress(), process.wallSkewNanos()));
    }
    return build(
        recordings.selectPeriod(
            period,
            process ->
                process.computeWallOffsetNanos()
                    - skewsByAddress.getOrDefault(process.getAddress(), 0L)));
  }

  /** Returns the process of {@code node} that listened throughout the period, or null. */
  public @Nullable ProcessHistory findListener(int node, long fromNanos, long untilNanos) {
    for (ProcessHistory process : processesByNode.get(node)) {
      if (process.isListening(fromNanos, untilNanos)) {
        return process;
      }
    }
    return null;
  }

  /** Returns the time at which the datagram with this reference was received. */
  public long getReceiveNanos(long receipt) {
    ProcessHistory receiver = processes.get(DatagramLog.getProcessIndex(receipt));
    return receiver
        .clock()
        .toRunTime(receiver.received().getLocalNanos(DatagramLog.getIndex(receipt)));
  }

  /** Returns whether another node's times come from the same clock as those of {@code node}. */
  public boolean sharesClock(int node) {
    Integer index = clockIndexes.get(node);
    return clockIndexes.indexOf(index) != clockIndexes.lastIndexOf(index);
  }

  public int getMachineCount() {
    return (int)
        processes.stream()
            .mapToInt(process -> process.process().getHeader().process().machineId())
            .distinct()
            .count();
  }
}
