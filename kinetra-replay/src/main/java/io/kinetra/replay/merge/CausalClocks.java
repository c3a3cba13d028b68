package io.kinetra.replay.merge;

import io.kinetra.replay.source.Parallel;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Collections;
import java.util.List;

/**
 * The time at which each entry enters the trace. It is the aligned clock's, except that a receipt
 * that the clock's error would put before its send is postponed, and with it whatever follows it.
 * With these times the processes can be written independently of each other.
 */
public final class CausalClocks {
  /** A longer postponement would mean that the pairing is wrong. */
  public static final long MAX_POSTPONEMENT_NANOS = 100_000_000;

  /** Each round follows the chains of postponed datagrams one hop further. */
  private static final int MAX_ROUND_COUNT = 50;

  /** From each local time on, no entry of a process precedes the corresponding trace time. */
  private record Floors(LongArrayList localTimes, LongArrayList traceTimes) {
    Floors() {
      this(new LongArrayList(), new LongArrayList());
    }

    long findFloor(long localNanos) {
      int index = LongArrays.binarySearch(localTimes.elements(), 0, localTimes.size(), localNanos);
      int last = index >= 0 ? index : -index - 2;
      return last < 0 ? 0 : traceTimes.getLong(last);
    }

    void raiseFloor(long localNanos, long traceNanos) {
      if (!localTimes.isEmpty() && localTimes.topLong() == localNanos) {
        traceTimes.popLong();
      } else {
        localTimes.add(localNanos);
      }
      traceTimes.add(traceNanos);
    }
  }

  private final List<ProcessHistory> processes;
  private List<Floors> floors;

  public CausalClocks(ClusterHistory history) {
    processes = history.processes();
    floors = Collections.nCopies(processes.size(), new Floors());
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      List<Floors> next =
          Parallel.mapLongestFirst(
              processes, process -> process.received().getCount(), this::findFloors);
      if (next.equals(floors)) {
        break;
      }
      floors = next;
    }
  }

  /** Converts a time on the clock of the control loop of {@code process}. */
  public long toTraceTime(ProcessHistory process, long localNanos) {
    return Math.max(
        process.clock().toRunTime(localNanos),
        floors.get(process.process().index()).findFloor(localNanos));
  }

  private Floors findFloors(ProcessHistory receiver) {
    Floors found = new Floors();
    long floorNanos = 0;
    DatagramLog received = receiver.received();
    for (int i = 0; i < received.getCount(); i++) {
      long send = received.getMatch(i);
      if (send != DatagramLog.NO_MATCH) {
        ProcessHistory sender = processes.get(DatagramLog.getProcessIndex(send));
        long earliestNanos =
            toTraceTime(sender, sender.sent().getLocalNanos(DatagramLog.getIndex(send))) + 1;
        long ownNanos = receiver.clock().toRunTime(received.getLocalNanos(i));
        if (sender.node() != receiver.node()
            && earliestNanos > Math.max(ownNanos, floorNanos)
            && earliestNanos - ownNanos < MAX_POSTPONEMENT_NANOS) {
          floorNanos = earliestNanos;
          found.raiseFloor(received.getLocalNanos(i), floorNanos);
        }
      }
    }
    return found;
  }
}
