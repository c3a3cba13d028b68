package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Refusal;
import io.kinetra.api.RetryPolicy;
import io.kinetra.api.StopReason;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry gets its outcome, whatever ends its actor between two attempts. */
class RetryCompletionTest {
  private static final int HOST = 2;
  private static final RetryPolicy LONG_POLICY =
      RetryPolicy.REFUSALS.withTimeout(Duration.ofHours(1));

  private final ScriptedCluster actors = new ScriptedCluster();
  private final List<Outcome<Long>> outcomes = new ArrayList<>();
  private boolean isRefusing = true;
  private final ActorKind<Long, Long> payee =
      ActorKind.<Long, Long>of(
              "payee",
              Codecs.LONG,
              Codecs.LONG,
              () ->
                  (context, amount, reply) -> {
                    if (isRefusing) {
                      reply.refuse(Refusal.UNAVAILABLE, "");
                    } else {
                      reply.send(amount);
                    }
                  })
          .withActivationOnDemand();
  private final ActorKind<Long, Long> plainPayer =
      ActorKind.<Long, Long>of(
          "plain", Codecs.LONG, Codecs.LONG, () -> (context, amount, reply) -> pay(context));

  private void start() {
    actors.overrides = builder -> builder.addKind(payee).addKind(plainPayer);
    actors.start(SimulatedCluster.builder(1, 3));
    actors.cluster.create(0, payee.getRef("p"), Placement.LOCAL);
    actors.createOn(HOST, "a");
  }

  @AfterEach
  void closeCluster() {
    actors.cluster.close();
  }

  private void pay(ActorContext<Long, Long> context) {
    context.retry(LONG_POLICY, () -> context.ask(payee.getRef("p"), 1L)).onComplete(outcomes::add);
  }

  private void payOrRefund() {
    actors.ask(
        "a",
        context ->
            context
                .retry(LONG_POLICY, () -> context.ask(payee.getRef("p"), 1L))
                .onComplete(
                    outcome -> {
                      outcomes.add(outcome);
                      ScriptedCluster.CREDIT.accept(context);
                    }));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void awaitsARetryInADrain(boolean isDurable) {
    start();
    if (isDurable) {
      actors.ask("a", this::pay);
    } else {
      actors.cluster.create(HOST, plainPayer.getRef("a"), Placement.LOCAL);
      actors.cluster.execute(0, system -> system.tell(plainPayer.getRef("a"), 1L));
    }

    actors.cluster.runFor(Duration.ofSeconds(1)).leave(HOST).runFor(Duration.ofSeconds(9));
    isRefusing = false;
    actors.waitForExit(HOST);

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
    assertThat(actors.drainLosses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesARetryThatOutlastsADrainWithItsLastOutcome(boolean isForced) {
    start();
    payOrRefund();

    actors.runSeconds(1);
    if (isForced) {
      actors.cluster.forceLeave(HOST);
    } else {
      actors.cluster.leave(HOST);
    }
    actors.waitForExit(HOST);

    assertThat(outcomes).containsExactly(new Outcome.Refused<>(Refusal.UNAVAILABLE));
    assertThat(actors.readBalance("a")).isOne();
    assertThat(actors.drainLosses).isEmpty();
  }

  @Test
  void defersATickThatWouldStartFurtherRetries() {
    RetryPolicy policy = RetryPolicy.REFUSALS.withTimeout(Duration.ofSeconds(2));
    int[] startedCount = {0};
    start();
    actors.ask(
        "a",
        context ->
            context.scheduleAtFixedRate(
                Duration.ofMillis(200),
                (skippedCount, latenessNanos) -> {
                  startedCount[0]++;
                  context
                      .retry(policy, () -> context.ask(payee.getRef("p"), 1L))
                      .onComplete(outcomes::add);
                }));

    actors.cluster.runFor(Duration.ofSeconds(1)).leave(HOST).runFor(Duration.ofSeconds(12));

    assertThat(actors.cluster.isRunning(HOST)).isFalse();
    assertThat(outcomes).hasSize(startedCount[0]);
    assertThat(actors.drainLosses).isEmpty();
  }

  @Test
  void completesARetryAtTheClustersStop() {
    start();
    payOrRefund();

    actors.cluster.runFor(Duration.ofSeconds(1)).forceLeave(0, 1, 2);
    actors.waitForExit(0, 1, 2);
    actors.cluster.restart(0, 1, 2).runUntilConverged(Duration.ofSeconds(60));
    actors.runSeconds(5);

    assertThat(outcomes).hasSize(1);
    assertThat(actors.readBalance("a")).isOne();
  }

  @Test
  void awaitsARetryBeforeItPassivates() {
    actors.definition = actors.definition.withIdleTimeout(Duration.ofSeconds(1));
    start();
    actors.ask("a", this::pay);

    actors.runSeconds(5);
    isRefusing = false;
    actors.runSeconds(5);

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Ok.class);
    assertThat(actors.stopReasons).endsWith(StopReason.FINISHED);
  }

  @Test
  void awaitsABackgroundSaveBeforeItPassivates() {
    actors.definition = actors.definition.withIdleTimeout(Duration.ofSeconds(1));
    start();
    List<Optional<String>> results = new ArrayList<>();

    actors.ask(
        "a",
        context ->
            context.schedule(
                Duration.ofSeconds(1).minusNanos(1_000),
                () -> context.saveInBackground(results::add)));
    actors.runSeconds(5);

    assertThat(results).containsExactly(Optional.empty());
  }

  @Test
  void movesAtOnceDuringALoopOfRetriesThatItsStartBegins() {
    actors.startScript = this::pollForEver;
    start();

    actors.cluster.runFor(Duration.ofSeconds(3)).leave(HOST);

    actors.cluster.runUntil(
        "the drain", Duration.ofSeconds(6), () -> !actors.cluster.isRunning(HOST));
    assertThat(actors.drainLosses).isEmpty();
  }

  private void pollForEver(ActorContext<Long, Long> context) {
    context
        .retry(
            RetryPolicy.REFUSALS.withTimeout(Duration.ofSeconds(1)),
            () -> context.ask(payee.getRef("p"), 1L))
        .onComplete(outcome -> pollForEver(context));
  }
}
