package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.scenario.TimelineEvent;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A drain ends no call as unknown, and drops no outcome or message. */
class DrainCallTest {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(2);
  private static final long NEVER = -1;

  /** Replies after the milliseconds in a message. */
  private final class Server implements Actor<Long, Long> {
    @Override
    public void onMessage(ActorContext<Long, Long> context, Long delayMillis, Reply<Long> reply) {
      handledCount++;
      if (delayMillis != NEVER) {
        context.schedule(Duration.ofMillis(delayMillis), () -> reply.send(delayMillis));
      }
    }

    @Override
    public byte[] saveState() {
      return new byte[0];
    }
  }

  private final Ledger ledger = new Ledger();
  private final MoveLog moves = new MoveLog();
  private final ActorKind<Long, Long> serverKind =
      ActorKind.of("server", Codecs.LONG, Codecs.LONG, Server::new);
  private final ActorRef<Long, Long> server = serverKind.getRef("server");
  private final ActorRef<Command, Long> client = ledger.onDemandKind.getRef("client");
  private final SimulatedCluster cluster =
      ledger
          .createBuilder(1, 3)
          .addApplication(builder -> builder.addKind(serverKind))
          .addEventSink(node -> moves)
          .setConfig("placement.enabled", "false")
          .start();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();
  private int handledCount;
  private boolean isCalling = true;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void repeatCall(ActorSystem system, long periodMillis, Runnable call) {
    system.scheduleAtFixedRate(
        periodMillis * 1_000_000,
        (skippedCount, latenessNanos) -> {
          if (isCalling) {
            call.run();
          }
        });
  }

  private void askInLoop(ActorSystem system, long delayMillis) {
    if (isCalling) {
      system.ask(
          server,
          delayMillis,
          Duration.ofMillis(2 * delayMillis),
          outcome -> {
            outcomes.add(outcome);
            askInLoop(system, delayMillis);
          });
    }
  }

  private void createClient(Consumer<ActorContext<Command, Long>> startScript) {
    getValue(cluster.create(0, server, Placement.LOCAL));
    ledger.startScripts.put(client.getName(), startScript);
    getValue(cluster.create(1, client, Placement.LOCAL));
  }

  /** Drains node 1, and then lets all calls end. */
  private void drainWithin(int seconds) {
    drainWithin(seconds, /* isForced= */ false);
  }

  private void drainWithin(int seconds, boolean isForced) {
    cluster.runFor(Duration.ofSeconds(1)).perform(new TimelineEvent.Leave(0, 1, false, isForced));
    cluster.runUntil("node=1 to stop", Duration.ofSeconds(seconds), () -> !cluster.isRunning(1));
    isCalling = false;
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void assertEveryHandledCallIsOk() {
    assertThat(outcomes).noneMatch(Outcome.Unknown.class::isInstance);
    assertThat(outcomes)
        .filteredOn(Outcome.Ok.class::isInstance)
        .isNotEmpty()
        .hasSize(handledCount);
    assertThat(moves.lostNames).isEmpty();
  }

  @Test
  void deliversTheOutcomesOfOverlappingCalls() {
    createClient(context -> repeatCall(context, 50, () -> context.ask(server, 80L, outcomes::add)));

    drainWithin(6);

    assertEveryHandledCallIsOk();
    assertThat(outcomes).hasSize(handledCount);
  }

  @Test
  void deliversTheOutcomesOfCallsThatEachStartAnother() {
    createClient(
        context ->
            List.of(900, 2_300, 5_100).forEach(delayMillis -> askInLoop(context, delayMillis)));

    drainWithin(12);

    assertEveryHandledCallIsOk();
  }

  @Test
  void reportsAnOutcomeThatItCannotWaitForAndRunsTimersBetweenItsAttempts() {
    List<Long> tickTimes = new ArrayList<>();
    createClient(
        context -> {
          if (handledCount == 0) {
            context.ask(server, NEVER, Duration.ofMinutes(1), outcomes::add);
            repeatCall(context, 100, () -> tickTimes.add(context.getNanoTime()));
          }
        });

    drainWithin(20, /* isForced= */ true);

    assertThat(moves.lostNames).containsExactly("client");
    assertThat(tickTimes.get(tickTimes.size() - 1) - tickTimes.get(0))
        .isGreaterThan(Duration.ofSeconds(7).toNanos());
  }

  @ParameterizedTest(name = "delayMillis={0}, timeoutMillis={1}")
  @CsvSource({"1000, 2000", "1500, 2000", "1800, 2000", "5000, 8000"})
  void endsNoRequestToASlowActorAsUnknown(long delayMillis, long timeoutMillis) {
    getValue(cluster.create(1, server, Placement.LOCAL));
    Duration timeout = Duration.ofMillis(timeoutMillis);
    cluster.execute(
        0,
        system ->
            repeatCall(system, 100, () -> system.ask(server, delayMillis, timeout, outcomes::add)));
    cluster.runFor(timeout);

    drainWithin(16);

    assertEveryHandledCallIsOk();
  }

  @Test
  void endsNoRequestWithAShortTimeoutAsUnknown() {
    createClient(context -> repeatCall(context, 50, () -> context.ask(server, 80L, outcome -> {})));
    Duration timeout = Duration.ofMillis(300);
    cluster.execute(
        0,
        system ->
            repeatCall(
                system, 20, () -> system.ask(client, new Append(1), timeout, outcomes::add)));

    drainWithin(6);

    assertThat(outcomes).isNotEmpty().noneMatch(Outcome.Unknown.class::isInstance);
  }

  @Test
  void doesNotWaitForAReplyWhoseCallerHasGivenUp() {
    getValue(cluster.create(1, server, Placement.LOCAL));
    assertThat(cluster.ask(0, server, NEVER)).isInstanceOf(Outcome.Unknown.class);
    handledCount = 0;
    cluster
        .runFor(DEFAULT_TIMEOUT)
        .execute(0, system -> repeatCall(system, 500, () -> system.ask(server, 2L, outcomes::add)));

    drainWithin(1);

    assertEveryHandledCallIsOk();
  }

  @Test
  void givesTheMessagesOfAnActorThatStopsOnArrivalToASuccessor() {
    createClient(
        context -> {
          if (ledger.getLatestActor(client).callbacks.contains("start MIGRATED")) {
            context.stop();
          }
        });
    List<Boolean> acceptances = new ArrayList<>();
    cluster.execute(
        0,
        system -> repeatCall(system, 1, () -> acceptances.add(system.tell(client, new Append(1)))));

    drainWithin(1);

    assertThat(moves.lostNames).isEmpty();
    assertThat(ledger.deadLetters).isEmpty();
    assertThat(
            ledger.findActors(client).get(0).values.size()
                + ledger.getLatestActor(client).values.size())
        .isEqualTo(acceptances.size());
  }

  @Test
  void movesThousandsOfActorsThatEachKeepACallOutstanding() {
    getValue(cluster.create(0, server, Placement.LOCAL));
    for (ActorRef<Command, Long> ref : ledger.createOn(cluster, 1, "poller-", 2_500)) {
      Command poll =
          ledger.createScript(context -> context.runAsStart(() -> askInLoop(context, 3_000)));
      cluster.execute(1, system -> system.tell(ref, poll));
    }

    drainWithin(20);

    assertEveryHandledCallIsOk();
  }

  @Test
  void deliversTheMessageThatAnOwedReplyNeedsUntilTheLastAttempt() {
    createClient(context -> {});
    List<Cancellable> holds = new ArrayList<>();
    getValue(
        cluster.ask(0, client, ledger.createScript(context -> holds.add(context.holdMigration()))));
    Command release = ledger.createScript(context -> holds.get(0).cancel());
    cluster.execute(
        0, system -> system.schedule(Duration.ofSeconds(12), () -> system.tell(client, release)));

    drainWithin(14);

    assertThat(moves.lostNames).isEmpty();
  }

  @Test
  void confirmsTheCreationOfAnActorThatStopsInItsStart() {
    ledger.startScripts.put(client.getName(), ActorContext::stop);

    assertThat(cluster.create(0, client, Placement.PRIMARY)).isInstanceOf(Outcome.Ok.class);
  }

  /** Makes {@code callCount} successful calls, one after another. */
  private void askWithRetries(ActorSystem system, int callCount) {
    system.ask(
        server,
        0L,
        outcome -> {
          outcomes.add(outcome);
          int remainingCount = outcome instanceof Outcome.Ok ? callCount - 1 : callCount;
          if (remainingCount > 0) {
            askWithRetries(system, remainingCount);
          }
        });
  }

  @ParameterizedTest(name = "callCount={0}, isForced={1}")
  @CsvSource({"3, false", "10, false", "10, true", "1000, false"})
  void awaitsAChainOfCallsThatAMessageHasStarted(int callCount, boolean isForced) {
    createClient(context -> {});
    getValue(
        cluster.ask(
            0,
            client,
            ledger.createScript(
                context ->
                    context.ask(
                        server,
                        10_500L,
                        Duration.ofSeconds(20),
                        outcome -> askWithRetries(context, callCount)))));

    drainWithin(12, isForced);

    assertThat(outcomes).hasSize(callCount).allMatch(Outcome.Ok.class::isInstance);
    assertThat(moves.lostNames).isEmpty();
  }

  @Test
  void reportsAnEndlessChainThatAForcedDrainCuts() {
    createClient(context -> {});
    getValue(cluster.ask(0, client, ledger.createScript(context -> askInLoop(context, 100))));

    drainWithin(20, /* isForced= */ true);

    assertThat(moves.lostNames).containsExactly("client");
  }
}
