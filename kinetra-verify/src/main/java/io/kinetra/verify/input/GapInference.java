package io.kinetra.verify.input;

import io.kinetra.trace.EventType;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.Trace;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.model.Limits;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Adds the gaps that no stream marks: those of a machine whose directory is absent, and of one that
 * stopped before the run had finished, as after a power loss. After the end of a torn file, every
 * node has a gap.
 */
final class GapInference {
  /** Linux writes dirty pages back within this time, so a power loss keeps all older events. */
  private static final long WRITEBACK_NANOS = 35 * Limits.SECOND;

  /** By another machine's clock, a start may seem to follow its admission by this much. */
  private static final long START_DELAY_NANOS = Limits.SECOND;

  private static final String TORN_CAUSE = "a file of the trace is truncated or missing";

  private static final String ABSENT_CAUSE = "no directory holds the node's events";

  private final int nodeCount;
  private final boolean isReplay;
  private final IntFunction<TraceWriter> writers;
  private final BitSet started = new BitSet();
  private final BitSet marked = new BitSet();

  /** For each member without events, the time at which it counts as absent; earliest first. */
  private final Int2LongLinkedOpenHashMap startDeadlines = new Int2LongLinkedOpenHashMap();

  /** For each machine, the time from which its events may be incomplete. */
  private final long[] incompleteNanos;

  private final long tornNanos;
  private boolean isTorn;

  GapInference(Trace trace, IntFunction<TraceWriter> writers, BitSet assumedNodes) {
    started.or(assumedNodes);
    this.writers = writers;
    isReplay = trace.getManifest().transport().equals(RunManifest.REPLAY);
    nodeCount = trace.getManifest().nodeCount();
    tornNanos =
        trace.getTornFiles().stream()
            .mapToLong(Trace.TornFile::timeNanos)
            .min()
            .orElse(Limits.NEVER);
    incompleteNanos = new long[trace.getManifests().size()];
    Arrays.setAll(
        incompleteNanos,
        host ->
            trace.getManifests().get(host).usage() != null
                ? Limits.NEVER
                : trace.findLastNanos(host) - WRITEBACK_NANOS);
  }

  /** Returns whether {@link #inspect} needs {@code event}. Several threads may ask at once. */
  boolean isEvidence(TraceEvent event, int hostPosition) {
    return switch (event.getType()) {
      case PHASE, PROCESS, GAP, VIEW -> true;
      default -> event.getTimeNanos() >= Math.min(tornNanos, incompleteNanos[hostPosition]);
    };
  }

  /** Marks the members that have no events by {@code nowNanos}, since actors can move to them. */
  void advanceTo(long nowNanos) {
    while (!startDeadlines.isEmpty()
        && startDeadlines.get(startDeadlines.firstIntKey()) <= nowNanos) {
      int member = startDeadlines.firstIntKey();
      long deadlineNanos = startDeadlines.removeFirstLong();
      if (!started.get(member)) {
        mark(deadlineNanos, member, ABSENT_CAUSE);
      }
    }
  }

  /** Writes the gaps that {@code event}, of the machine at {@code hostPosition}, reveals. */
  void inspect(TraceEvent event, int hostPosition) {
    int node = event.getNode();
    long nowNanos = event.getTimeNanos();
    if (nowNanos >= tornNanos && !isTorn) {
      isTorn = true;
      Arrays.fill(incompleteNanos, tornNanos);
      IntStream.range(0, nodeCount).forEach(index -> mark(nowNanos, index, TORN_CAUSE));
    }
    if (node == NodeAddresses.NO_NODE) {
      // A replay marks its own gaps, and its nodes may enter the trace after the first phase.
      if (event.getType() == EventType.PHASE && !isReplay) {
        markAbsentNodes(nowNanos);
      }
    } else if (event.getType() == EventType.PROCESS) {
      if (Records.readProcessEvent(event) == ProcessEvent.START) {
        started.set(node);
        marked.clear(node);
      }
    } else if (event.getType() == EventType.GAP) {
      ensureStarted(nowNanos, node);
    } else if (nowNanos >= incompleteNanos[hostPosition] && !marked.get(node)) {
      mark(nowNanos, node, isTorn ? TORN_CAUSE : "the machine stopped before the run had finished");
    } else if (event.getType() == EventType.VIEW
        && !isReplay
        && started.nextClearBit(0) < nodeCount) {
      awaitMembers(nowNanos, Records.ViewChange.read(event).added());
    }
  }

  /** {@code added} holds node and generation in turn. */
  private void awaitMembers(long nowNanos, IntArrayList added) {
    for (int i = 0; i < added.size(); i += 2) {
      int member = added.getInt(i);
      if (member != NodeAddresses.NO_NODE && !started.get(member)) {
        startDeadlines.putIfAbsent(member, nowNanos + START_DELAY_NANOS);
      }
    }
  }

  private void markAbsentNodes(long nowNanos) {
    for (int node = started.nextClearBit(0); node < nodeCount; node = started.nextClearBit(node)) {
      mark(nowNanos, node, ABSENT_CAUSE);
    }
  }

  private void mark(long nowNanos, int node, String cause) {
    ensureStarted(nowNanos, node);
    marked.set(node);
    writers.apply(node).recordGap(nowNanos, node, Limits.NEVER, cause);
  }

  private void ensureStarted(long nowNanos, int node) {
    if (!started.get(node)) {
      started.set(node);
      writers.apply(node).recordProcess(nowNanos, node, ProcessEvent.START);
    }
  }
}
