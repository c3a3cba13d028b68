package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.verify.report.Report;
import io.kinetra.verify.report.ReportMerger;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeliveryCheckerTest {
  private static final Outcome<String> UNKNOWN = new Outcome.Unknown<>("timeout");

  private final ScriptedHistory history = new ScriptedHistory().actor(1, 4, 1, ActorEvent.STARTED);

  @Test
  void countsRepliesRefusalsAndTimeouts() {
    history.handle(2, 4, 1, 0).reply(2.001, 4, 1, 0, 1).refuse(3, 1, Refusal.UNAVAILABLE);
    Report report = history.endRequest(4, 6, 2, UNKNOWN, 0).handle(7, 4, 1, 2).assertAccepted(20);
    assertThat(report.requests()).isEqualTo(new Report.Requests(1, 1, 1, 0, 0));
    assertThat(report.messageCount()).isEqualTo(2);
    assertThat(report.latency().p99()).isBetween(9.99, 10.01);
  }

  @Test
  void rejectsASecondInvocationAtOnce() {
    history
        .handle(2, 4, 1, 0)
        .handle(2.001, 4, 1, 0)
        .assertRejected(3, "S3", "request_id=0-0-0 was handled twice");
  }

  @Test
  void rejectsASecondInvocationMuchLater() {
    history
        .handle(2, 4, 1, 0)
        .reply(2.1, 4, 1, 0, 1)
        .handle(500, 4, 1, 0)
        .assertRejected(501, "S3", "handled twice");
  }

  @Test
  void rejectsTheInvocationOfARefusedRequest() {
    history
        .refuse(2, 0, Refusal.UNAVAILABLE)
        .handle(9, 4, 1, 0)
        .assertRejected(10, "S3", "was refused, but handled");
  }

  @Test
  void rejectsTheRefusalOfAHandledRequest() {
    history
        .handle(2, 4, 1, 0)
        .refuse(3.5, 0, Refusal.UNAVAILABLE)
        .assertRejected(10, "S3", "was refused, but handled");
  }

  @Test
  void rejectsAMessageThatALaterOneOvertook() {
    history
        .endRequest(1, 3, 0, UNKNOWN, 0)
        .handle(4, 4, 1, 1)
        .reply(4.1, 4, 1, 1, 1)
        .handle(9, 4, 1, 0);
    history.assertRejected(10, "S3", "after the later request_id=0-0-1");
  }

  @Test
  void acceptsAnyOrderBetweenActivations() {
    history
        .actor(1, 4, ActorKey.of("kind", "other"), 2, ActorEvent.STARTED)
        .handle(2, 4, 2, 1)
        .handle(2.1, 4, 1, 0);
    history.endRequest(1.9, 3, 0, UNKNOWN, 0).endRequest(1.9, 3, 1, UNKNOWN, 0).assertAccepted(10);
  }

  @Test
  void rejectsAReplyWithoutAnInvocation() {
    history.reply(2, 4, 1, 0, 1).assertRejected(10, "S3", "which never handled it");
  }

  @Test
  void acceptsItIfTheHostsEventsAreMissing() {
    history.add(
        1.5,
        4,
        writer -> writer.recordGap(ScriptedHistory.toNanos(1.5), 4, Long.MAX_VALUE, "power loss"));
    assertThat(history.reply(2, 4, 1, 0, 1).assertAccepted(60).warnings())
        .anyMatch(text -> text.contains("nodes 4"));
  }

  @Test
  void rejectsAReplyOfAnotherInvocation() {
    history.handle(2, 4, 1, 0).reply(2.1, 4, 1, 0, 2).assertRejected(10, "S3", "does not match");
  }

  @Test
  void rejectsALateEndUnlessTheSenderWasPaused() {
    history
        .endRequest(2, 5, 0, UNKNOWN, 0)
        .assertRejected(10, "S3", "ended 3.000 s after its start");
    history.pause(3, 4.99, 0).assertAccepted(10);
  }

  @Test
  void countsEachPartAndListsADuplicateAfterManyLateEnds() {
    for (int sequence = 0; sequence < 30; sequence++) {
      history.endRequest(1, 5, sequence, UNKNOWN, 0);
    }
    history.handle(6, 4, 1, 1).handle(6.1, 4, 1, 0).handle(7, 4, 1, 1);

    Report report = history.assertRejected(10, "S3", "was handled twice");

    assertThat(report.violationCounts())
        .isEqualTo(Map.of("S3 deadline", 30L, "S3 duplicate", 1L, "S3 order", 1L));
    assertThat(report.toText()).contains("S3 duplicate at 7.0", "violations  S3 deadline: 30");
    assertThat(report.toJson()).contains("\"invariant\":\"S3\",\"part\":\"order\"");
    assertThat(ReportMerger.merge(List.of(report)).violationCounts())
        .isEqualTo(report.violationCounts());
  }

  @Test
  void rejectsAMissingEndUnlessTheSenderCrashed() {
    history
        .refuse(2, 1, Refusal.UNAVAILABLE)
        .assertRejected(10, "S3", "request_id=0-0-0 did not end");
    history.process(3, 0, ProcessEvent.CRASH).assertAccepted(10);
  }
}
