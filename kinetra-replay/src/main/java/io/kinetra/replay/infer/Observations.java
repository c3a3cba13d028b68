package io.kinetra.replay.infer;

import io.kinetra.replay.merge.ClusterHistory;
import io.kinetra.replay.merge.DatagramLog;
import io.kinetra.replay.merge.ProcessHistory;
import io.kinetra.replay.source.Parallel;
import io.kinetra.trace.NodeAddresses;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The control datagrams whose fate is known, in the order of sending. One that a fault accounts for
 * is marked as explained, and the later steps of the inference leave it out.
 */
final class Observations {
  static final long SECOND = 1_000_000_000;

  /** A datagram without a receipt counts as lost only if its destination listened for this long. */
  private static final long LOSS_MARGIN_NANOS = SECOND / 2;

  private static final long LOST = Long.MIN_VALUE;

  private final int nodeCount;
  private final LongArrayList times = new LongArrayList();
  private final LongArrayList latencies = new LongArrayList();
  private final IntArrayList links = new IntArrayList();
  private BitSet explained = new BitSet();

  /** Creates an empty list for {@link #add}. */
  Observations(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  /** Collects the datagrams between the two times, with times relative to {@code originNanos}. */
  static Observations collect(ClusterHistory history, long originNanos, long untilNanos) {
    Observations observations = new Observations(history.addresses().size());
    for (Observations part :
        Parallel.mapLongestFirst(
            history.processes(),
            sender -> sender.sent().getCount(),
            sender -> collectSent(history, sender, originNanos, untilNanos))) {
      observations.times.addAll(part.times);
      observations.latencies.addAll(part.latencies);
      observations.links.addAll(part.links);
    }
    observations.sortByTime();
    return observations;
  }

  private static Observations collectSent(
      ClusterHistory history, ProcessHistory sender, long originNanos, long untilNanos) {
    Observations observations = new Observations(history.addresses().size());
    for (int i = 0; i < sender.sent().getCount(); i++) {
      long sentNanos = sender.clock().toRunTime(sender.sent().getLocalNanos(i));
      int destination = sender.sent().getPeer(i);
      long receipt = sender.sent().getMatch(i);
      boolean isLost = receipt == DatagramLog.NO_MATCH;
      long endNanos = isLost ? sentNanos + LOSS_MARGIN_NANOS : history.getReceiveNanos(receipt);
      if (sentNanos >= originNanos
          && sentNanos <= untilNanos
          && destination != NodeAddresses.NO_NODE
          && destination != sender.node()
          && (isLost || !isDelayAmbiguous(sender.sent(), i, endNanos - sentNanos))
          && sender.isListening(
              sentNanos - LOSS_MARGIN_NANOS / 10, sentNanos + LOSS_MARGIN_NANOS / 10)
          && history.findListener(destination, sentNanos - LOSS_MARGIN_NANOS, endNanos) != null) {
        observations.add(
            sentNanos - originNanos, sender.node(), destination, isLost, endNanos - sentNanos);
      }
    }

    return observations;
  }

  /**
   * Nodes without a quorum repeat the same bytes, from which their clocks cannot be aligned. A
   * receipt may then be paired with the copy before its own.
   */
  private static boolean isDelayAmbiguous(DatagramLog sent, int index, long latencyNanos) {
    return latencyNanos > DatagramLog.MAX_DRIFT_NANOS
        && sent.isRepeatedWithin(index, latencyNanos + DatagramLog.MAX_DRIFT_NANOS);
  }

  void add(long timeNanos, int source, int destination, boolean isLost, long latencyNanos) {
    times.add(timeNanos);
    links.add(source * nodeCount + destination);
    latencies.add(isLost ? LOST : latencyNanos);
  }

  void sortByTime() {
    it.unimi.dsi.fastutil.Arrays.parallelQuickSort(
        0,
        getCount(),
        (left, right) -> Long.compare(getTimeNanos(left), getTimeNanos(right)),
        (left, right) -> {
          times.set(left, times.set(right, times.getLong(left)));
          latencies.set(left, latencies.set(right, latencies.getLong(left)));
          links.set(left, links.set(right, links.getInt(left)));
        });
  }

  int getNodeCount() {
    return nodeCount;
  }

  int getCount() {
    return times.size();
  }

  /** Returns the number of whole or partial seconds that the observations cover. */
  int getSecondCount() {
    return times.isEmpty() ? 0 : (int) (getTimeNanos(getCount() - 1) / SECOND) + 1;
  }

  /** Returns the indexes of the observations that were sent in the given seconds. */
  IntStream streamSeconds(int firstSecond, int endSecond) {
    return IntStream.range(findIndex(firstSecond * SECOND), findIndex(endSecond * SECOND));
  }

  /** Returns the index of the first observation at or after {@code timeNanos}. */
  int findIndex(long timeNanos) {
    int index = LongArrays.binarySearch(times.elements(), 0, getCount(), timeNanos);
    while (index > 0 && getTimeNanos(index - 1) == timeNanos) {
      index--;
    }
    return index >= 0 ? index : -index - 1;
  }

  long getTimeNanos(int index) {
    return times.getLong(index);
  }

  /** Returns the source times the node count, plus the destination. */
  int getLink(int index) {
    return links.getInt(index);
  }

  int getSource(int index) {
    return links.getInt(index) / nodeCount;
  }

  int getDestination(int index) {
    return links.getInt(index) % nodeCount;
  }

  boolean isLost(int index) {
    return latencies.getLong(index) == LOST;
  }

  long getLatencyNanos(int index) {
    return latencies.getLong(index);
  }

  boolean isUnexplained(int index) {
    return !explained.get(index);
  }

  /** Runs {@code step}, and then takes back whatever it marked as explained. */
  <T> T explainTentatively(Supplier<T> step) {
    BitSet before = (BitSet) explained.clone();
    T result = step.get();
    explained = before;
    return result;
  }

  void explain(int index) {
    explained.set(index);
  }
}
