package io.kinetra.replay.verify;

import io.kinetra.api.Application;
import io.kinetra.core.ControlLoop;
import io.kinetra.core.DataLoop;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.actor.EffectResult;
import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.cluster.NodeIdentity;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.config.Config;
import io.kinetra.core.transport.Channel;
import io.kinetra.core.transport.Loop;
import io.kinetra.node.NodeConfig;
import io.kinetra.node.recording.Entry;
import io.kinetra.node.recording.EntryType;
import io.kinetra.node.recording.OutputEncoder;
import io.kinetra.node.recording.SnapshotCodec;
import io.kinetra.node.recording.StateCodec;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.replay.source.RecordedDatagram;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.Warnings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Re-executes one loop of one process, from its start or its first snapshot. */
public final class LoopReplayer {
  /**
   * The outcome for one loop.
   *
   * @param skippedCount the entries that could not be re-executed, as after a gap or a divergence
   */
  public record Result(long replayedCount, long skippedCount, List<Divergence> divergences) {}

  private final RecordedProcess process;
  private final Channel channel;
  private final List<Application> applications;
  private final EntryStream entries;
  private final OutputComparator comparator;
  private final OutputEncoder ports;
  private final CallReplayer calls;
  private @Nullable Loop loop;
  private ClusterState clusterState = ClusterState.INITIAL;
  private long skippedCount;

  private LoopReplayer(
      RecordedProcess process,
      Channel channel,
      List<Application> applications,
      EntryStream entries) {
    this.process = process;
    this.channel = channel;
    this.applications = applications;
    this.entries = entries;
    comparator = new OutputComparator(process, channel, entries);
    ports = new OutputEncoder(comparator);
    calls = new CallReplayer(comparator, new ApplicationParts(applications));
  }

  /** Replays the loop; only the data loop uses {@code applications}. */
  public static Result replay(
      RecordedProcess process, Channel channel, List<Application> applications, Warnings warnings) {
    try (EntryStream entries = new EntryStream(process, channel, warnings)) {
      return new LoopReplayer(process, channel, applications, entries).run();
    }
  }

  private Result run() {
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      boolean isInStep = comparator.peekInStep() != null;
      try {
        if (entry.getType() == EntryType.START
            || entry.getType() == EntryType.SNAPSHOT && !isInStep) {
          comparator.synchronize();
          comparator.acceptInput(entry);
          loop = createLoop(entry);
        } else if (isInStep) {
          execute(Objects.requireNonNull(loop), entry);
        } else {
          skippedCount++;
          entries.advance();
        }
      } catch (RuntimeException e) {
        comparator.reportDivergence("threw " + e);
      }
    }
    return new Result(comparator.getReplayedCount(), skippedCount, comparator.getDivergences());
  }

  private Loop createLoop(Entry entry) {
    if (entry.getType() == EntryType.SNAPSHOT) {
      return SnapshotCodec.read(entry.openPayload(), ports);
    }
    NodeIdentity identity = process.getHeader().identity();
    Config config = process.readConfig(NodeConfig.ALL_KEYS);
    return channel == Channel.CONTROL
        ? new ControlLoop(
            identity,
            config,
            entry.openPayload().readBytes(),
            ports,
            ports,
            ports,
            entry.getTimeNanos())
        : new DataLoop(
            identity,
            config,
            ApplicationCatalog.of(applications),
            ports,
            ports,
            ports,
            entry.getTimeNanos());
  }

  private void execute(Loop current, Entry entry) {
    switch (entry.getType()) {
      case SNAPSHOT, BASELINE, RUNNING_ACTORS, STOP -> entries.advance();
      case DATAGRAM, POLL, COMMAND, CLUSTER_STATE, EFFECT_RESULT, TASK -> {
        comparator.acceptInput(entry);
        executeInput(current, entry);
      }
      default -> comparator.reportDivergence("no further output");
    }
  }

  private void executeInput(Loop current, Entry entry) {
    long nowNanos = entry.getTimeNanos();
    WireReader payload = entry.openPayload();
    switch (entry.getType()) {
      case DATAGRAM -> {
        RecordedDatagram datagram = RecordedDatagram.read(entry);
        current.handleDatagram(
            nowNanos, datagram.peer(), datagram.buffer(), datagram.offset(), datagram.length());
      }
      case POLL -> {
        current.poll(nowNanos);
        ports.writeDeadline(nowNanos, current.getNextDeadlineNanos());
      }
      case COMMAND ->
          ((ControlLoop) current).handleCommand(nowNanos, StateCodec.readCommand(payload));
      case CLUSTER_STATE -> {
        clusterState = StateCodec.readState(payload, clusterState);
        ((DataLoop) current).handleClusterState(nowNanos, clusterState);
      }
      case EFFECT_RESULT ->
          ((DataLoop) current)
              .handleEffectResult(
                  nowNanos,
                  payload.readVarLong(),
                  new EffectResult(payload.readBoolean(), payload.readBytes()));
      default -> ((DataLoop) current).execute(nowNanos, calls::repeatCalls);
    }
  }
}
