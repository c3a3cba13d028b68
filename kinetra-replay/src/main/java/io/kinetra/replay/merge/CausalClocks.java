package io.kinetra.replay.merge;

import io.kinetra.replay.source.Parallel;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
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

  /** For each process, the indexes of the few receipts that may need a postponement. */
  private final List<BitSet> earlyReceipts;

  private List<Floors> floors;

  public CausalClocks(ClusterHistory history) {
    processes = history.processes();
    floors = Collections.nCopies(processes.size(), new Floors());
    earlyReceipts =
        Parallel.mapLongestFirst(
            processes, process -> process.received().getCount(), this::findEarlyReceipts);
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      List<Floors> next =
          Parallel.mapLongestFirst(
              processes, process -> process.received().getCount(), this::findFloors);
      if (next.equals(floors)) {
        break;
      }
      floors = next;
      processes.forEach(this::markReceiptsOfPostponedSends);
    }
  }

  /** Converts a time on the clock of the control loop of {@code process}. */
  public long toTraceTime(ProcessHistory process, long localNanos) {
    return Math.max(
        process.clock().toRunTime(localNanos),
        floors.get(process.process().index()).findFloor(localNanos));
  }

  private BitSet findEarlyReceipts(ProcessHistory receiver) {
    BitSet found = new BitSet();
    DatagramLog received = receiver.received();
    for (int i = 0; i < received.getCount(); i++) {
      if (computeEarliestTime(receiver, i)
          > receiver.clock().toRunTime(received.getLocalNanos(i))) {
        found.set(i);
      }
    }
    return found;
  }

  private void markReceiptsOfPostponedSends(ProcessHistory sender) {
    Floors senderFloors = floors.get(sender.process().index());
    DatagramLog sent = sender.sent();
    int next = 0;
    for (int i = 0; i < senderFloors.localTimes().size(); i++) {
      next = Math.max(next, sent.findFirstIndex(senderFloors.localTimes().getLong(i)));
      long floorNanos = senderFloors.traceTimes().getLong(i);
      for (;
          next < sent.getCount() && sender.clock().toRunTime(sent.getLocalNanos(next)) < floorNanos;
          next++) {
        long receipt = sent.getMatch(next);
        if (receipt != DatagramLog.NO_MATCH) {
          earlyReceipts
              .get(DatagramLog.getProcessIndex(receipt))
              .set(DatagramLog.getIndex(receipt));
        }
      }
    }
  }

  private Floors findFloors(ProcessHistory receiver) {
    Floors found = new Floors();
    long floorNanos = 0;
    BitSet candidates = earlyReceipts.get(receiver.process().index());
    for (int i = candidates.nextSetBit(0); i >= 0; i = candidates.nextSetBit(i + 1)) {
      long localNanos = receiver.received().getLocalNanos(i);
      long earliestNanos = computeEarliestTime(receiver, i);
      long ownNanos = receiver.clock().toRunTime(localNanos);
      if (earliestNanos > Math.max(ownNanos, floorNanos)
          && earliestNanos - ownNanos < MAX_POSTPONEMENT_NANOS) {
        floorNanos = earliestNanos;
        found.raiseFloor(localNanos, floorNanos);
      }
    }
    return found;
  }

  /**
   * Returns the trace time just after the send of a receipt, or 0 if no other node recorded one.
   */
  private long computeEarliestTime(ProcessHistory receiver, int receiptIndex) {
    long send = receiver.received().getMatch(receiptIndex);
    if (send == DatagramLog.NO_MATCH) {
      return 0;
    }
    ProcessHistory sender = processes.get(DatagramLog.getProcessIndex(send));
    return sender.node() == receiver.node()
        ? 0
        : toTraceTime(sender, sender.sent().getLocalNanos(DatagramLog.getIndex(send))) + 1;
  }
}
