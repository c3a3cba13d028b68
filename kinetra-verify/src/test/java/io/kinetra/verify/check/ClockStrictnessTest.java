package io.kinetra.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.ActorEvent;
import io.kinetra.core.event.RegistrationEvent;
import io.kinetra.trace.WorkloadNames;
import io.kinetra.verify.report.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 and 2 share a machine and its clock. The other machine's clock errs by up to 25 ms. */
class ClockStrictnessTest {
  private static final int MACHINE_COUNT = 2;

  private final ScriptedHistory history = new ScriptedHistory().useSockets(0, MACHINE_COUNT);

  @Test
  void rejectsAnOverlapOnOneMachine() {
    history
        .actor(1, 1, 1, ActorEvent.STARTED)
        .actor(5, 2, 2, ActorEvent.STARTED)
        .actor(5.04, 1, 1, ActorEvent.STOPPED);
    history.assertRejectedDespite(10, "S1", "started while", this::addClockError);
  }

  @Test
  void rejectsAFallingTokenOnOneMachine() {
    history.actor(5, 1, 3, ActorEvent.STARTED).actor(5.01, 1, 3, ActorEvent.STOPPED);
    history.actor(5.02, 2, 2, ActorEvent.STARTED).actor(5.03, 2, 2, ActorEvent.STOPPED);
    history.assertRejectedDespite(10, "S1", "token", this::addClockError);
  }

  @Test
  void rejectsAnOverlapOnOneMachineInAReplay() {
    addClockError();
    history.actor(1, 1, 1, ActorEvent.STARTED).actor(5.01, 1, 1, ActorEvent.STOPPED);
    history.actor(5, 2, 2, ActorEvent.STARTED);
    history.assertRejectedDespite(
        10, "S1", "started while", () -> history.useReplay(0.025, MACHINE_COUNT));
  }

  @Test
  void rejectsTwoLastingOwnersWhoseStartsAreWithinTheClockError() {
    history.useReplay(0.025, MACHINE_COUNT);
    history.actor(1, 2, 2, ActorEvent.STARTED);
    history.actor(1.01, 1, 1, ActorEvent.STARTED);
    history.assertRejected(10, "S1", "while");
  }

  @ParameterizedTest
  @CsvSource({"4.99, INCONCLUSIVE", "5.01, INCONCLUSIVE", "4.9, PASS", "5.1, FAIL"})
  void leavesAStopWithinTheClockErrorOfTheNextStartUndecided(double stopSeconds, Verdict expected) {
    moveToOtherMachine(stopSeconds);

    assertThat(history.check(10).verdict()).isEqualTo(expected);
  }

  /** The successor's host, node 4, has the offer, or the primary, node 0, has the release. */
  @ParameterizedTest
  @CsvSource({
    "the host has the offer, 5.011, 4, 1, 4.999, PASS",
    "the primary has the release, 5.011, 0, 1, 4.997, PASS",
    "the release precedes the stop, 5.009, 4, 1, 4.999, INCONCLUSIVE",
    "the start precedes the offer, 5.011, 4, 1, 5.001, INCONCLUSIVE",
    "the grant precedes the release, 5.011, 0, 1, 4.999, INCONCLUSIVE",
    "a bystander has the release, 5.011, 3, 1, 4.997, INCONCLUSIVE",
    "the release is of another token, 5.011, 4, 0, 4.999, INCONCLUSIVE"
  })
  void ordersAStopAndAStartByTheReleaseBetweenThem(
      String description,
      double sendSeconds,
      int receiver,
      long receivedToken,
      double receiveSeconds,
      Verdict expected) {
    moveToOtherMachine(5.01);
    addRegistration(sendSeconds, 1, 1, RegistrationEvent.RELEASE_SENT);
    addRegistration(receiveSeconds, receiver, receivedToken, RegistrationEvent.RELEASE_RECEIVED);
    addRegistration(4.998, 0, 2, RegistrationEvent.GRANTED);

    assertThat(history.check(10).verdict()).as(description).isEqualTo(expected);
  }

  @Test
  void rejectsAnOverlapBeyondTheClockErrorDespiteARelease() {
    moveToOtherMachine(5.1);
    addRegistration(5.101, 1, 1, RegistrationEvent.RELEASE_SENT);
    addRegistration(4.999, 4, 1, RegistrationEvent.RELEASE_RECEIVED);

    history.assertRejected(10, "S1", "started while");
  }

  @Test
  void leavesAShortPredecessorWhoseStartFollowsItsSuccessorsUndecided() {
    addClockError();
    history.actor(5, 4, 2, ActorEvent.STARTED);
    history.actor(5.01, 1, 1, ActorEvent.STARTED).actor(5.02, 1, 1, ActorEvent.STOPPED);

    assertThat(history.assertAccepted(10).inconclusiveReasons())
        .anyMatch(reason -> reason.contains("may overlap"));
  }

  private void moveToOtherMachine(double stopSeconds) {
    addClockError();
    history.actor(1, 1, 1, ActorEvent.STARTED).actor(stopSeconds, 1, 1, ActorEvent.STOPPED);
    history.actor(5, 4, 2, ActorEvent.STARTED);
  }

  private void addRegistration(double seconds, int node, long token, RegistrationEvent event) {
    ActorKey key =
        ActorKey.of(WorkloadNames.KIND_NAME, WorkloadNames.format(ScriptedHistory.NAME_ID));
    history.atNode(
        seconds,
        node,
        trace -> trace.onRegistration(ScriptedHistory.toNanos(seconds), key, token, event));
  }

  private void addClockError() {
    history.useSockets(0.025, MACHINE_COUNT);
  }
}
