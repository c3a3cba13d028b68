package io.kinetra.sim.actor;

import static io.kinetra.sim.actor.Ledger.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Effect;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.Watcher;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.actor.Ledger.Append;
import io.kinetra.sim.actor.Ledger.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ActorApiTest {
  private static final Effect<Long, Long> INVERT = new Effect<>("invert", Codecs.LONG, Codecs.LONG);

  private final Ledger ledger = new Ledger();
  private final SimulatedCluster cluster =
      ledger
          .createBuilder(1, 3)
          .setConfig("actor.max_message_size", "1MiB")
          .setConfig("actor.max_pending_requests", "100")
          .addApplication(builder -> builder.addEffect(INVERT, value -> 1_000 / value))
          .start();
  private final ActorRef<Command, Long> match = ledger.explicitKind.getRef("match");

  private static final class RecordingWatcher implements Watcher<Long> {
    final List<String> calls = new ArrayList<>();

    @Override
    public void onAttached(Owner owner) {
      calls.add("attached");
    }

    @Override
    public void onUpdate(long fencingToken, long sequence, Long update) {
      calls.add(sequence + "=" + update);
    }

    @Override
    public void onTerminated() {
      calls.add("terminated");
    }
  }

  @AfterEach
  void checkInvariants() {
    cluster.close();
  }

  private static <T> Outcome<T> createRefusal(Refusal reason) {
    return new Outcome.Refused<>(reason);
  }

  @Test
  void startsAnExplicitKindOnlyThroughCreate() {
    assertThat(cluster.ask(0, match, new Append(1))).isEqualTo(createRefusal(Refusal.NOT_FOUND));

    Owner owner = getValue(cluster.create(1, match, Placement.PRIMARY));

    assertThat(cluster.ask(0, match, new Append(1)))
        .isEqualTo(new Outcome.Ok<>(1L, owner.host(), owner.fencingToken()));
    assertThat(getValue(cluster.lookup(2, match))).isEqualTo(owner);
    assertThat(cluster.create(2, match, Placement.LOCAL))
        .isEqualTo(createRefusal(Refusal.ALREADY_EXISTS));
  }

  @Test
  void startsAnOnDemandKindByAMessageButNotByALookup() {
    ActorRef<Command, Long> session = ledger.onDemandKind.getRef("session");

    assertThat(cluster.lookup(0, session)).isEqualTo(createRefusal(Refusal.NOT_FOUND));
    assertThat(getValue(cluster.ask(0, session, new Append(1)))).isEqualTo(1);
    assertThat(ledger.getLatestActor(session).callbacks).containsExactly("start ON_DEMAND");
  }

  @Test
  void letsExactlyOneOfManyConcurrentCreationsWin() {
    for (int i = 0; i < 20; i++) {
      ActorRef<Command, Long> ref = ledger.explicitKind.getRef("contested-" + i);
      List<Outcome<Owner>> outcomes = new ArrayList<>();
      for (int node = 0; node < 3; node++) {
        for (Placement placement : List.of(Placement.LOCAL, Placement.LOCAL, Placement.PRIMARY)) {
          cluster.execute(node, system -> system.create(ref, placement, outcomes::add));
        }
      }
      cluster.runUntil("all outcomes", Duration.ofSeconds(1), () -> outcomes.size() == 9);

      assertThat(outcomes).filteredOn(Outcome.Ok.class::isInstance).hasSize(1);
      assertThat(outcomes).filteredOn(createRefusal(Refusal.ALREADY_EXISTS)::equals).hasSize(8);
      assertThat(ledger.findActors(ref)).hasSize(1);
    }
  }

  @Test
  void refusesAPinnedReferenceAtASuccessorWithAHigherToken() {
    Owner first = getValue(cluster.create(0, match, Placement.LOCAL));
    getValue(
        cluster.ask(1, match.pinTo(first.fencingToken()), ledger.createScript(ActorContext::stop)));
    Owner second = getValue(cluster.create(2, match, Placement.PRIMARY));

    assertThat(second.fencingToken()).isGreaterThan(first.fencingToken());
    assertThat(cluster.ask(1, match.pinTo(first.fencingToken()), new Append(1)))
        .isEqualTo(createRefusal(Refusal.NOT_FOUND));
    assertThat(ledger.findActors(match).get(0).callbacks)
        .containsExactly("start CREATED", "stop FINISHED");
  }

  @Test
  void stopsOnlyTheActorThatThrows() {
    List<ActorRef<Command, Long>> refs = ledger.createOn(cluster, 0, "neighbour-", 2);

    Outcome<Long> outcome =
        cluster.ask(
            1,
            refs.get(0),
            ledger.createScript(
                context -> {
                  throw new StackOverflowError();
                }));

    assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
    assertThat(ledger.getLatestActor(refs.get(0)).callbacks).endsWith("stop FAILED");
    assertThat(getValue(cluster.ask(1, refs.get(1), new Append(1)))).isEqualTo(1);
    assertThat(cluster.getEvents().getApplicationFailures()).hasSize(1);
  }

  @Test
  void reportsAFailedStartAndFreesTheName() {
    ActorRef<Command, Long> ref = ledger.explicitKind.getRef("fails-to-start");

    assertThat(cluster.create(0, ref, Placement.LOCAL))
        .isEqualTo(createRefusal(Refusal.START_FAILED));
    assertThat(cluster.create(1, ref, Placement.PRIMARY))
        .isEqualTo(createRefusal(Refusal.START_FAILED));
  }

  @Test
  void deliversALargeMessageAndRefusesAnOversizedOne() {
    getValue(cluster.create(0, match, Placement.LOCAL));

    assertThat(getValue(cluster.ask(1, match, new Append(1, new byte[1_000_000])))).isEqualTo(1);
    assertThat(cluster.ask(1, match, new Append(2, new byte[1 << 20])))
        .isEqualTo(createRefusal(Refusal.TOO_LARGE));
  }

  @Test
  void refusesUnknownKindsAndUndecodableMessages() {
    getValue(cluster.create(0, match, Placement.LOCAL));
    ActorKind<String, Long> unknown =
        ActorKind.of("unknown", Codecs.STRING, Codecs.LONG, () -> null);
    ActorKind<String, Long> mismatched =
        ActorKind.of("explicit", Codecs.STRING, Codecs.LONG, () -> null);

    assertThat(cluster.ask(1, unknown.getRef("match"), "text"))
        .isEqualTo(createRefusal(Refusal.UNKNOWN_KIND));
    assertThat(cluster.ask(1, mismatched.getRef("match"), "text"))
        .isEqualTo(createRefusal(Refusal.MALFORMED));
    assertThat(getValue(cluster.ask(1, match, new Append(1)))).isEqualTo(1);
  }

  @Test
  void refusesRequestsBeyondThePendingLimit() {
    getValue(cluster.create(0, match, Placement.PRIMARY));
    List<Outcome<Long>> outcomes = new ArrayList<>();

    cluster.execute(
        1,
        system -> {
          for (int i = 0; i < 130; i++) {
            system.ask(match, new Append(i), outcomes::add);
          }
        });
    cluster.runFor(Duration.ofMillis(100));

    assertThat(outcomes)
        .hasSize(130)
        .filteredOn(createRefusal(Refusal.OVERLOADED)::equals)
        .hasSize(30);
    assertThat(ledger.getLatestActor(match).values).hasSize(100);
  }

  @Test
  void endsARequestToAFrozenHostAsUnknownByItsDeadline() {
    getValue(cluster.create(0, match, Placement.LOCAL));
    getValue(cluster.ask(1, match, new Append(1)));
    cluster.pause(0);
    long[] elapsedNanos = {0};

    Outcome<Long> outcome =
        cluster.call(
            1,
            (system, callback) -> {
              long startNanos = system.getNanoTime();
              system.ask(
                  match,
                  new Append(2),
                  Duration.ofMillis(500),
                  result -> {
                    elapsedNanos[0] = system.getNanoTime() - startNanos;
                    callback.accept(result);
                  });
            });
    cluster.resume(0);

    assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
    assertThat(elapsedNanos[0]).isBetween(480_000_000L, 500_000_000L);
  }

  @Test
  void deliversUpdatesAndTheEndToAWatcherUntilItCancels() {
    getValue(cluster.create(0, match, Placement.LOCAL));
    RecordingWatcher staying = new RecordingWatcher();
    RecordingWatcher leaving = new RecordingWatcher();
    cluster.execute(1, system -> system.watch(match, staying));
    Cancellable watch =
        cluster.call(2, (system, callback) -> callback.accept(system.watch(match, leaving)));
    cluster.runFor(Duration.ofMillis(50));

    cluster.ask(0, match, ledger.createScript(context -> context.publish(10L)));
    cluster.runFor(Duration.ofMillis(50)).execute(2, system -> watch.cancel());
    cluster.ask(
        0,
        match,
        ledger.createScript(
            context -> {
              context.publish(20L);
              context.stop();
            }));
    cluster.runFor(Duration.ofMillis(50));

    assertThat(staying.calls).containsExactly("attached", "1=10", "2=20", "terminated");
    assertThat(leaving.calls).containsExactly("attached", "1=10");
  }

  @Test
  void terminatesAWatchWhenItsHostIsEvictedOrTheNameIsFree() {
    getValue(cluster.create(0, match, Placement.LOCAL));
    RecordingWatcher attached = new RecordingWatcher();
    RecordingWatcher unattached = new RecordingWatcher();
    cluster.execute(
        1,
        system -> {
          system.watch(match, attached);
          system.watch(ledger.onDemandKind.getRef("absent"), unattached);
        });

    cluster.runFor(Duration.ofMillis(50)).crash(0).runUntilConverged(Duration.ofSeconds(15));

    assertThat(attached.calls).containsExactly("attached", "terminated");
    assertThat(unattached.calls).containsExactly("terminated");
  }

  @Test
  void reportsSkippedTicksAfterAPauseInsteadOfRunningThem() {
    getValue(cluster.create(0, match, Placement.LOCAL));
    List<Long> skippedCounts = new ArrayList<>();
    cluster.ask(
        0,
        match,
        ledger.createScript(
            context ->
                context.scheduleAtFixedRate(
                    100_000_000,
                    (skippedCount, latenessNanos) -> skippedCounts.add(skippedCount))));

    cluster.runFor(Duration.ofMillis(250)).pause(0).runFor(Duration.ofSeconds(1)).resume(0);
    cluster.runFor(Duration.ofMillis(100));
    cluster.ask(0, match, ledger.createScript(ActorContext::stop));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(skippedCounts).containsExactly(0L, 0L, 9L, 0L);
  }

  @Test
  void returnsTheResultsAndFailuresOfEffects() {
    Outcome<Long> success =
        cluster.call(0, (system, callback) -> system.runEffect(INVERT, 4L, callback));
    Outcome<Long> failure =
        cluster.call(0, (system, callback) -> system.runEffect(INVERT, 0L, callback));
    Outcome<Long> unknown =
        cluster.call(
            0,
            (system, callback) ->
                system.runEffect(new Effect<>("absent", Codecs.LONG, Codecs.LONG), 1L, callback));

    assertThat(getValue(success)).isEqualTo(250);
    assertThat(failure.toString()).contains("Unknown", "ArithmeticException");
    assertThat(unknown).isEqualTo(createRefusal(Refusal.UNKNOWN_KIND));
  }
}
