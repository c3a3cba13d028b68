package io.kinetra.viewer.explain;

import io.kinetra.core.transport.Channel;
import io.kinetra.trace.DatagramEvent;
import io.kinetra.trace.EventFields;
import io.kinetra.trace.EventType;
import io.kinetra.trace.Records;
import io.kinetra.trace.TraceEvent;
import io.kinetra.trace.TraceReader;
import io.kinetra.verify.history.TraceIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Summarizes the control datagrams between an accuser and the accused before an accusation. */
final class ProbeEvidence {
  private static final List<String> ONE_WAY_TYPES =
      List.of(
          "ack",
          "indirect_ack",
          "grant",
          "renewal_ack",
          "path_probe_ack",
          "view_settled",
          "gossip",
          "poll_reply",
          "renewal_ack",
          "path_probe_ack",
          "view_settled");

  private static final List<String> ANSWER_TYPES = List.of("ack", "renewal_ack", "poll_reply");

  private final List<String> sentTypes = new ArrayList<>();
  private final List<String> fates = new ArrayList<>();
  private final List<String> reverseFates = new ArrayList<>();
  private long firstSentNanos;
  private int sentCount;

  private ProbeEvidence() {}

  /**
   * Returns the step for what {@code accuser} sent in {@code window} after the last answer from
   * {@code accused}.
   */
  static Optional<Step> find(TraceIndex index, int accuser, int accused, Interval window) {
    BitSet nodes = new BitSet();
    nodes.set(accuser);
    nodes.set(accused);
    ProbeEvidence evidence = new ProbeEvidence();
    TraceReader reader = index.readFrom(window.startNanos(), nodes);
    for (TraceEvent event = reader.readNext();
        event != null && event.getTimeNanos() < window.endNanos();
        event = reader.readNext()) {
      if (event.getType() != EventType.DATAGRAM) {
        continue;
      }
      Records.Datagram datagram = Records.Datagram.read(event);
      boolean isOutbound = datagram.from() == accuser && datagram.to() == accused;
      if (datagram.channel() != Channel.CONTROL
          || !(isOutbound || (datagram.from() == accused && datagram.to() == accuser))) {
        continue;
      }
      if (!isOutbound && datagram.event() == DatagramEvent.DELIVERED && evidence.isAnswer(event)) {
        evidence = new ProbeEvidence();
      } else {
        evidence.add(event, datagram, isOutbound);
      }
    }
    return evidence.sentCount == 0
        ? Optional.empty()
        : Optional.of(evidence.toStep(accuser, accused, Provenance.isReplay(index)));
  }

  /** Under one-way loss the accused still sends its own probes and gossip, which answer nothing. */
  private boolean isAnswer(TraceEvent delivery) {
    List<String> types = EventText.listMessageTypes(EventFields.describe(delivery));
    return types.isEmpty() ? fates.isEmpty() : types.stream().anyMatch(ANSWER_TYPES::contains);
  }

  private void add(TraceEvent event, Records.Datagram datagram, boolean isOutbound) {
    Enum<?> reason = datagram.getReason();
    if (reason != null) {
      (isOutbound ? fates : reverseFates)
          .add(
              Records.formatConstant(datagram.event())
                  + " ("
                  + Records.formatConstant(reason)
                  + ")");
    } else if (isOutbound && datagram.event() == DatagramEvent.SENT) {
      List<String> types = EventText.listMessageTypes(EventFields.describe(event));
      // The silence begins with the first datagram that asks for an answer.
      if (sentCount > 0 || !ONE_WAY_TYPES.containsAll(types) || types.isEmpty()) {
        firstSentNanos = sentCount++ == 0 ? event.getTimeNanos() : firstSentNanos;
        types.stream().limit(1).forEach(sentTypes::add);
      }
    }
  }

  private Step toStep(int accuser, int accused, boolean isReplay) {
    boolean isInferred = fates.isEmpty() && reverseFates.isEmpty();
    String text =
        "node "
            + accuser
            + " sends "
            + EventText.formatCount(sentCount, "datagram")
            + " to node "
            + accused
            + (sentTypes.isEmpty() ? "" : " (" + EventText.tally(sentTypes) + ")")
            + " and gets no answer: "
            + (isInferred
                ? "lost on the way or not processed in time"
                : fates.isEmpty() ? "none dropped" : EventText.tally(fates))
            + (reverseFates.isEmpty() ? "" : "; the other way, " + EventText.tally(reverseFates));
    return new Step(firstSentNanos, accuser, Step.Kind.PROBE, text, isInferred || isReplay);
  }
}
