package io.kinetra.node.recording;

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
 */
public record SegmentHeader(
    ProcessHeader process,
    Channel channel,
    boolean hasInputs,
    long firstEntryIndex,
    long startNanos,
    long startEpochMillis) {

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
        .writeLong(startEpochMillis);
  }

  static SegmentHeader read(WireReader reader) {
    return new SegmentHeader(
        ProcessHeader.read(reader),
        EventDecoder.readConstant(reader, Channel.class),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readLong());
  }
}
