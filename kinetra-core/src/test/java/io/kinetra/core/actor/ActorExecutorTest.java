package io.kinetra.core.actor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.codec.Schema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs turns of one activation without a data loop. */
class ActorExecutorTest {
  private static final long LEASE_EXPIRY_NANOS = 1_000_000;
  private static final long QUANTUM_NANOS = 10_000;

  private interface Script {
    void run(ActorContext<String, String> context, Reply<String> reply);
  }

  private record Identity(ActorKey getKey, long getFencingToken) implements ActivationRecord {}

  private long nowNanos = 1;
  private Script script = (context, reply) -> reply.send("done");
  private final ActorKind<String, String> kind =
      ActorKind.<String, String>of("scripted", Codecs.STRING, Codecs.STRING, ScriptedActor::new)
          .withParallelExecution();
  private final ActorExecutor executor =
      new ActorExecutor(
          new ExecutorEnvironment(
              "host:1",
              2_000_000_000,
              1_024,
              16 << 20,
              8_192,
              7,
              new NodeClock() {
                @Override
                public long readNanos() {
                  return nowNanos;
                }

                @Override
                public long readWallMillis() {
                  return 0;
                }
              },
              ActivationObserver.Factory.NONE,
              ThreadSupport.NONE,
              true));
  private final Activation<String, String> activation = startActivation(1);

  private final class ScriptedActor implements Actor<String, String> {
    @Override
    public void onMessage(
        ActorContext<String, String> context, String message, Reply<String> reply) {
      script.run(context, reply);
    }

    @Override
    public byte[] saveState() {
      return new byte[] {42};
    }
  }

  private static Input.Message createRequest() {
    return new Input.Message(Codecs.toBytes(Codecs.STRING, "text"), true);
  }

  private Activation<String, String> startActivation(long token) {
    Activation<String, String> started =
        new Activation<>(kind, new Identity(kind.getRef("one").key(), token), executor);
    assertThat(runTurn(started, new Input.Start(StartReason.CREATED, null, null)).outputs)
        .containsExactly(new Output.Started());
    return started;
  }

  record Wallet(long coins, long gems) {}

  record SwappedWallet(long gems, long coins) {}

  /**
   * Starts an actor that never decodes its state, which a class named {@code className} encoded.
   */
  private String startWithWrappedWallet(String className) {
    byte[] schema = ((Schema.Provider) Codecs.forType(Wallet.class)).getEncodedSchema();
    StateTypes types =
        new StateTypes(
            List.of(new StateTypes.Type(className, schema, new byte[0])), false, new byte[0]);
    Input.Start start =
        new Input.Start(
            StartReason.MIGRATED, new byte[] {1}, null, new StateArrival(types, true, false));
    return runTurn(
            new Activation<>(kind, new Identity(kind.getRef("one").key(), 2), executor), start)
        .outputs
        .toString();
  }

  @Test
  void comparesAStateThatIsDecodedLaterWithTheClassOfTheSameName() {
    assertThat(startWithWrappedWallet(Wallet.class.getName())).contains("Started");
    assertThat(startWithWrappedWallet(SwappedWallet.class.getName())).contains("would misread");
    assertThat(startWithWrappedWallet("game.Removed")).contains("would lose", "game.Removed");
  }

  private Turn runTurn(Activation<?, ?> target, Input... inputs) {
    Turn turn = new Turn(QUANTUM_NANOS);
    turn.setActivation(target);
    turn.setNodeState(1, LEASE_EXPIRY_NANOS, false, 5_000);
    Stream.of(inputs).forEach(turn::addInput);
    executor.run(turn, nowNanos);
    return turn;
  }

  @Test
  void givesEachHandlerAFreshTimeAndEndsTheTurnAfterItsQuantum() {
    List<Instant> times = new ArrayList<>();
    script =
        (context, reply) -> {
          times.add(context.getWallTime());
          nowNanos += 6_000;
        };

    Turn turn = runTurn(activation, createRequest(), createRequest(), createRequest());

    assertThat(times)
        .containsExactly(Instant.ofEpochSecond(0, 5_001), Instant.ofEpochSecond(0, 11_001));
    assertThat(turn.handledCount).isEqualTo(2);
    assertThat(turn.getHandlerNanos()).isEqualTo(12_000);
  }

  @Test
  void runsOnlyASuspensionOrALossWithoutALease() {
    nowNanos = LEASE_EXPIRY_NANOS;

    assertThat(runTurn(activation, createRequest()).handledCount).isZero();
    assertThat(runTurn(activation, new Input.Suspend()).handledCount).isOne();
    assertThat(runTurn(activation, new Input.Resume()).handledCount).isZero();
    assertThat(runTurn(activation, new Input.Stop(StopReason.LOST, null)).outputs)
        .containsExactly(new Output.Stopped(StopReason.LOST, null, null, null));
  }

  @Test
  void startsNoHandlerInATurnThatWasCancelled() {
    Turn turn = new Turn(QUANTUM_NANOS);
    turn.setActivation(activation);
    turn.setNodeState(1, LEASE_EXPIRY_NANOS, false, 0);
    turn.addInput(createRequest());
    turn.cancel();

    executor.run(turn, nowNanos);

    assertThat(turn.handledCount).isZero();
  }

  @Test
  void failsTheRequestWithItsCauseAndLeavesTheOtherInputs() {
    script =
        (context, reply) -> {
          throw new IllegalStateException("balance=-1");
        };
    Input.Message request = createRequest();

    Turn turn = runTurn(activation, request, createRequest());

    String cause = "java.lang.IllegalStateException: balance=-1";
    assertThat(turn.handledCount).isOne();
    assertThat(turn.outputs)
        .endsWith(
            new Output.Rejection(request, new Outcome.Unknown<>(cause, true)),
            new Output.Stopped(StopReason.FAILED, null, cause, null));
  }

  @Test
  void refusesAMessageThatItCannotDecodeAndKeepsRunning() {
    Turn turn = runTurn(activation, new Input.Message(new byte[] {9}, true), createRequest());

    Outcome<?> outcome = ((Output.Rejection) turn.outputs.get(1)).outcome();
    assertThat(outcome)
        .isEqualTo(new Outcome.Refused<>(Refusal.MALFORMED))
        .asString()
        .contains("cannot decode");
    assertThat(turn.outputs.get(2)).isInstanceOf(Output.Answer.class);
  }

  @Test
  void refusesSendsBeyondTheOutputLimitOfATurn() {
    List<Boolean> results = new ArrayList<>();
    script =
        (context, reply) ->
            IntStream.range(0, 20)
                .forEach(index -> results.add(context.tell(context.getSelf(), "x".repeat(1_000))));

    Turn turn = runTurn(activation, createRequest());

    assertThat(results).startsWith(true).endsWith(false);
    assertThat(turn.outputs).hasSize(Collections.frequency(results, true)).hasSizeBetween(6, 9);
  }

  @Test
  void endsTheTurnWhenTheActorClosesItsGate() {
    script = (context, reply) -> context.holdMessages();

    assertThat(runTurn(activation, createRequest(), createRequest()).handledCount).isOne();
    assertThat(activation.isHoldingMessages()).isTrue();
  }

  @Test
  void handsOverItsStateOnlyAfterItsLastReply() {
    List<Reply<String>> replies = new ArrayList<>();
    script = (context, reply) -> replies.add(reply);
    HandOver handOver =
        new HandOver(
            new HandOverRequest(
                HandOverRequest.Mode.MOVE, HandOverRequest.Urgency.NORMAL, 1, false));
    assertThat(runTurn(activation, createRequest(), handOver).outputs).isEmpty();

    script =
        (context, reply) -> Stream.of(replies.get(0), reply).forEach(open -> open.send("late"));
    assertThat(runTurn(activation, createRequest()).outputs)
        .hasSize(3)
        .last()
        .isInstanceOfSatisfying(
            Output.Stopped.class, stopped -> assertThat(stopped.state()).containsExactly(42));
  }

  @Test
  void givesEachActivationItsOwnRandomStream() {
    long first = activation.getRandom().nextLong();

    assertThat(startActivation(1).getRandom().nextLong()).isEqualTo(first);
    assertThat(startActivation(2).getRandom().nextLong()).isNotEqualTo(first);
  }

  @Test
  void rejectsTheContextOfAParallelActorOutsideItsCallbacks() {
    assertThatThrownBy(() -> activation.tell(activation.getSelf(), "text"))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("scripted/one");
  }
}
