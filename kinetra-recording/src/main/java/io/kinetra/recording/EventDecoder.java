package io.kinetra.recording;

import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.MoveCause;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.event.ViewRules;
import io.kinetra.core.model.NodeAddress;
import java.util.List;

/** Turns the event entries of one loop back into calls of a sink, without running the loop. */
public final class EventDecoder {
  private record MemberEntry(
      NodeAddress address, int generation, int refutation, MemberStatus status) {
    static MemberEntry read(WireReader reader) {
      return new MemberEntry(
          NodeAddress.read(reader),
          reader.readVarInt(),
          reader.readVarInt(),
          readConstant(reader, MemberStatus.class));
    }
  }

  private final RecordedEventSink events;
  private final RecordedView.Decoder views = new RecordedView.Decoder();

  public EventDecoder(RecordedEventSink events) {
    this.events = events;
  }

  /**
   * Emits the event in {@code entry}, if any.
   *
   * @param isAfterGap whether the entries before it are missing, so that a baseline must be emitted
   */
  public void decode(Entry entry, boolean isAfterGap) {
    long nowNanos = entry.getTimeNanos();
    WireReader reader = entry.openPayload();
    switch (entry.getType()) {
      case MEMBER ->
          events.onMember(
              nowNanos,
              NodeAddress.read(reader),
              reader.readVarInt(),
              reader.readVarInt(),
              readConstant(reader, MemberStatus.class),
              readConstant(reader, MemberCause.class),
              NodeAddress.read(reader));
      case VIEW -> {
        boolean isFirst = reader.readBoolean();
        if (isFirst) {
          views.reset();
        }
        reportView(nowNanos, views.readView(reader, isFirst), reader);
      }
      case LEASE ->
          events.onLease(nowNanos, reader.readVarInt(), nowNanos + reader.readSignedVarLong());
      case BASELINE -> {
        if (isAfterGap) {
          events.setBaseline(true);
          decodeBaseline(nowNanos, reader);
          events.setBaseline(false);
        }
      }
      case RUNNING_ACTORS -> {
        events.setBaseline(true);
        while (isAfterGap && reader.getRemaining() > 0) {
          decodeActor(nowNanos, reader);
        }
        events.setBaseline(false);
      }
      case ACTOR -> decodeActor(nowNanos, reader);
      case GENERATION -> events.onGeneration(nowNanos, reader.readVarInt());
      case REGISTRATION ->
          events.onRegistration(
              nowNanos,
              ActorKey.read(reader),
              reader.readVarLong(),
              readConstant(reader, RegistrationEvent.class));
      case MOVE ->
          events.onRecordedMove(
              nowNanos,
              reader.readString(),
              ActorKey.read(reader),
              reader.readVarLong(),
              NodeAddress.read(reader),
              readConstant(reader, MoveCause.class),
              reader.readVarLong());
      case ROUTE -> events.onRoute(nowNanos, ActorKey.read(reader), NodeAddress.read(reader));
      case DATAGRAM_REJECTED ->
          events.onDatagramRejected(
              nowNanos, NodeAddress.read(reader), readConstant(reader, RejectReason.class));
      default -> {}
    }
  }

  /** Reports {@code view} with the fields that end its entry. */
  private void reportView(long nowNanos, RecordedView view, WireReader reader) {
    ViewOrigin origin = ViewOrigin.read(reader);
    events.onRecordedView(nowNanos, view.withRules(ViewRules.read(reader)), origin);
  }

  private void decodeBaseline(long nowNanos, WireReader reader) {
    RecordedView view = views.readView(reader, true);
    long remainingNanos = reader.readSignedVarLong();
    List<MemberEntry> members = reader.readList(MemberEntry::read);
    if (view.memberCount() > 0 && view.id() != view.previousId()) {
      reportView(nowNanos, view, reader);
    }
    if (remainingNanos > 0) {
      events.onLease(nowNanos, view.number(), nowNanos + remainingNanos);
    }
    for (MemberEntry member : members) {
      events.onMember(
          nowNanos,
          member.address(),
          member.generation(),
          member.refutation(),
          member.status(),
          MemberCause.VIEW,
          NodeAddress.NONE);
    }
  }

  private void decodeActor(long nowNanos, WireReader reader) {
    String kindName = reader.readString();
    ActorKey key = ActorKey.read(reader);
    long fencingToken = reader.readVarLong();
    int generation = reader.readVarInt();
    ActorEvent event = readConstant(reader, ActorEvent.class);
    String reason = reader.readString();
    events.onActor(
        nowNanos,
        kindName,
        key,
        fencingToken,
        generation,
        event,
        reason.isEmpty() ? null : parseConstant(reason, StopReason.class));
  }

  static <E extends Enum<E>> E readConstant(WireReader reader, Class<E> type) {
    return parseConstant(reader.readString(), type);
  }

  private static <E extends Enum<E>> E parseConstant(String name, Class<E> type) {
    try {
      return Enum.valueOf(type, name);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("unknown " + type.getSimpleName() + " name=" + name);
    }
  }
}
