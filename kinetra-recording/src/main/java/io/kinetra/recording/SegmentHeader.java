package io.kinetra.recording;

import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Channel;
import java.util.concurrent.TimeUnit;

/**
 * The description at the beginning of every segment file.
 *
 * @param hasInputs whether the segment holds inputs and outputs as well as events
 * @param firstEntryIndex the number of entries that the loop produced before this segment; a value
 *     above the count in the earlier segments marks a gap
 * @param startNanos the process's monotonic time at which the segment begins
 * @param startEpochMillis the wall clock at {@code startNanos}, which may be wrong
 * @param wallErrorNanos by how much, beyond its resolution, {@code startEpochMillis} may differ
 *     from what that clock showed
 * @param applicationVersion empty if the applications set none, or release 0.1.0 wrote the segment
 */
public record SegmentHeader(
    ProcessHeader process,
    Channel channel,
    boolean hasInputs,
    long firstEntryIndex,
    long startNanos,
    long startEpochMillis,
    long wallErrorNanos,
    String applicationVersion) {
  /**
   * Release 0.1.0 read the wall clock after {@code startNanos}, and did not note how long after.
   * This bound allows for a loop's start on a busy machine.
   */
  private static final long UNMEASURED_WALL_ERROR_NANOS = 500_000_000;

  /** Returns the wall clock's reading, in Unix nanoseconds, minus the monotonic clock's. */
  public long getWallOffsetNanos() {
    return TimeUnit.MILLISECONDS.toNanos(startEpochMillis) - startNanos;
  }

  void write(WireWriter writer) {
    process.write(writer);
    writer
        .writeString(channel.name())
        .writeBoolean(hasInputs)
        .writeVarLong(firstEntryIndex)
        .writeLong(startNanos)
        .writeLong(startEpochMillis)
        .writeVarLong(wallErrorNanos)
        .writeString(applicationVersion);
    process.systemClock().write(writer);
  }

  /** Reads the rest of a block; the last three fields are optional. */
  static SegmentHeader read(WireReader reader) {
    ProcessHeader process = ProcessHeader.read(reader);
    Channel channel = EventDecoder.readConstant(reader, Channel.class);
    boolean hasInputs = reader.readBoolean();
    long firstEntryIndex = reader.readVarLong();
    long startNanos = reader.readLong();
    long startEpochMillis = reader.readLong();
    long wallErrorNanos =
        reader.getRemaining() == 0 ? UNMEASURED_WALL_ERROR_NANOS : reader.readVarLong();
    String applicationVersion = reader.getRemaining() == 0 ? "" : reader.readString();
    return new SegmentHeader(
        process.withSystemClock(SystemClock.read(reader)),
        channel,
        hasInputs,
        firstEntryIndex,
        startNanos,
        startEpochMillis,
        wallErrorNanos,
        applicationVersion);
  }
}
