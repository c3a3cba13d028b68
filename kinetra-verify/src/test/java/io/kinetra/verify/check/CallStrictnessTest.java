package io.kinetra.verify.check;

import static io.kinetra.verify.check.ScriptedHistory.toNanos;

import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.transport.Channel;
import io.kinetra.trace.DropReason;
import io.kinetra.trace.ProcessEvent;
import io.kinetra.trace.WorkloadNames;
import org.junit.jupiter.api.Test;

/** Failed calls that violate a promise whatever happens to other names, nodes and callers. */
class CallStrictnessTest {
  private static final long OTHER_NAME_ID = ScriptedHistory.NAME_ID + 1;

  private final ScriptedHistory history = new ScriptedHistory();

  @Test
  void rejectsAFailureBesideAnotherNamesOverload() {
    history.actor(1, 1, 1, ActorEvent.STARTED).refuse(41, 0, Refusal.UNAVAILABLE);
    history.assertRejectedDespite(60, "P5", "did not answer", () -> refuseOtherName(42, 0));
  }

  @Test
  void rejectsFailuresBesideADroppedControlDatagramOfOtherNodes() {
    history.actor(1, 1, 1, ActorEvent.STARTED);
    for (int sequence = 0; sequence < 16; sequence++) {
      history.refuse(41 + sequence / 100.0, sequence, Refusal.UNAVAILABLE);
    }
    history.assertRejectedDespite(60, "P5", "did not answer", () -> dropControlDatagram(43));
  }

  @Test
  void rejectsAnOutageBesideAnotherNamesOverload() {
    beginOutage()
        .assertRejectedDespite(
            35,
            "S7",
            "name=session-7",
            () -> {
              // The burst lasts 1 s, so that it is no outage of the other name.
              for (int sequence = 0; sequence < 200; sequence++) {
                refuseOtherName(20 + sequence / 200.0, sequence);
              }
            });
  }

  @Test
  void rejectsTwoSecondsOfFailuresOnRealProcesses() {
    history.actor(1, 1, 1, ActorEvent.STARTED);
    for (int sequence = 0; sequence < 180; sequence++) {
      history.refuse(41.1 + sequence / 100.0, sequence, Refusal.UNAVAILABLE);
    }
    history.assertRejectedDespite(60, "P5", "did not answer", () -> history.useSockets(0));
  }

  /** Nodes 0 to 2 are a well-connected quorum throughout. */
  @Test
  void rejectsAnOutageAcrossAnotherNodesCrash() {
    beginOutage()
        .assertRejectedDespite(
            33, "S7", "name=session-7", () -> history.process(20, 3, ProcessEvent.CRASH));
  }

  @Test
  void rejectsAnOutageForOneCallerOfTheQuorum() {
    beginOutage().actor(1, 2, 1, ActorEvent.STARTED);
    Outcome<String> reply = new Outcome.Ok<>("", ScriptedHistory.getAddress(2).toString(), 1);
    history.assertRejectedDespite(
        35,
        "S7",
        "name=session-7",
        () -> {
          history.atNode(20.495, 2, trace -> trace.recordHandled(toNanos(20.495), 3, 0, 1, 1));
          endOtherCallersRequest(20.5, 0, ScriptedHistory.NAME_ID, reply);
        });
  }

  @Test
  void rejectsAnOutageAcrossTheCrashOfTheNamesNewHost() {
    beginOutage()
        .process(20, 3, ProcessEvent.CRASH)
        .assertRejectedDespite(
            33, "S7", "name=session-7", () -> history.actor(19.5, 3, 1, ActorEvent.STARTED));
  }

  @Test
  void rejectsAnOutageOfARarelyCalledNameAcrossAnotherNodesCrash() {
    history.process(10, 4, ProcessEvent.CRASH).evictLastNode(16);
    for (int sequence = 0; sequence < 9; sequence++) {
      history.refuse(11 + 3.2 * sequence, sequence, Refusal.UNAVAILABLE);
    }
    history.assertRejectedDespite(
        39, "S7", "name=session-7", () -> history.process(23, 3, ProcessEvent.CRASH));
  }

  /** Node 2 is the primary of a name without a host, and answers for another name. */
  @Test
  void rejectsOverloadRefusalsOfANameWithoutAHostWhosePrimaryIsNotSlow() {
    Outcome<String> reply = new Outcome.Ok<>("", ScriptedHistory.getAddress(2).toString(), 1);
    history.actor(
        1,
        2,
        ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(OTHER_NAME_ID)),
        1,
        ActorEvent.STARTED);
    for (int sequence = 0; sequence <= 18; sequence++) {
      double seconds = 11 + sequence;
      history.endRequestThroughPrimary(
          seconds, seconds, sequence, new Outcome.Refused<>(Refusal.OVERLOADED), 2);
      endOtherCallersRequest(seconds - 0.5, sequence, OTHER_NAME_ID, reply);
    }
    history.assertRejected(35, "S7", "name=session-7");
  }

  @Test
  void rejectsAFailureThatBeginsAtTheLastInstantOfTheRun() {
    long endNanos = toNanos(41.001);
    history.atNode(
        41,
        0,
        trace ->
            trace.recordRequest(
                endNanos,
                0,
                ScriptedHistory.NAME_ID,
                endNanos,
                endNanos,
                new Outcome.Refused<>(Refusal.UNAVAILABLE),
                0));
    history.assertRejected(41.001, "P5", "did not answer");
  }

  /** The name refuses every call of node 0 for 18 s after the crash of node 4. */
  private ScriptedHistory beginOutage() {
    history.process(10, 4, ProcessEvent.CRASH).evictLastNode(16);
    for (int sequence = 0; sequence <= 18; sequence++) {
      history.refuse(11 + sequence, sequence, Refusal.UNAVAILABLE);
    }
    return history;
  }

  private void refuseOtherName(double seconds, long sequence) {
    endOtherCallersRequest(
        seconds, sequence, OTHER_NAME_ID, new Outcome.Refused<>(Refusal.OVERLOADED));
  }

  /** Ends a request of node 3 that took 10 ms. */
  private void endOtherCallersRequest(
      double seconds, long sequence, long nameId, Outcome<?> outcome) {
    long startNanos = toNanos(seconds - 0.01);
    history.atNode(
        seconds,
        3,
        trace ->
            trace.recordRequest(
                toNanos(seconds), sequence, nameId, startNanos, startNanos, outcome, 1));
  }

  private void dropControlDatagram(double seconds) {
    byte[] datagram = new byte[32];
    history.add(
        seconds,
        4,
        writer ->
            writer.recordDropped(
                toNanos(seconds),
                4,
                DropReason.RECEIVE_BUFFER_FULL,
                Channel.CONTROL,
                3,
                4,
                datagram,
                0,
                datagram.length));
  }
}
