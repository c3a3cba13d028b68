package io.kinetra.recording;

import io.kinetra.core.LoopObserver;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes the inputs and outputs of the control loop, on that loop's thread. */
final class LoopRecorder implements LoopObserver {
  private static final Logger LOG = LoggerFactory.getLogger(LoopRecorder.class);

  private final EntryLog log;
  private final Executor writerThread;
  private final OutputEncoder outputs;

  private final ControlValues values = new ControlValues();
  private final WireWriter payload = new WireWriter();
  private @Nullable CompletableFuture<SnapshotCodec> codec;

  LoopRecorder(EntryLog log, Executor writerThread) {
    this.log = log;
    this.writerThread = writerThread;
    this.outputs = new OutputEncoder(log);
  }

  EventSink getEventSink() {
    return outputs;
  }

  @Override
  public void onStart(long nowNanos, NodeIdentity identity, Config config, byte[] hint) {
    log.start(
        nowNanos,
        identity,
        config,
        values.writeIdentity(payload.clear().writeBytes(hint), identity));
  }

  @Override
  public void onDatagram(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    appendInput(
        nowNanos,
        EntryType.DATAGRAM,
        RecordedDatagram.write(payload.clear(), source, buffer, offset, length));
  }

  @Override
  public void onPoll(long nowNanos) {
    appendInput(nowNanos, EntryType.POLL, payload.clear());
  }

  @Override
  public void onPollComplete(long nowNanos, Loop loop) {
    long deadlineNanos = loop.getNextDeadlineNanos();
    outputs.writeDeadline(nowNanos, deadlineNanos);
    if (log.isRotationDue()) {
      rotateWithSnapshot(nowNanos, (ControlLoop) loop);
    }
    log.flushIfDue(deadlineNanos);
  }

  @Override
  public void onCommand(long nowNanos, ControlCommand command) {
    appendInput(nowNanos, EntryType.COMMAND, values.writeCommand(payload.clear(), command));
  }

  @Override
  public void onSend(NodeAddress destination, byte[] buffer, int offset, int length) {
    outputs.send(destination, buffer, offset, length);
  }

  @Override
  public void onPublish(ClusterState state) {
    outputs.publish(state);
  }

  @Override
  public void onStoreHint(byte[] hint) {
    outputs.storeHint(hint);
  }

  @Override
  public void onLeft() {
    outputs.onLeft();
    log.flushIfDue(Long.MAX_VALUE);
  }

  @Override
  public void onStop(long nowNanos) {
    log.stop(nowNanos);
  }

  private void appendInput(long nowNanos, EntryType type, WireWriter input) {
    log.advanceTo(nowNanos);
    log.append(type, input);
  }

  /** Postpones the rotation while the writer thread prepares the codec. */
  private void rotateWithSnapshot(long nowNanos, ControlLoop loop) {
    try {
      if (codec == null) {
        codec = CompletableFuture.supplyAsync(SnapshotCodec::createWarm, writerThread);
      }
      if (!codec.isDone()) {
        return;
      }
      log.rotate();
      outputs.writeBaseline(nowNanos, loop.getStatus(nowNanos));
      byte[] snapshot = codec.join().write(loop);
      log.append(
          EntryType.SNAPSHOT,
          new WireWriter(snapshot.length).writeRawBytes(snapshot, 0, snapshot.length));
    } catch (RuntimeException e) {
      LOG.warn("This segment has no snapshot, so it replays only after its predecessor", e);
    }
  }
}
