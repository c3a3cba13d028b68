package io.kinetra.trace;

import io.kinetra.api.Refusal;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.event.RejectReason;
import io.kinetra.core.event.ViewOrigin;
import io.kinetra.core.event.ViewRules;
import io.kinetra.core.transport.Channel;
import io.kinetra.scenario.DiskState;
import io.kinetra.trace.datagram.DatagramDescriber;
import io.kinetra.trace.legacy.LegacyDatagrams;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The decoded bodies of trace records. Each {@code read} takes a cursor that stands at a record of
 * the matching {@link EventType}, and returns times as run times and nodes as indexes.
 */
public final class Records {
  private static final List<ProcessEvent> PROCESS_EVENTS = List.of(ProcessEvent.values());
  private static final List<RunPhase> PHASES = List.of(RunPhase.values());
  private static final List<MemberStatus> STATUSES = List.of(MemberStatus.values());
  private static final List<MemberCause> CAUSES = List.of(MemberCause.values());
  private static final List<ActorEvent> ACTOR_EVENTS = List.of(ActorEvent.values());
  private static final List<StopReason> STOP_REASONS = List.of(StopReason.values());
  private static final List<RequestResult> RESULTS = List.of(RequestResult.values());
  private static final List<Refusal> REFUSALS = List.of(Refusal.values());
  private static final List<DatagramEvent> DATAGRAM_EVENTS = List.of(DatagramEvent.values());
  private static final List<Channel> CHANNELS = List.of(Channel.values());
  private static final List<DropReason> DROP_REASONS = List.of(DropReason.values());
  private static final List<RejectReason> REJECT_REASONS = List.of(RejectReason.values());

  private Records() {}

  public static ProcessEvent readProcessEvent(TraceEvent event) {
    return event.openBody().readChoice(PROCESS_EVENTS);
  }

  /** Returns whether a process's start only marks where its recording begins. */
  public static boolean wasRunning(TraceEvent processEvent) {
    return processEvent.openBody().getRemaining() > 2;
  }

  /** Returns the data directory that a starting process found. */
  public static DiskState readStartDisk(TraceEvent processEvent) {
    WireReader body = processEvent.openBody();
    body.skip(1);
    return body.getRemaining() == 0
        ? DiskState.INTACT
        : body.readChoice(List.of(DiskState.values()));
  }

  public static int readGeneration(TraceEvent event) {
    return event.openBody().readVarInt();
  }

  public static RunPhase readPhase(TraceEvent event) {
    return event.openBody().readChoice(PHASES);
  }

  /** The text of the note that a restarted real process has opened its sockets. */
  public static final String SOCKETS_OPEN_NOTE = "opened its sockets";

  /** The text of the note that a process's later entries may not have reached its recording. */
  public static final String UNFLUSHED_NOTE = "its later events may be unrecorded";

  /** The note of a replayed process whose data loop's recording begins later, or is missing. */
  public static final String UNRECORDED_ACTIVATIONS_NOTE = "its first activations are unrecorded";

  /** The note of a simulation that could not check whether all durable messages had arrived. */
  public static final String UNCHECKED_TRANSFERS_NOTE = "the final transfers are unchecked";

  /** The note of a stopping process that has written its final states, just before its exit. */
  public static final String FINAL_STATES_NOTE = "its final states are written";

  /** The note of a host that plans to have no holder, because one was full. */
  public static final String BACKUPS_FULL_NOTE = "its backups are full";

  /** The note that a subscription has begun with a gap, although its topic has not moved. */
  public static final String FIRST_GAP_NOTE = "a subscription began with a gap";

  public static String readNote(TraceEvent event) {
    return event.openBody().readString();
  }

  /** Returns the exported id of the activation with {@code fencingToken} on node {@code host}. */
  public static String formatActivation(int host, long fencingToken) {
    return host + ":" + fencingToken;
  }

  /** Returns the lower-case name of a constant, as exports and messages spell it. */
  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /**
   * An actor's name.
   *
   * @param id a workload name's id, or a negative hash of any other name
   * @param text the name unless it is a workload name
   */
  public record Name(long id, @Nullable String text) {
    public String format() {
      return text == null ? WorkloadNames.format(id) : text;
    }

    static Name read(WireReader body) {
      long id = body.readVarLong() - 1;
      return id == WorkloadNames.NO_ID
          ? new Name(body.readLong() | Long.MIN_VALUE, body.readString())
          : new Name(id, null);
    }
  }

  /** The start or end of an entry of the scenario's faults. */
  public record FaultMarker(int index, boolean isStart, String faultType) {
    public static FaultMarker read(TraceEvent event) {
      WireReader body = event.openBody();
      return new FaultMarker(body.readVarInt(), body.readBoolean(), body.readString());
    }
  }

  /** The new content of the condition {@code id}; empty at its end. */
  public record Condition(int id, List<Impairment> impairments) {
    public static Condition read(TraceEvent event) {
      WireReader body = event.openBody();
      int id = body.readVarInt();
      List<Impairment> impairments = new ArrayList<>();
      for (int remaining = body.readVarInt(); remaining > 0; remaining--) {
        impairments.add(Impairment.read(body));
      }
      return new Condition(id, impairments);
    }
  }

  /** A change in the membership table. */
  public record MemberChange(
      int member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      int reporter) {
    public static MemberChange read(TraceEvent event) {
      WireReader body = event.openBody();
      return new MemberChange(
          readNode(body),
          body.readVarInt(),
          body.readVarInt(),
          body.readChoice(STATUSES),
          body.readChoice(CAUSES),
          readNode(body));
    }

    /** Returns whether the status is alive or suspect. */
    public boolean isLive() {
      return status == MemberStatus.ALIVE || status == MemberStatus.SUSPECT;
    }
  }

  /**
   * An installed view, as a difference from the node's previous one.
   *
   * @param isFirst whether the node had no view before
   * @param added node and generation in turn
   * @param removed node and generation in turn
   * @param addedSlots the slot of each added node; empty in a trace of release 0.1.0
   * @param wasInstalled whether the event only marks where the recording of the node begins
   */
  public record ViewChange(
      long id,
      int number,
      int memberCount,
      boolean isFirst,
      long previousId,
      IntArrayList added,
      IntArrayList removed,
      IntArrayList addedSlots,
      ViewOrigin origin,
      boolean wasInstalled,
      ViewRules rules) {
    public static ViewChange read(TraceEvent event) {
      WireReader body = event.openBody();
      long id = body.readLong();
      int number = body.readVarInt();
      int memberCount = body.readVarInt();
      boolean isFirst = body.readBoolean();
      long previousId = body.readLong();
      IntArrayList added = readMembers(body);
      return new ViewChange(
          id,
          number,
          memberCount,
          isFirst,
          previousId,
          added,
          readMembers(body),
          readSlots(body, added.size() / 2),
          ViewOrigin.read(body),
          body.getRemaining() > 0 && body.readBoolean(),
          ViewRules.read(body));
    }

    private static IntArrayList readSlots(WireReader body, int count) {
      IntArrayList slots = new IntArrayList();
      while (slots.size() < count && body.getRemaining() > 0) {
        slots.add(body.readVarInt());
      }
      return slots;
    }

    private static IntArrayList readMembers(WireReader body) {
      IntArrayList members = new IntArrayList();
      for (int generation = body.readVarInt(); generation != 0; generation = body.readVarInt()) {
        members.add(readNode(body));
        members.add(generation);
      }
      return members;
    }
  }

  /** An extension of the node's lease. */
  public record Lease(int viewNumber, long expiryNanos) {
    public static Lease read(TraceEvent event) {
      WireReader body = event.openBody();
      return new Lease(body.readVarInt(), event.getTimeNanos() + body.readSignedVarLong());
    }
  }

  /**
   * A transition of an activation on the event's node.
   *
   * @param wasRunning whether a start only marks where the recording of the activation begins
   */
  public record ActorChange(
      Name name,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason,
      String kindName,
      boolean wasRunning) {
    public static ActorChange read(TraceEvent event) {
      WireReader body = event.openBody();
      Name name = Name.read(body);
      long fencingToken = body.readLong();
      int generation = body.readVarInt();
      ActorEvent transition = body.readChoice(ACTOR_EVENTS);
      int reason = body.readUnsignedByte();
      return new ActorChange(
          name,
          fencingToken,
          generation,
          transition,
          reason == 0 ? null : STOP_REASONS.get(reason - 1),
          body.getRemaining() == 0 ? WorkloadNames.KIND_NAME : body.readString(),
          body.getRemaining() > 0);
    }
  }

  /** The end of a lookup; {@code host} to {@code refutation} describe the owner of an OK result. */
  public record Lookup(
      long nameId,
      long startNanos,
      RequestResult result,
      @Nullable Refusal refusal,
      int host,
      long fencingToken,
      int generation,
      int refutation,
      int primary,
      List<Integer> backups) {
    public static Lookup read(TraceEvent event) {
      WireReader body = event.openBody();
      long nameId = body.readVarLong() - 1;
      long startNanos = event.getTimeNanos() - body.readSignedVarLong();
      RequestResult result = body.readChoice(RESULTS);
      if (result == RequestResult.OK) {
        return new Lookup(
            nameId,
            startNanos,
            result,
            null,
            readNode(body),
            body.readLong(),
            body.readVarInt(),
            body.readVarInt(),
            NodeAddresses.NO_NODE,
            List.of());
      }
      Refusal refusal = result == RequestResult.REFUSED ? body.readChoice(REFUSALS) : null;
      return new Lookup(
          nameId,
          startNanos,
          result,
          refusal,
          NodeAddresses.NO_NODE,
          0,
          0,
          0,
          readPrimary(body),
          OneWayStep.readBackups(body));
    }
  }

  /** A handler invocation of an activation on the event's node. */
  public record Handled(int sender, long sequence, long fencingToken, long counter) {
    public static Handled read(TraceEvent event) {
      WireReader body = event.openBody();
      return new Handled(
          body.readVarInt(), body.readVarLong(), body.readLong(), body.readVarLong());
    }
  }

  /**
   * The end of a request; {@code host} to {@code counter} describe the reply of an OK result. A
   * one-way message is {@code SENT} or {@code REFUSED}.
   */
  public record Request(
      long sequence,
      long nameId,
      long startNanos,
      long scheduledNanos,
      boolean isOneWay,
      RequestResult result,
      @Nullable Refusal refusal,
      int host,
      long fencingToken,
      long counter,
      int primary,
      List<Integer> backups) {
    /** A reply that takes this long may have waited for a failover, so its event has a primary. */
    public static final long SLOW_REPLY_NANOS = 250_000_000;

    public static Request read(TraceEvent event) {
      WireReader body = event.openBody();
      long sequence = body.readVarLong();
      long nameId = body.readVarLong() - 1;
      long startNanos = event.getTimeNanos() - body.readSignedVarLong();
      long scheduledNanos = startNanos - body.readSignedVarLong();
      RequestResult result = body.readChoice(RESULTS);
      Refusal refusal = result == RequestResult.REFUSED ? body.readChoice(REFUSALS) : null;
      boolean isOneWay = result == RequestResult.SENT;
      if (isOneWay && !body.readBoolean()) {
        result = RequestResult.REFUSED;
      }
      boolean isOk = result == RequestResult.OK;
      int host = isOk ? readNode(body) : NodeAddresses.NO_NODE;
      long fencingToken = isOk ? body.readLong() : 0;
      long counter = isOk ? body.readVarLong() : 0;
      return new Request(
          sequence,
          nameId,
          startNanos,
          scheduledNanos,
          isOneWay,
          result,
          refusal,
          host,
          fencingToken,
          counter,
          readPrimary(body),
          OneWayStep.readBackups(body));
    }
  }

  /**
   * A datagram event.
   *
   * @param payload the stored bytes, fewer than {@code size} if only the header was kept; valid
   *     until the cursor is used again
   */
  public record Datagram(
      DatagramEvent event,
      int reasonCode,
      Channel channel,
      int from,
      int to,
      int size,
      WireReader payload) {
    public static Datagram read(TraceEvent event) {
      WireReader body = event.openBody();
      return new Datagram(
          body.readChoice(DATAGRAM_EVENTS),
          body.readUnsignedByte(),
          body.readChoice(CHANNELS),
          readNode(body),
          readNode(body),
          body.readVarInt(),
          body);
    }

    /** Returns a {@link DropReason}, a {@link RejectReason} or null. */
    public @Nullable Enum<?> getReason() {
      return switch (event) {
        case DROPPED -> DROP_REASONS.get(reasonCode);
        case REJECTED -> REJECT_REASONS.get(reasonCode);
        case SENT, DELIVERED -> null;
      };
    }

    /** Returns whether more than the header was stored. */
    public boolean hasPayload() {
      return size > 0 && payload.getRemaining() >= size;
    }

    /** Returns the fields of each message; it requires {@link #hasPayload}. */
    public List<Map<String, Object>> describeMessages() {
      WireReader reader = new WireReader().wrap(payload.getBuffer(), payload.getPosition(), size);
      return LegacyDatagrams.isLegacy(payload)
          ? LegacyDatagrams.describeMessages(channel, reader)
          : DatagramDescriber.describeMessages(channel, reader);
    }

    /** Reads the payload's header without consuming it; returns false if it has no valid one. */
    public boolean tryReadHeader(StoredHeader header) {
      int offset = payload.getPosition();
      int length = payload.getRemaining();
      try {
        return length > 0 && header.tryRead(payload);
      } catch (MalformedMessageException e) {
        return false;
      } finally {
        payload.wrap(payload.getBuffer(), offset, length);
      }
    }
  }

  /** An acknowledged probe. */
  public record Probe(int peer, long roundTripNanos) {
    public static Probe read(TraceEvent event) {
      WireReader body = event.openBody();
      return new Probe(readNode(body), body.readVarLong());
    }
  }

  /** A new entry in the node's route cache. */
  public record Route(Name name, int host) {
    public static Route read(TraceEvent event) {
      WireReader body = event.openBody();
      return new Route(Name.read(body), readNode(body));
    }
  }

  /** Missing events; {@code endNanos} is {@code Long.MAX_VALUE} if they never resume. */
  public record Gap(long endNanos, String cause) {
    public static Gap read(TraceEvent event) {
      WireReader body = event.openBody();
      long endNanos = body.readVarLong();
      return new Gap(
          endNanos == Long.MAX_VALUE ? endNanos : endNanos + event.getOffsetNanos(),
          body.readString());
    }
  }

  /** Reads the name's primary in the caller's view, which only a failed or slow call may have. */
  private static int readPrimary(WireReader body) {
    return body.getRemaining() > 0 ? readNode(body) : NodeAddresses.NO_NODE;
  }

  private static int readNode(WireReader body) {
    return body.readVarInt() - 1;
  }
}
