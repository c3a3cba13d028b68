package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorRef;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The requests that wait for a move whose claim a paused primary delays. */
class SlowMoveTest {
  private static final int CALLER = 0;
  private static final int SOURCE = 1;
  private static final int TARGET = 2;
  private static final int PRIMARY = 3;
  private static final long REQUEST_INTERVAL_NANOS = 100_000;

  private final Ledger ledger = new Ledger();
  private final SimulatedCluster cluster = ledger.createBuilder(1, 5).start();
  private final Map<Long, Outcome<Long>> outcomesByValue = new TreeMap<>();
  private final ActorRef<Command, Long> session = createSession();
  private long nextValue;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void refusesTheRequestsThatWaitAtTheTargetOrTheCallerAsOverloaded() {
    startMoveAndPausePrimary();
    cluster.runFor(Duration.ofMillis(1_990)).resume(PRIMARY).runFor(Duration.ofSeconds(3));

    assertThat(ledger.getLatestActor(session).callbacks).containsExactly("start MIGRATED");
    assertOnlyAnsweredRequestsWereHandled();
    assertThat(outcomesByValue.values())
        .filteredOn(Outcome.Refused.class::isInstance)
        .extracting(outcome -> ((Outcome.Refused<?>) outcome).reason())
        .containsOnly(Refusal.OVERLOADED);
  }

  @Test
  void handlesNoRefusedRequestAtTheSourceIfTheTargetFails() {
    startMoveAndPausePrimary();
    cluster.runFor(Duration.ofMillis(1_300)).kill(TARGET).resume(PRIMARY);
    cluster.runFor(Duration.ofSeconds(10));

    assertOnlyAnsweredRequestsWereHandled();
  }

  private void assertOnlyAnsweredRequestsWereHandled() {
    assertThat(outcomesByValue.values()).noneMatch(Outcome.Unknown.class::isInstance);
    List<Long> answeredValues =
        outcomesByValue.keySet().stream()
            .filter(value -> outcomesByValue.get(value) instanceof Outcome.Ok)
            .toList();
    assertThat(ledger.getAppendedValues(session)).isEqualTo(answeredValues);
    assertThat(answeredValues.size()).isLessThan(outcomesByValue.size());
  }

  private ActorRef<Command, Long> createSession() {
    for (int index = 0; ; index++) {
      ActorRef<Command, Long> ref = ledger.explicitKind.getRef("session-" + index);
      String host = getValue(cluster.create(CALLER, ref, Placement.PRIMARY)).host();
      if (cluster.findNode(host) == PRIMARY) {
        getValue(cluster.ask(CALLER, ref, ledger.createScript(self -> self.stop())));
        cluster.runFor(Duration.ofSeconds(1));
        getValue(cluster.create(SOURCE, ref, Placement.LOCAL));
        return ref;
      }
    }
  }

  private void startMoveAndPausePrimary() {
    ActorRef<Command, Long> match = ledger.createOn(cluster, TARGET, "immovable-", 1).get(0);
    Ledger.LedgerActor first = ledger.getLatestActor(session);
    getValue(cluster.ask(CALLER, session, ledger.createScript(self -> self.placeNear(match))));
    for (int count = 0; count < 50_000 && !first.callbacks.contains("stop MIGRATED"); count++) {
      sendRequest();
    }
    cluster.pause(PRIMARY);
    for (int count = 0; count < 50; count++) {
      sendRequest();
    }
  }

  private void sendRequest() {
    long value = nextValue++;
    cluster.execute(
        CALLER,
        system ->
            system.ask(session, new Append(value), outcome -> outcomesByValue.put(value, outcome)));
    cluster.runFor(Duration.ofNanos(REQUEST_INTERVAL_NANOS));
  }
}
