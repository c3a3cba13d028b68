package io.kinetra.node.recording;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.cluster.ClusterState;
import io.kinetra.core.cluster.ControlCommand;
import io.kinetra.core.cluster.ControlOutput;
import io.kinetra.core.cluster.DataOutput;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.transport.Transport;

/** Encodes everything that either loop can emit. A replay gives it to the loop as its only port. */
public final class OutputEncoder extends EventEncoder
    implements Transport, ControlOutput, DataOutput {
  private final EntrySink sink;
  private final WireWriter payload = new WireWriter();

  public OutputEncoder(EntrySink sink) {
    super(sink);
    this.sink = sink;
  }

  @Override
  public void send(long destination, byte[] buffer, int offset, int length) {
    sink.append(
        EntryType.SEND,
        payload.clear().writeVarLong(destination).writeRawBytes(buffer, offset, length));
  }

  @Override
  public void publish(ClusterState state) {
    sink.append(EntryType.PUBLISH, StateCodec.writeStateDigest(payload.clear(), state));
  }

  @Override
  public void storeHint(byte[] hint) {
    sink.append(EntryType.STORE_HINT, payload.clear().writeLong(hashHint(hint)));
  }

  @Override
  public void onLeft() {
    sink.append(EntryType.LEFT, payload.clear());
  }

  @Override
  public void sendCommand(ControlCommand command) {
    sink.append(EntryType.SEND_COMMAND, StateCodec.writeCommand(payload.clear(), command));
  }

  @Override
  public void startEffect(long effectId, String effectName, byte[] input) {
    sink.append(
        EntryType.START_EFFECT,
        payload.clear().writeVarLong(effectId).writeString(effectName).writeBytes(input));
  }

  /** Encodes the time until the next deadline, which later tells a pause from idleness. */
  public void writeDeadline(long nowNanos, long deadlineNanos) {
    sink.append(EntryType.DEADLINE, payload.clear().writeSignedVarLong(deadlineNanos - nowNanos));
  }

  /** Returns what a {@link EntryType#STORE_HINT} entry holds in place of {@code hint}. */
  public static long hashHint(byte[] hint) {
    return Hashing.komihash5_0().hashBytesToLong(hint);
  }
}
