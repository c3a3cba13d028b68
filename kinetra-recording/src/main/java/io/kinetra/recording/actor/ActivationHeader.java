package io.kinetra.recording.actor;

import io.kinetra.core.codec.DiscardDecision;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.codec.WireWriter;

/**
 * Introduces an activation to a segment.
 *
 * @param inputCount the number of its inputs before this segment
 * @param recordCount the same for all its inputs and outputs, from which a reader detects a gap
 * @param nowNanos the monotonic time from which the next input's time is counted
 * @param wallOffsetNanos the wall time less the monotonic time, from which the next input's is
 *     counted
 */
public record ActivationHeader(
    String kindName,
    String name,
    long fencingToken,
    long clusterId,
    long inputCount,
    long recordCount,
    long nowNanos,
    long wallOffsetNanos,
    DiscardDecision discardDecision) {
  void write(WireWriter writer) {
    writer.writeString(kindName).writeString(name).writeVarLong(fencingToken).writeLong(clusterId);
    writer
        .writeVarLong(inputCount)
        .writeVarLong(recordCount)
        .writeSignedVarLong(nowNanos)
        .writeSignedVarLong(wallOffsetNanos);
    if (discardDecision.isPresent()) {
      discardDecision.write(writer);
    }
  }

  public static ActivationHeader read(WireReader reader) {
    return new ActivationHeader(
        reader.readString(),
        reader.readString(),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        reader.getRemaining() == 0 ? DiscardDecision.NONE : DiscardDecision.read(reader));
  }
}
