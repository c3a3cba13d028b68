package io.kinetra.recording;

import io.kinetra.api.StopReason;
import io.kinetra.core.DataLoop;
import io.kinetra.core.DataStatus;
import io.kinetra.core.LoopObserver;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.config.Config;
import io.kinetra.core.data.hosting.ActorScan;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Records the data loop's activations, moves, routes and failures, and its datagrams on request.
 */
final class EventRecorder implements LoopObserver, EventSink {
  private static final long COUNT_PERIOD_NANOS = 5_000_000_000L;

  /** The preparation of the next segment. */
  private record Rotation(ActorScan scan, ActorBaseline baseline) {}

  private final EntryLog log;
  private final EventEncoder encoder;
  private final boolean hasDatagrams;
  private final ActorLog actors;
  private final CallerLog callers;
  private final WireWriter payload = new WireWriter();
  private long countStartNanos;
  private long requestCount;
  private @Nullable Rotation rotation;

  EventRecorder(EntryLog log, boolean hasDatagrams, ActorLog actors, CallerLog callers) {
    this.actors = actors;
    this.callers = callers;
    this.hasDatagrams = hasDatagrams;
    this.log = log;
    this.encoder = new EventEncoder(log);
  }

  @Override
  public void onStart(long nowNanos, NodeIdentity identity, Config config, byte[] hint) {
    countStartNanos = nowNanos;
    actors.start(nowNanos, identity);
    log.start(nowNanos, identity, config, payload.clear());
  }

  @Override
  public void onDatagram(long nowNanos, NodeAddress source, byte[] buffer, int offset, int length) {
    if (hasDatagrams) {
      log.advanceTo(nowNanos);
      log.append(
          EntryType.DATAGRAM,
          RecordedDatagram.write(payload.clear(), source, buffer, offset, length));
    }
  }

  @Override
  public void onPoll(long nowNanos) {
    log.advanceTo(nowNanos);
  }

  @Override
  public void onSend(NodeAddress destination, byte[] buffer, int offset, int length) {
    if (hasDatagrams) {
      log.append(
          EntryType.SEND,
          RecordedDatagram.write(payload.clear(), destination, buffer, offset, length));
    }
  }

  @Override
  public void onPollComplete(long nowNanos, Loop loop) {
    log.advanceTo(nowNanos);
    if (nowNanos - countStartNanos >= COUNT_PERIOD_NANOS) {
      writeRequestCount(nowNanos, ((DataLoop) loop).getStatus());
    }
    if (rotation == null && log.isRotationDue() && !log.hasDeferredEntry()) {
      rotation = new Rotation(((DataLoop) loop).startActorScan(), new ActorBaseline());
    }
    if (rotation != null) {
      continueRotation(rotation);
    }
    callers.writeNotes(log);
    actors.maintain(nowNanos, loop);
    if (log.hasUnflushedEntries()) {
      log.flushIfDue(loop.getNextDeadlineNanos());
    }
  }

  private void continueRotation(Rotation running) {
    running.scan().reportRunningActors(running.baseline());
    if (running.scan().isComplete()) {
      rotation = null;
      log.rotate();
      callers.beginSegment();
      log.appendDeferred(EntryType.RUNNING_ACTORS, running.baseline()::takePayload);
    }
  }

  @Override
  public void onStop(long nowNanos) {
    actors.flush();
    log.stop(nowNanos);
  }

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    log.advanceTo(nowNanos);
    encoder.onActor(nowNanos, kindName, key, fencingToken, generation, event, stopReason);
    if (rotation != null) {
      rotation
          .baseline()
          .onActor(nowNanos, kindName, key, fencingToken, generation, event, stopReason);
    }
  }

  @Override
  public void onGeneration(long nowNanos, int generation) {
    log.advanceTo(nowNanos);
    encoder.onGeneration(nowNanos, generation);
  }

  @Override
  public void onRegistration(
      long nowNanos, ActorKey key, long fencingToken, RegistrationEvent event) {
    log.advanceTo(nowNanos);
    encoder.onRegistration(nowNanos, key, fencingToken, event);
  }

  @Override
  public void onMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      Member target,
      MoveCause cause,
      long pauseNanos) {
    log.advanceTo(nowNanos);
    encoder.onMove(nowNanos, kindName, key, fencingToken, target, cause, pauseNanos);
  }

  @Override
  public void onRoute(long nowNanos, ActorKey key, NodeAddress host) {
    log.advanceTo(nowNanos);
    encoder.onRoute(nowNanos, key, host);
  }

  @Override
  public void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
    log.advanceTo(nowNanos);
    encoder.onApplicationFailure(nowNanos, subject, failure);
  }

  /**
   * Over a whole cluster, the handled, refused and unanswered messages are those that were sent.
   */
  private void writeRequestCount(long nowNanos, DataStatus status) {
    long total =
        status.handledCount() + status.routing().refusedCount() + status.routing().unknownCount();
    log.append(
        EntryType.REQUEST_COUNT,
        payload
            .clear()
            .writeVarLong(total - requestCount)
            .writeVarLong(nowNanos - countStartNanos));
    requestCount = total;
    countStartNanos = nowNanos;
  }
}
