package io.kinetra.replay.infer;

import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.Interval;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.scenario.Fault;
import java.util.List;
import java.util.stream.LongStream;

/** Finds the end of the cluster's formation, which a scenario leaves to the simulator. */
final class Formation {
  /** A node whose first lease comes later than this was added to a running cluster. */
  private static final long MAX_LENGTH_NANOS = 60 * Observations.SECOND;

  /** A starting JVM pauses, and delays its datagrams, for less than this. */
  private static final long WARM_UP_NANOS = 2 * Observations.SECOND;

  private Formation() {}

  /**
   * Returns the last first lease before any fault, or 0 if the recordings begin in a running
   * cluster.
   */
  static long findEndNanos(ClusterHistory history) {
    List<ProcessHistory> firstProcesses =
        history.processesByNode().stream()
            .flatMap(processes -> processes.stream().limit(1))
            .toList();
    long[] leaseTimes =
        firstProcesses.stream()
            // Without the control ring's beginning, the data ring's start is all that is known.
            .mapToLong(
                process -> process.hasStart() ? process.firstLeaseNanos() : process.launchNanos())
            .filter(nanos -> nanos >= 0 && nanos <= MAX_LENGTH_NANOS)
            .sorted()
            .toArray();
    if (leaseTimes.length == 0
        || firstProcesses.stream()
            .anyMatch(
                process ->
                    !process.hasStart()
                        && process.startNanos() < leaseTimes[0]
                        && process.launchNanos() > leaseTimes[0])) {
      return 0;
    }
    long faultNanos = findFirstFaultNanos(history, leaseTimes[leaseTimes.length - 1]);
    return LongStream.of(leaseTimes).filter(nanos -> nanos <= faultNanos).max().orElse(0);
  }

  private static long findFirstFaultNanos(ClusterHistory history, long untilNanos) {
    LongStream.Builder times = LongStream.builder();
    NetworkFaults.infer(Observations.collect(history, 0, untilNanos + WARM_UP_NANOS))
        .periods()
        .stream()
        .filter(fault -> fault.forNanos() >= WARM_UP_NANOS)
        .mapToLong(Fault::atNanos)
        .forEach(times);
    history.unrecordedEnds().values().forEach(end -> times.add(end.timeNanos()));
    for (ProcessHistory process : history.processes()) {
      times.add(Math.min(process.drainNanos(), process.endNanos()));
      process.pauses().stream()
          .filter(
              pause ->
                  pause.endNanos() - WARM_UP_NANOS
                      >= Math.min(pause.startNanos(), process.firstLeaseNanos()))
          .mapToLong(Interval::startNanos)
          .forEach(times);
    }
    return times.build().min().orElse(untilNanos);
  }
}
