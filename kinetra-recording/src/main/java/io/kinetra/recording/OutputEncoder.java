package io.kinetra.recording;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.transport.Transport;

/**
 * Encodes everything that the control loop can emit. A replay gives it to the loop as its only
 * port.
 */
public final class OutputEncoder extends EventEncoder implements Transport, ControlOutput {
  private final EntrySink sink;
  private final WireWriter payload = new WireWriter();

  public OutputEncoder(EntrySink sink) {
    super(sink);
    this.sink = sink;
  }

  @Override
  public void send(NodeAddress destination, byte[] buffer, int offset, int length) {
    sink.append(
        EntryType.SEND,
        RecordedDatagram.write(payload.clear(), destination, buffer, offset, length));
  }

  @Override
  public void publish(ClusterState state) {
    sink.append(EntryType.PUBLISH, ControlValues.writeStateDigest(payload.clear(), state));
  }

  @Override
  public void storeHint(byte[] hint) {
    sink.append(EntryType.STORE_HINT, payload.clear().writeLong(hashHint(hint)));
  }

  @Override
  public void onLeft() {
    sink.append(EntryType.LEFT, payload.clear());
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
