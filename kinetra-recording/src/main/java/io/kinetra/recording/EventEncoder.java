package io.kinetra.recording;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.WireWriter;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.event.ViewRules;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.recording.actor.StackTraces;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a loop's events as entries. Constants are stored by name, which compresses as well as an
 * index and stays valid when another build reorders them. {@link EventDecoder} is the inverse.
 */
public class EventEncoder implements EventSink {
  /** Keeps a storm of failures from slowing the loop and overwriting the ring. */
  private static final int MAX_STACK_TRACES_PER_SECOND = 20;

  private final EntrySink sink;
  private final WireWriter payload = new WireWriter();
  private long stackTracePeriodNanos;
  private int stackTraceCount;

  /** That of the latest view, with the ancestors that a baseline needs. */
  private ViewOrigin latestOrigin = ViewOrigin.UNKNOWN;

  public EventEncoder(EntrySink sink) {
    this.sink = sink;
  }

  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    member
        .write(payload.clear())
        .writeVarLong(generation)
        .writeVarLong(refutation)
        .writeString(status.name())
        .writeString(cause.name());
    sink.append(EntryType.MEMBER, reporter.write(payload));
  }

  @Override
  public void onView(long nowNanos, View previous, View view, ViewOrigin origin) {
    latestOrigin = origin.extend(previous.getId(), latestOrigin);
    payload.clear().writeBoolean(previous.getNumber() == 0);
    sink.append(
        EntryType.VIEW,
        ViewRules.of(view).write(origin.write(RecordedView.write(payload, previous, view))));
  }

  @Override
  public void onGeneration(long nowNanos, int generation) {
    sink.append(EntryType.GENERATION, payload.clear().writeVarLong(generation));
  }

  @Override
  public void onRegistration(
      long nowNanos, ActorKey key, long fencingToken, RegistrationEvent event) {
    key.write(payload.clear());
    sink.append(
        EntryType.REGISTRATION, payload.writeVarLong(fencingToken).writeString(event.name()));
  }

  @Override
  public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
    sink.append(
        EntryType.LEASE,
        payload.clear().writeVarLong(viewNumber).writeSignedVarLong(expiryNanos - nowNanos));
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
    key.write(payload.clear().writeString(kindName));
    sink.append(
        EntryType.ACTOR,
        payload
            .writeVarLong(fencingToken)
            .writeVarLong(generation)
            .writeString(event.name())
            .writeString(stopReason == null ? "" : stopReason.name()));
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
    key.write(payload.clear().writeString(kindName));
    target.address().write(payload.writeVarLong(fencingToken));
    sink.append(EntryType.MOVE, payload.writeString(cause.name()).writeVarLong(pauseNanos));
  }

  @Override
  public void onRoute(long nowNanos, ActorKey key, NodeAddress host) {
    key.write(payload.clear());
    sink.append(EntryType.ROUTE, host.write(payload));
  }

  @Override
  public void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
    payload.clear().writeString(subject);
    if (nowNanos - stackTracePeriodNanos >= TimeUnit.SECONDS.toNanos(1)) {
      stackTracePeriodNanos = nowNanos;
      stackTraceCount = 0;
    }
    boolean hasStackTrace = stackTraceCount++ < MAX_STACK_TRACES_PER_SECOND;
    sink.append(
        EntryType.APPLICATION_FAILURE,
        payload.writeString(
            hasStackTrace
                ? StackTraces.format(failure)
                : failure.getClass().getName() + " (stack trace not recorded)"));
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    // The transport rejects these before the loop sees them. Anyone can send them, so recording
    // them would let a stranger overwrite the ring.
    if (reason != RejectReason.UNAUTHENTICATED && reason != RejectReason.REPLAYED) {
      sink.append(
          EntryType.DATAGRAM_REJECTED, source.write(payload.clear()).writeString(reason.name()));
    }
  }

  /** Encodes the membership that a reader needs if this segment is the first one that it has. */
  void writeBaseline(long nowNanos, ControlStatus status) {
    RecordedView.write(payload.clear(), View.EMPTY, status.state().view());
    payload
        .writeSignedVarLong(status.state().leaseExpiryNanos() - nowNanos)
        .writeVarLong(status.members().size());
    for (ControlStatus.MemberEntry entry : status.members()) {
      entry
          .member()
          .address()
          .write(payload)
          .writeVarLong(entry.member().generation())
          .writeVarLong(entry.refutation())
          .writeString(entry.status().name());
    }
    sink.append(
        EntryType.BASELINE, ViewRules.of(status.state().view()).write(latestOrigin.write(payload)));
  }
}
