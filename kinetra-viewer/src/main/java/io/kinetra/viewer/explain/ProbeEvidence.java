package io.kinetra.viewer.explain;

import io.kinetra.core.transport.Channel;
import io.kinetra.trace.DatagramEvent;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Summarizes the control requests that an accuser sent to the accused before an accusation. It
 * pairs each with its own datagrams and answer, so each has one fate.
 */
final class ProbeEvidence {
  /** A type of request and of its answer, with the fields by which the two belong together. */
  private record Exchange(
      String requestType, String requestField, String answerType, String answerField) {}

  private static final List<Exchange> EXCHANGES =
      List.of(
          new Exchange("ping", "nonce", "ack", "nonce"),
          new Exchange("path_probe", "number", "path_probe_ack", "number"),
          new Exchange("renewal", "sent_nanos", "renewal_ack", "echo_nanos"),
          new Exchange("poll", "issuer_nanos", "renewal", "echo_nanos"),
          new Exchange("vote", "sent_nanos", "grant", "echo_nanos"));

  private static final String DELIVERED = Records.formatConstant(DatagramEvent.DELIVERED);
  private static final String NO_FATE = "lost or not processed in time";

  /** The send or the end of a datagram; {@code message} is empty if its content is not recorded. */
  private record Sighting(long timeNanos, Map<String, Object> message, String fate) {}

  /** The datagrams of one direction. */
  private static final class Direction {
    private final List<Sighting> sends = new ArrayList<>();
    private final List<Sighting> ends = new ArrayList<>();

    void add(long timeNanos, Records.Datagram datagram) {
      Map<String, Object> message =
          datagram.hasPayload()
              ? datagram.describeMessages().stream().findFirst().orElse(Map.of())
              : Map.of();
      Enum<?> reason = datagram.getReason();
      if (datagram.event() == DatagramEvent.SENT) {
        sends.add(new Sighting(timeNanos, message, NO_FATE));
      } else {
        String cause = reason == null ? "" : " (" + Records.formatConstant(reason) + ")";
        ends.add(
            new Sighting(timeNanos, message, Records.formatConstant(datagram.event()) + cause));
      }
    }

    /**
     * Returns the sends with their fates. A real run drops datagrams while they are encrypted, so
     * each such drop goes to the latest send that no other end accounts for.
     */
    List<Sighting> assignFates(long clockErrorNanos) {
      ends.sort(Comparator.comparing(end -> end.message().isEmpty()));
      for (Sighting end : ends) {
        for (int i = sends.size() - 1; i >= 0; i--) {
          Sighting send = sends.get(i);
          if (send.fate().equals(NO_FATE)
              && (end.message().isEmpty()
                  ? send.timeNanos() <= end.timeNanos() + clockErrorNanos
                  : send.message().equals(end.message()))) {
            sends.set(i, new Sighting(send.timeNanos(), send.message(), end.fate()));
            break;
          }
        }
      }
      return sends;
    }
  }

  private record Request(String type, long sentNanos, boolean isAnswered, String fate) {}

  private ProbeEvidence() {}

  /** Returns the step for the requests in {@code window} that {@code accused} did not answer. */
  static Optional<Step> find(TraceIndex index, int accuser, int accused, Interval window) {
    BitSet nodes = new BitSet();
    nodes.set(accuser);
    nodes.set(accused);
    Direction outbound = new Direction();
    Direction inbound = new Direction();
    TraceReader reader = index.readFrom(window.startNanos(), nodes);
    for (TraceEvent event = reader.readNext();
        event != null && event.getTimeNanos() < window.endNanos();
        event = reader.readNext()) {
      if (event.getType() != EventType.DATAGRAM) {
        continue;
      }
      Records.Datagram datagram = Records.Datagram.read(event);
      boolean isOutbound = datagram.from() == accuser && datagram.to() == accused;
      if (datagram.channel() == Channel.CONTROL
          && (isOutbound || (datagram.from() == accused && datagram.to() == accuser))) {
        (isOutbound ? outbound : inbound).add(event.getTimeNanos(), datagram);
      }
    }
    long clockErrorNanos = 2 * index.getTrace().findClockErrorNanos();
    List<Sighting> answers = inbound.assignFates(clockErrorNanos);
    List<Request> requests = new ArrayList<>();
    for (Sighting send : outbound.assignFates(clockErrorNanos)) {
      for (Exchange exchange : EXCHANGES) {
        if (exchange.requestType().equals(send.message().get("type"))
            && send.message().containsKey(exchange.requestField())) {
          requests.add(toRequest(send, exchange, answers));
        }
      }
    }
    return toStep(requests, accuser, accused, Provenance.isReplay(index));
  }

  private static Request toRequest(Sighting send, Exchange exchange, List<Sighting> answers) {
    Object id = send.message().get(exchange.requestField());
    List<String> answerFates =
        answers.stream()
            .filter(answer -> exchange.answerType().equals(answer.message().get("type")))
            .filter(answer -> Objects.equals(id, answer.message().get(exchange.answerField())))
            .map(Sighting::fate)
            .toList();
    boolean hasAnswer = send.fate().equals(DELIVERED) && !answerFates.isEmpty();
    return new Request(
        exchange.requestType(),
        send.timeNanos(),
        answerFates.contains(DELIVERED),
        hasAnswer ? "answer " + answerFates.get(0) : send.fate());
  }

  /** Returns the requests of each type that follow the last answered one of that type. */
  private static List<Request> listUnanswered(List<Request> requests) {
    List<Request> unanswered = new ArrayList<>();
    for (Request request : requests) {
      if (request.isAnswered()) {
        unanswered.removeIf(earlier -> earlier.type().equals(request.type()));
      } else {
        unanswered.add(request);
      }
    }
    return unanswered;
  }

  private static Optional<Step> toStep(
      List<Request> requests, int accuser, int accused, boolean isReplay) {
    List<Request> unanswered = listUnanswered(requests);
    if (unanswered.isEmpty()) {
      return Optional.empty();
    }
    long firstNanos = unanswered.get(0).sentNanos();
    List<Request> answered =
        requests.stream()
            .filter(request -> request.isAnswered() && request.sentNanos() >= firstNanos)
            .toList();
    String text =
        "node "
            + accuser
            + " sends "
            + EventText.formatCount(unanswered.size(), "request")
            + " to node "
            + accused
            + " ("
            + tallyTypes(unanswered)
            + ") and gets no answer: "
            + EventText.tally(unanswered.stream().map(Request::fate).toList())
            + (answered.isEmpty() ? "" : "; meanwhile it gets answers to " + tallyTypes(answered));
    boolean isInferred =
        isReplay || unanswered.stream().anyMatch(request -> request.fate().endsWith(NO_FATE));
    return Optional.of(new Step(firstNanos, accuser, Step.Kind.PROBE, text, isInferred));
  }

  private static String tallyTypes(List<Request> selected) {
    return EventText.tally(selected.stream().map(Request::type).toList());
  }
}
