package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.DataReach;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.model.View;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.lang.reflect.RecordComponent;
import java.util.List;

/**
 * The recorded form of the control loop's identity, commands and published state. It is derived
 * from their classes, so it follows every change of them, and only the recording build can decode
 * it. A command's name is readable by any build.
 */
public final class ControlValues {

  private static final List<RecordComponent> STATE_COMPONENTS =
      List.of(ClusterState.class.getRecordComponents());

  private final SnapshotCodec codec = new SnapshotCodec();

  /** The only command of an idle node. */
  private final byte[] progressValue = codec.writeValue(new ControlCommand.ReportProgress());

  WireWriter writeIdentity(WireWriter writer, NodeIdentity identity) {
    return writer.writeBytes(codec.writeValue(identity));
  }

  public NodeIdentity readIdentity(WireReader reader) {
    return (NodeIdentity) codec.readValue(reader.readBytes());
  }

  WireWriter writeCommand(WireWriter writer, ControlCommand command) {
    return writer
        .writeString(command.getClass().getSimpleName())
        .writeBytes(
            command instanceof ControlCommand.ReportProgress
                ? progressValue
                : codec.writeValue(command));
  }

  public ControlCommand readCommand(WireReader reader) {
    reader.readString();
    return (ControlCommand) codec.readValue(reader.readBytes());
  }

  /** Returns whether a {@link EntryType#COMMAND} entry of any build starts a graceful stop. */
  public static boolean isDrain(Entry command) {
    String name = command.openPayload().readString();
    return name.equals("Drain") || name.equals("TryDrain");
  }

  /** Returns whether a {@link EntryType#COMMAND} entry of any build withdraws a failed drain. */
  public static boolean isDrainCancellation(Entry command) {
    return command.openPayload().readString().equals("CancelDrain");
  }

  public static boolean isProgressReport(Entry command) {
    return command.openPayload().readString().equals("ReportProgress");
  }

  public static boolean isDataPathReport(Entry command) {
    return command.openPayload().readString().equals("ReportDataPaths");
  }

  /** Returns what a report of the data paths says, or UNKNOWN if this build cannot decode it. */
  public DataReach readDataReach(Entry command) {
    try {
      return ((ControlCommand.ReportDataPaths) readCommand(command.openPayload())).reach();
    } catch (RuntimeException e) {
      return DataReach.UNKNOWN;
    }
  }

  /**
   * Returns whether a {@link EntryType#COMMAND} entry of any build founds or recovers a cluster.
   */
  public static boolean isFoundingOrRecovery(Entry command) {
    return isFounding(command) || command.openPayload().readString().equals("Recover");
  }

  public static boolean isFounding(Entry command) {
    return command.openPayload().readString().equals("Initialize");
  }

  /** Returns the token floor of a founding or a recovery, or 0 if this build cannot decode it. */
  public long readTokenFloor(Entry command) {
    try {
      ControlCommand decoded = readCommand(command.openPayload());
      return decoded instanceof ControlCommand.Recover recover
          ? recover.tokenFloor()
          : ((ControlCommand.Initialize) decoded).tokenFloor();
    } catch (RuntimeException e) {
      return 0;
    }
  }

  /** Writes enough of {@code state} to compare it: numbers, the view's id and hashes of sets. */
  static WireWriter writeStateDigest(WireWriter writer, ClusterState state) {
    for (RecordComponent component : STATE_COMPONENTS) {
      Object value;
      try {
        value = component.getAccessor().invoke(state);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("component=" + component + " is not accessible", e);
      }
      if (value instanceof Number number) {
        writer.writeSignedVarLong(number.longValue());
      } else if (value instanceof View view) {
        writer.writeLong(view.getId());
      } else if (value instanceof Boolean
          || value instanceof Int2IntMap
          || value instanceof IntSet) {
        writer.writeInt(value.hashCode());
      }
    }
    return writer;
  }
}
