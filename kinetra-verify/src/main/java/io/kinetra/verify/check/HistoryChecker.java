package io.kinetra.verify.check;

import io.kinetra.trace.EventType;
import io.kinetra.trace.NodeAddresses;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunManifest;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceWriter;
import io.kinetra.verify.input.TaskPool;
import io.kinetra.verify.model.FigureWindow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Runs all checkers over a history, batch by batch. Each node's events must always be in the same
 * partition. The result depends neither on the number of threads nor on how they are scheduled.
 */
final class HistoryChecker {
  private static final int MAX_SHARD_COUNT = 32;

  private final CheckContext context;
  private final TaskPool pool;
  private final List<NodeStage> nodeStages = new ArrayList<>();
  private final List<Outbox> outboxes = new ArrayList<>();
  private final ClusterStage clusterStage;
  private final List<NameStage> nameStages = new ArrayList<>();
  private final List<SenderStage> senderStages = new ArrayList<>();
  private final SupersededActivations superseded;
  private final ProbeStatistics probes;
  private long globalEventCount;

  HistoryChecker(
      RunManifest manifest,
      int partitionCount,
      TaskPool pool,
      FigureWindow window,
      BitSet assumedNodes) {
    this.pool = pool;
    context =
        new CheckContext(
            manifest,
            Math.max(1, Math.min(MAX_SHARD_COUNT, manifest.nodeCount() / 4)),
            window,
            assumedNodes);
    clusterStage = new ClusterStage(context);
    superseded = new SupersededActivations(manifest.nodeCount(), context.getLimits());
    probes = new ProbeStatistics(context.getMeasurement());
    for (int i = 0; i < partitionCount; i++) {
      nodeStages.add(new NodeStage(context));
      outboxes.add(nodeStages.get(i).getOutbox());
    }
    for (int shard = 0; shard < context.getShardCount(); shard++) {
      nameStages.add(new NameStage(context, shard, clusterStage));
      senderStages.add(new SenderStage(context, shard, clusterStage.getTruth(), superseded));
    }
  }

  /**
   * Checks the events before {@code endNanos} that earlier batches did not hold.
   *
   * @param chunks the chunk of the events without a node, then one for each partition
   */
  void process(List<TraceWriter.Chunk> chunks, long endNanos, boolean isFinal) {
    List<ClusterEvent> clusterEvents = readGlobalEvents(chunks.get(0));
    pool.run(nodeStages.size(), index -> nodeStages.get(index).process(chunks.get(index + 1)));
    outboxes.forEach(outbox -> clusterEvents.addAll(outbox.getClusterEvents()));
    clusterStage.process(clusterEvents, endNanos);
    probes.add(outboxes, endNanos);
    pool.run(
        nameStages.size(), shard -> nameStages.get(shard).process(outboxes, endNanos, isFinal));
    nameStages.forEach(stage -> stage.getOwnership().drainSuperseded(superseded));
    pool.run(
        senderStages.size(), shard -> senderStages.get(shard).process(outboxes, endNanos, isFinal));
    superseded.expire(endNanos);
    if (isFinal) {
      nodeStages.forEach(NodeStage::finish);
      clusterStage.finish(endNanos);
    }
  }

  /** Returns the builder of the report on the batches so far. */
  ReportBuilder summarize(long endNanos) {
    return new ReportBuilder(
        context,
        nodeStages,
        clusterStage,
        nameStages,
        senderStages,
        probes,
        globalEventCount,
        endNanos);
  }

  private List<ClusterEvent> readGlobalEvents(TraceWriter.Chunk chunk) {
    List<ClusterEvent> events = new ArrayList<>();
    TraceEvent event = new TraceEvent().wrap(chunk);
    while (event.advance()) {
      globalEventCount++;
      long nowNanos = event.getTimeNanos();
      if (event.getType() == EventType.PHASE) {
        context.getMeasurement().onPhase(nowNanos, Records.readPhase(event));
      } else if (event.getType() == EventType.CONDITION) {
        events.add(
            new ClusterEvent.Condition(
                nowNanos, NodeAddresses.NO_NODE, Records.Condition.read(event)));
      } else if (event.getType() == EventType.FAULT) {
        context.getMeasurement().onFault(nowNanos);

        events.add(
            new ClusterEvent.Marker(
                nowNanos, NodeAddresses.NO_NODE, Records.FaultMarker.read(event)));
      } else if (event.getType() == EventType.FAILURE) {
        clusterStage.getViolations().addFailure(event);
      } else if (event.getType() == EventType.NOTE
          && Records.readNote(event).equals(Records.UNCHECKED_TRANSFERS_NOTE)) {
        clusterStage
            .getViolations()
            .addUndecidedCheck(
                "S12: the coins in transit were not checked, because a network fault lasted or the cluster did not converge");
      } else if (event.getNode() != NodeAddresses.NO_NODE) {
        throw new IllegalStateException(
            "an event of type="
                + event.getType()
                + " at node="
                + event.getNode()
                + " must be written to that node's partition");
      }
    }
    return events;
  }
}
