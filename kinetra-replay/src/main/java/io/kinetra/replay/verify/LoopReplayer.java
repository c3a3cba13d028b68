package io.kinetra.replay.verify;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.transport.Channel;
import io.kinetra.node.NodeConfig;
import io.kinetra.recording.BuildId;
import io.kinetra.recording.ControlValues;
import io.kinetra.recording.Entry;
import io.kinetra.recording.EntryType;
import io.kinetra.recording.OutputEncoder;
import io.kinetra.recording.RecordedDatagram;
import io.kinetra.recording.SnapshotCodec;
import io.kinetra.replay.source.EntryStream;
import io.kinetra.replay.source.RecordedProcess;
import io.kinetra.replay.source.Warnings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Re-executes the control loop of one process, from its start or its first snapshot. */
public final class LoopReplayer {
  /**
   * The outcome for one loop.
   *
   * @param skippedCount the entries that could not be re-executed, as after a gap or a divergence
   */
  public record Result(long replayedCount, long skippedCount, List<Divergence> divergences) {}

  private final RecordedProcess process;
  private final EntryStream entries;
  private final OutputComparator comparator;
  private final OutputEncoder ports;
  private final ControlValues values = new ControlValues();
  private @Nullable ControlLoop loop;
  private long skippedCount;

  private LoopReplayer(RecordedProcess process, EntryStream entries) {
    this.process = process;
    this.entries = entries;
    comparator = new OutputComparator(process, Channel.CONTROL, entries);
    ports = new OutputEncoder(comparator);
  }

  /** Replays the loop; the entries of another build are only counted as skipped. */
  public static Result replay(RecordedProcess process, Warnings warnings) {
    try (EntryStream entries = new EntryStream(process, Channel.CONTROL, warnings)) {
      String buildId = process.getBuildId();
      boolean isExecutable = buildId.equals(BuildId.CURRENT) && !buildId.equals(BuildId.UNKNOWN);
      if (!isExecutable) {
        warnings.add(
            "different build: recordings of build "
                + buildId
                + " are merged and checked, but not re-executed by build "
                + BuildId.CURRENT);
      }
      return new LoopReplayer(process, entries).run(isExecutable);
    }
  }

  private Result run(boolean isExecutable) {
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      boolean isInStep = comparator.peekInStep() != null;
      try {
        if (isInStep) {
          execute(Objects.requireNonNull(loop), entry);
        } else if (isExecutable
            && (entry.getType() == EntryType.START || entry.getType() == EntryType.SNAPSHOT)) {
          comparator.synchronize();
          comparator.acceptInput(entry);
          loop = createLoop(entry);
        } else {
          // A baseline only repeats what its snapshot holds.
          skippedCount += entry.getType() == EntryType.BASELINE ? 0 : 1;
          entries.advance();
        }
      } catch (RuntimeException e) {
        comparator.reportDivergence("threw " + e);
      }
    }
    return new Result(comparator.getReplayedCount(), skippedCount, comparator.getDivergences());
  }

  private ControlLoop createLoop(Entry entry) {
    WireReader payload = entry.openPayload();
    if (entry.getType() == EntryType.SNAPSHOT) {
      return SnapshotCodec.read(payload, ports);
    }
    byte[] hint = payload.readBytes();
    return new ControlLoop(
        values.readIdentity(payload),
        process.readConfig(NodeConfig.ALL_KEYS),
        hint,
        ports,
        ports,
        ports,
        entry.getTimeNanos());
  }

  private void execute(ControlLoop current, Entry entry) {
    long nowNanos = entry.getTimeNanos();
    switch (entry.getType()) {
      case SNAPSHOT, BASELINE, STOP -> entries.advance();
      case DATAGRAM -> {
        comparator.acceptInput(entry);
        RecordedDatagram datagram = RecordedDatagram.read(entry);
        current.handleDatagram(
            nowNanos, datagram.peer(), datagram.buffer(), datagram.offset(), datagram.length());
      }
      case POLL -> {
        comparator.acceptInput(entry);
        current.poll(nowNanos);
        ports.writeDeadline(nowNanos, current.getNextDeadlineNanos());
      }
      case COMMAND -> {
        comparator.acceptInput(entry);
        current.handleCommand(nowNanos, values.readCommand(entry.openPayload()));
      }
      default -> comparator.reportDivergence("no further output");
    }
  }
}
