package io.kinetra.trace;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kinetra.scenario.DiskState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a record to its exported fields, in the order in which they are printed. */
public final class EventFields {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Map<String, Object> fields = new LinkedHashMap<>();

  private EventFields() {}

  /** Returns the event as one line of JSON. */
  public static String formatJson(TraceEvent event) {
    return formatJson(describe(event));
  }

  public static String formatJson(Map<String, Object> fields) {
    try {
      return MAPPER.writeValueAsString(fields);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static EventType getExportedType(TraceEvent event) {
    boolean isTell = event.getType() == EventType.REQUEST && Records.Request.read(event).isOneWay();
    return isTell ? EventType.TELL : event.getType();
  }

  public static Map<String, Object> describe(TraceEvent event) {
    return describe(event, null);
  }

  /** Adds {@code wall_time} unless {@code clock} is null. */
  public static Map<String, Object> describe(TraceEvent event, @Nullable WallClock clock) {
    EventFields result = new EventFields();
    result.put("time_ns", event.getTimeNanos());
    result.put("wall_time", clock == null ? null : clock.format(event.getTimeNanos()));
    result.put("type", getExportedType(event));
    result.putNode("node", event.getNode()).putBody(event);
    return result.fields;
  }

  private EventFields putBody(TraceEvent event) {
    return switch (event.getType()) {
      case PROCESS ->
          put("event", Records.readProcessEvent(event))
              .put(
                  "disk",
                  Records.readStartDisk(event) == DiskState.INTACT
                      ? null
                      : Records.readStartDisk(event))
              .putWasRunning(Records.wasRunning(event));
      case FAULT -> putFault(Records.FaultMarker.read(event));
      case MEMBER -> putMember(Records.MemberChange.read(event));
      case VIEW -> putView(Records.ViewChange.read(event));
      case LEASE -> putLease(Records.Lease.read(event));
      case ACTOR -> putActor(event.getNode(), Records.ActorChange.read(event));
      case LOOKUP -> putLookup(Records.Lookup.read(event));
      case HANDLED -> putHandled(event.getNode(), Records.Handled.read(event));
      case REQUEST, TELL -> putRequest(event.getNode(), Records.Request.read(event));
      case DATAGRAM -> putDatagram(Records.Datagram.read(event));
      case PHASE -> put("event", Records.readPhase(event));
      case CONDITION -> putCondition(Records.Condition.read(event));
      case PROBE -> putProbe(Records.Probe.read(event));
      case ROUTE -> putRoute(Records.Route.read(event));
      case GAP -> putGap(Records.Gap.read(event));
      case CALLER -> putCaller(ActorCaller.read(event));
      case MOVE -> putMove(event.getNode(), ActorMove.read(event));
      case STEP -> putStep(event.getNode(), ActorStep.read(event));
      case EXCEPTION ->
          putName(ActorException.read(event).actor())
              .put("stack_trace", ActorException.read(event).stackTrace());
      case NOTE, FAILURE -> put("text", Records.readNote(event));
      case STATE -> putState(event.getNode(), StateChange.read(event));
      case ONE_WAY -> putOneWay(event.getNode(), OneWayStep.read(event));
      case LOAD, LEDGER -> putLoad(LoadSample.read(event));
      case VIOLATION -> putViolation(LocalViolation.read(event));
      case GENERATION -> put("generation", Records.readGeneration(event));
      case REGISTRATION -> putRegistration(RegistrationStep.read(event));
      case REPLICA -> putReplica(ReplicaStep.read(event));
      case DRAIN -> putDrain(DrainStep.read(event));
      case PAIRS -> putPairs(PairRecord.readAll(event));
    };
  }

  private EventFields putReplica(ReplicaStep step) {
    boolean hasName = step.kind() != ReplicaStep.Kind.RESTORED;
    return put("event", step.kind())
        .put("name", hasName ? WorkloadNames.format(step.nameId()) : null)
        .put("fencing_token", step.fencingToken() == 0 ? null : step.fencingToken())
        .put("writer_token", step.version().writerToken())
        .put("tick_count", step.version().tickCount())
        .put("reply_count", step.version().replyCount());
  }

  private EventFields putPairs(List<PairRecord> pairs) {
    return put("hosts", pairs.stream().map(pair -> pair.host().node()).toList())
        .put(
            "holders",
            pairs.stream()
                .map(pair -> pair.holders().stream().map(PairRecord.Incarnation::node).toList())
                .toList());
  }

  private EventFields putDrain(DrainStep step) {
    return put("event", step.kind())
        .put("movable_count", step.movableCount())
        .put("description", step.description());
  }

  private EventFields putRegistration(RegistrationStep step) {
    return put("name", step.name().format())
        .put("fencing_token", step.fencingToken())
        .put("event", step.event());
  }

  private EventFields putWasRunning(boolean wasRunning) {
    return wasRunning ? put("was_running", true) : this;
  }

  private EventFields putName(ActorName actor) {
    return put("name", actor.name()).put("kind", actor.kindName());
  }

  private EventFields putCaller(ActorCaller caller) {
    return putName(caller.actor())
        .put("fencing_token", caller.fencingToken())
        .put("player", caller.player())
        .put("is_earlier", caller.isEarlier() ? true : null);
  }

  private EventFields putMove(int node, ActorMove move) {
    putName(move.actor()).putActivation(node, move.fencingToken());
    return move.cause() == null
        ? put("failure", move.failure())
        : putNode("to", move.target())
            .put("cause", move.cause())
            .put("pause_ns", move.pauseNanos());
  }

  private EventFields putStep(int node, ActorStep step) {
    putName(step.actor()).putActivation(node, step.fencingToken());
    fields.putAll(step.toFields());
    return this;
  }

  private EventFields putFault(Records.FaultMarker fault) {
    put("event", fault.isStart() ? "start" : "end").put("index", fault.index());
    return put("fault_type", fault.faultType());
  }

  private EventFields putMember(Records.MemberChange change) {
    put("member", change.member()).put("generation", change.generation());
    put("refutation", change.refutation()).put("status", change.status());
    return put("cause", change.cause()).putNode("reporter", change.reporter());
  }

  private EventFields putView(Records.ViewChange view) {
    put("id", HexFormat.of().toHexDigits(view.id())).put("number", view.number());
    if (view.origin().clusterId() != 0) {
      put("cluster_id", HexFormat.of().toHexDigits(view.origin().clusterId()));
      put(
          "ancestor_ids",
          view.origin().ancestorIds().stream()
              .map(id -> HexFormat.of().toHexDigits(id.longValue()))
              .toList());
    }
    putWasRunning(view.wasInstalled());
    put("member_count", view.memberCount());
    put("added", selectAlternate(view.added(), 0))
        .put("removed", selectAlternate(view.removed(), 0));
    put("added_generations", selectAlternate(view.added(), 1));
    return put("removed_generations", selectAlternate(view.removed(), 1));
  }

  private EventFields putLease(Records.Lease lease) {
    return put("view", lease.viewNumber()).put("expiry_ns", lease.expiryNanos());
  }

  private EventFields putActor(int node, Records.ActorChange change) {
    put("name", change.name().format())
        .put("kind", change.kindName())
        .putActivation(node, change.fencingToken());
    put("generation", change.generation()).put("fencing_token", change.fencingToken());
    return put("event", change.event())
        .put("reason", change.stopReason())
        .putWasRunning(change.wasRunning());
  }

  private EventFields putLookup(Records.Lookup lookup) {
    put("name", WorkloadNames.format(lookup.nameId())).put("start_ns", lookup.startNanos());
    if (lookup.result() != RequestResult.OK) {
      return put("result", "unavailable")
          .put("reason", lookup.refusal() == null ? "timeout" : lookup.refusal());
    }
    put("result", "owner").put("owner", lookup.host()).put("generation", lookup.generation());
    return put("refutation", lookup.refutation())
        .putActivation(lookup.host(), lookup.fencingToken());
  }

  private EventFields putHandled(int node, Records.Handled handled) {
    put("request_id", Sequences.formatRequestId(handled.sender(), handled.sequence()));
    putActivation(node, handled.fencingToken()).put("sender", handled.sender());
    return put("sequence", handled.sequence()).put("counter", handled.counter());
  }

  private EventFields putRequest(int node, Records.Request request) {

    put("request_id", Sequences.formatRequestId(node, request.sequence()));
    put("name", WorkloadNames.format(request.nameId())).put("start_ns", request.startNanos());
    put("scheduled_ns", request.scheduledNanos()).put("result", request.result());
    if (request.result() == RequestResult.OK) {
      putActivation(request.host(), request.fencingToken()).put("counter", request.counter());
    }
    return put("reason", request.refusal());
  }

  private EventFields putDatagram(Records.Datagram datagram) {
    put("event", datagram.event()).put("channel", datagram.channel());
    put("from", datagram.from()).put("to", datagram.to());
    StoredHeader header = new StoredHeader();
    datagram.tryReadHeader(header);
    put("generation", header.getGeneration()).put("refutation", header.getRefutation());
    put("size", datagram.size()).put("reason", datagram.getReason());
    if (!datagram.hasPayload()) {
      return put("messages", List.of()).put("is_payload_omitted", true);
    }
    return put("messages", datagram.describeMessages());
  }

  private EventFields putCondition(Records.Condition condition) {
    List<Map<String, Object>> impairments = new ArrayList<>();
    for (Impairment impairment : condition.impairments()) {
      EventFields entry = new EventFields().put("kind", impairment.kind());
      entry.put("from", NodeRanges.format(impairment.sources()));
      entry.put("to", NodeRanges.format(impairment.destinations()));
      entry.put("magnitude", toDecimal(impairment.magnitude()));
      entry.put("burst", toDecimal(impairment.burstLength())).put("min_size", impairment.minSize());
      impairments.add(entry.fields);
    }
    return put("id", condition.id()).put("impairments", impairments);
  }

  private EventFields putProbe(Records.Probe probe) {
    return put("peer", probe.peer()).put("round_trip_ns", probe.roundTripNanos());
  }

  private EventFields putRoute(Records.Route route) {
    return put("name", route.name().format()).put("host", route.host());
  }

  private EventFields putGap(Records.Gap gap) {
    return put("end_ns", gap.endNanos() == Long.MAX_VALUE ? null : gap.endNanos())
        .put("cause", gap.cause());
  }

  private EventFields putState(int node, StateChange change) {
    put("event", change.step()).putActivation(node, change.fencingToken());
    return put("version", change.version()).put("start_ns", change.startNanos());
  }

  private EventFields putOneWay(int node, OneWayStep step) {
    put("message_id", step.formatId()).put("name", step.target().format());
    if (step.detail() instanceof OneWayStep.Handled handled) {
      return put("event", "handled").putActivation(node, handled.fencingToken());
    } else if (step.detail() instanceof OneWayStep.Dropped dropped) {
      return put("event", "dropped").put("reason", dropped.reason()).put("text", dropped.text());
    }
    OneWayStep.Accepted accepted = (OneWayStep.Accepted) step.detail();
    put("event", "accepted").put("view", accepted.viewNumber());
    return putNode("primary", accepted.primary()).put("backups", accepted.backups());
  }

  private EventFields putLoad(LoadSample sample) {
    put("second", sample.second()).put("counters", sample.counters());
    return put("histograms", sample.histograms());
  }

  private EventFields putViolation(LocalViolation violation) {
    put("invariant", violation.invariant()).put("name", WorkloadNames.format(violation.nameId()));
    return put("text", violation.message());
  }

  private EventFields putActivation(int host, long fencingToken) {
    return put("activation", Records.formatActivation(host, fencingToken));
  }

  private EventFields putNode(String key, int node) {
    return node == NodeAddresses.NO_NODE ? this : put(key, node);
  }

  private EventFields put(String key, @Nullable Object value) {
    if (value != null) {
      fields.put(key, value instanceof Enum<?> constant ? Records.formatConstant(constant) : value);
    }
    return this;
  }

  /** Rounds to a decimal, whose text, unlike a double's, is the same on every JDK. */
  private static BigDecimal toDecimal(double value) {
    return new BigDecimal(value).setScale(6, RoundingMode.HALF_EVEN);
  }

  private static int[] selectAlternate(IntArrayList values, int firstIndex) {
    return IntStream.range(0, values.size() / 2)
        .map(i -> values.getInt(2 * i + firstIndex))
        .toArray();
  }
}
