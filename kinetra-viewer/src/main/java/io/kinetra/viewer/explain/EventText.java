package io.kinetra.viewer.explain;

import io.kinetra.trace.ActorCaller;
import io.kinetra.trace.ActorException;
import io.kinetra.trace.ActorMove;
import io.kinetra.trace.ActorStep;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.Impairment;
import io.kinetra.trace.NodeRanges;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.Records;
import io.kinetra.trace.RunPhase;
import io.kinetra.trace.TraceEvent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes events in one line of prose each. */
public final class EventText {
  private static final int MAX_LISTED_NODE_COUNT = 12;

  private static final String ALREADY_RUNNING = "is already running when its recording begins";

  private EventText() {}

  public static String describe(TraceEvent event) {
    String node = "node " + event.getNode();
    return switch (event.getType()) {
      case PROCESS ->
          node
              + (Records.wasRunning(event)
                  ? " " + ALREADY_RUNNING
                  : describeProcess(Records.readProcessEvent(event)));
      case FAULT -> describeFault(Records.FaultMarker.read(event));
      case CONDITION -> describeCondition(Records.Condition.read(event));
      case PHASE ->
          Records.readPhase(event) == RunPhase.MEASUREMENT_START
              ? "the load starts"
              : "the load ends";
      case MEMBER -> node + describeMember(event.getNode(), Records.MemberChange.read(event));
      case VIEW -> node + " installs " + describeView(Records.ViewChange.read(event));
      case LEASE ->
          node + " is leased until " + formatSeconds(Records.Lease.read(event).expiryNanos());
      case ACTOR -> describeActor(event.getNode(), Records.ActorChange.read(event));
      case GAP -> "events of " + node + " are missing: " + Records.Gap.read(event).cause();
      case NOTE, FAILURE -> (event.getNode() < 0 ? "" : node + ": ") + Records.readNote(event);
      case CALLER -> describeCaller(node, ActorCaller.read(event));
      case MOVE -> describeMove(ActorMove.read(event));
      case STEP -> describeStep(node, ActorStep.read(event));
      case EXCEPTION -> describeException(node, ActorException.read(event));
      case DATAGRAM -> describeDatagram(EventFields.describe(event));
      case LOOKUP,
          HANDLED,
          REQUEST,
          TELL,
          PROBE,
          ROUTE,
          STATE,
          REPLICA,
          LOAD,
          ONE_WAY,
          LEDGER,
          VIOLATION,
          GENERATION,
          DRAIN,
          PAIRS,
          REGISTRATION ->
          node + listFields(EventFields.describe(event));
    };
  }

  /** Returns a run time or a duration, such as {@code 12.345 s}. */
  static String formatSeconds(long nanos) {
    return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
  }

  /** Returns {@code count} with the noun in the singular or the plural. */
  static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  static String describeImpairment(Impairment impairment) {
    String sources = describeNodes(impairment.sources());
    String direction = " from " + sources + " to " + describeNodes(impairment.destinations());
    double magnitude = impairment.magnitude();
    return switch (impairment.kind()) {
      case LOSS ->
          formatPercent(magnitude)
              + " loss"
              + (impairment.minSize() > 0
                  ? " of datagrams of " + impairment.minSize() + " bytes or more"
                  : "")
              + direction;
      case DUPLICATE -> formatPercent(magnitude) + " duplication" + direction;
      case DELAY -> "a delay of up to " + formatSeconds((long) magnitude) + direction;
      case BANDWIDTH ->
          String.format(Locale.ROOT, "a limit of %.1f Mbit/s for each machine", magnitude / 1e6);
      case CUT ->
          "a partition between " + sources + " and " + describeNodes(impairment.destinations());
      case SLOW -> String.format(Locale.ROOT, "%.1f times the CPU cost on %s", magnitude, sources);
      case DRIFT -> "a clock drift of " + (long) magnitude + " ppm on " + sources;
      case BLOCKED_PORT ->
          "a blocked " + (magnitude == 0 ? "control" : "data") + " port" + direction;
      case READ_ONLY_DISK -> "a read-only disk on " + sources;
      case SLOW_HANDLER, SLOW_PARALLEL_HANDLER ->
          "a handler that takes " + formatSeconds((long) magnitude);
      case EMPTY_DISK -> "an empty disk on " + sources;
      case STALE_DISK -> "a stale disk on " + sources;
      case STORE_FAILURE -> "the start of a store failure on " + sources;
      case LEAVE -> "the start of a graceful stop on " + sources;
    };
  }

  static String describeView(Records.ViewChange view) {
    String text = "view " + view.number() + " of " + formatCount(view.memberCount(), "member");
    if (!view.removed().isEmpty()) {
      text += ", without " + describeNodes(toNodes(view.removed()));
    }
    return view.isFirst() || view.added().isEmpty()
        ? text
        : text + ", adding " + describeNodes(toNodes(view.added()));
  }

  /** Returns the nodes in a list of nodes and generations. */
  static BitSet toNodes(IntArrayList members) {
    BitSet nodes = new BitSet();
    IntStream.range(0, members.size() / 2)
        .map(i -> members.getInt(2 * i))
        .filter(node -> node >= 0)
        .forEach(nodes::set);
    return nodes;
  }

  /** Returns the types of a described datagram's messages, without the link's own framing. */
  private static List<String> listMessageTypes(Map<String, Object> datagram) {
    List<String> types = new ArrayList<>();
    if (datagram.get("messages") instanceof List<?> messages) {
      messages.forEach(message -> types.add(String.valueOf(((Map<?, ?>) message).get("type"))));
    }
    if (types.size() > 1) {
      types.remove("link_stream");
    }
    return types;
  }

  /** Returns text such as {@code 2 ping, ack}. */
  static String tally(List<String> words) {
    Map<String, Integer> counts = new LinkedHashMap<>();
    words.forEach(word -> counts.merge(word, 1, Integer::sum));
    return counts.entrySet().stream()
        .map(entry -> (entry.getValue() > 1 ? entry.getValue() + " × " : "") + entry.getKey())
        .collect(Collectors.joining(", "));
  }

  private static String describeCaller(String gateway, ActorCaller caller) {
    return "player "
        + caller.player()
        + ", at the gateway of "
        + gateway
        + (caller.isEarlier() ? ", has already heard" : ", first hears")
        + " from the activation with fencing token "
        + caller.fencingToken();
  }

  /** Shortens each output to its operation; the event's fields have the values. */
  private static String describeMove(ActorMove move) {
    if (move.cause() == null) {
      return move.actor().name() + " did not move intact: " + move.failure();
    }
    String reason =
        switch (move.cause()) {
          case DRAIN -> "its node drained";
          case LOCALITY -> "it talks mostly to an actor there";
          case AFFINITY -> "it asked to be near an actor there";
          case LOAD -> "its node had more load";
        };
    return move.actor().name()
        + " has moved to node "
        + move.target()
        + " because "
        + reason
        + "; its messages waited for "
        + formatSeconds(move.pauseNanos());
  }

  private static String describeStep(String node, ActorStep step) {
    List<String> operations =
        step.outputs().stream()
            .map(output -> output.replaceFirst("^call \\d+: ", "").split(" ", 2)[0])
            .toList();
    return "#"
        + step.index()
        + " on "
        + node
        + ": "
        + step.input()
        + (operations.isEmpty() ? "" : " → " + tally(operations))
        + (step.difference().isEmpty() ? "" : " (differs from the recording)");
  }

  private static String describeException(String node, ActorException exception) {
    return exception.actor()
        + " on "
        + node
        + " threw "
        + exception.stackTrace().lines().findFirst().orElse("");
  }

  private static String describeProcess(ProcessEvent event) {
    return switch (event) {
      case START -> " starts";
      case CRASH -> " crashes";
      case STOP -> " stops";
      case PAUSE -> " is paused";
      case RESUME -> " runs again";
    };
  }

  private static String describeFault(Records.FaultMarker fault) {
    return "fault "
        + fault.index()
        + " ("
        + fault.faultType()
        + (fault.isStart() ? ") begins" : ") ends");
  }

  private static String describeCondition(Records.Condition condition) {
    if (condition.impairments().isEmpty()) {
      return "condition " + condition.id() + " ends";
    }
    return "condition "
        + condition.id()
        + " begins: "
        + condition.impairments().stream()
            .map(EventText::describeImpairment)
            .collect(Collectors.joining("; "));
  }

  private static String describeMember(int observer, Records.MemberChange change) {
    String subject = change.member() == observer ? "itself" : "node " + change.member();
    String reason =
        switch (change.cause()) {
          case VIEW -> change.isLive() ? "a view admitted it" : "a view removed it";
          case PROBE_TIMEOUT -> "direct and indirect probes went unanswered";
          case SUSPICION_TIMEOUT -> "the suspicion was not refuted in time";
          case GOSSIP -> change.reporter() < 0 ? "gossip" : "gossip from node " + change.reporter();
          case DIRECT_CONTACT -> "it sent a higher incarnation";
          case REFUTATION -> "it refutes an accusation";
        };
    return " marks "
        + subject
        + " ("
        + change.generation()
        + ", "
        + change.refutation()
        + ") "
        + Records.formatConstant(change.status())
        + ": "
        + reason;
  }

  private static String describeActor(int node, Records.ActorChange change) {
    String action =
        switch (change.event()) {
          case STARTED ->
              (change.wasRunning() ? ALREADY_RUNNING + "," : "starts")
                  + " with fencing token "
                  + change.fencingToken();
          case SUSPENDED -> "is suspended";
          case RESUMED -> "resumes under generation " + change.generation();
          case LOST -> "is told that it lost, and stops";
          case STOPPED ->
              change.stopReason() == null
                  ? "stops"
                  : "stops (" + Records.formatConstant(change.stopReason()) + ")";
        };
    return change.name().format() + " on node " + node + " " + action;
  }

  private static String describeDatagram(Map<String, Object> fields) {
    String content =
        fields.containsKey("is_payload_omitted")
            ? "payload not recorded"
            : tally(listMessageTypes(fields));
    String reason = fields.containsKey("reason") ? " (" + fields.get("reason") + ")" : "";
    return fields.get("from")
        + " → "
        + fields.get("to")
        + " "
        + fields.get("event")
        + reason
        + ": "
        + content;
  }

  private static String listFields(Map<String, Object> fields) {
    return fields.entrySet().stream()
        .filter(
            entry ->
                !entry.getKey().endsWith("_ns")
                    && !entry.getKey().equals("node")
                    && !entry.getKey().equals("type"))
        .map(entry -> entry.getKey() + "=" + entry.getValue())
        .collect(Collectors.joining(" ", ": ", ""));
  }

  static String describeNodes(BitSet nodes) {
    String ranges = NodeRanges.format(nodes);
    if (ranges.chars().filter(character -> character == ',').count() >= MAX_LISTED_NODE_COUNT) {
      return nodes.cardinality() + " nodes";
    }
    return (nodes.cardinality() == 1 ? "node " : "nodes ") + ranges;
  }

  private static String formatPercent(double rate) {
    return new BigDecimal(100 * rate)
            .setScale(2, RoundingMode.HALF_EVEN)
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }
}
