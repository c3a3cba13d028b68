package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.Application;
import io.kinetra.api.Codec;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.event.EventSink;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DeliveryFailure;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A cluster of durable actors with a mutable state, in which each message runs a test's script. */
final class ScriptedCluster {
  interface Script extends Consumer<DurableContext<long[], Long, Long>> {}

  /** Adds 1 to the balance, which is the state's first element. */
  static final Script CREDIT =
      context -> {
        context.getState()[0]++;
        context.persist(context.getState());
      };

  final FailingStore store = new FailingStore();
  final List<DeadLetter> deadLetters = new ArrayList<>();
  final List<String> drainLosses = new ArrayList<>();
  final List<StopReason> stopReasons = new ArrayList<>();
  private final List<Script> scripts = new ArrayList<>();
  DurableKind<long[], Long, Long> definition = createDefinition(Codecs.forType(long[].class));
  UnaryOperator<ActorKind<Long, Long>> kindModifier = UnaryOperator.identity();
  Application overrides = builder -> {};
  Script startScript = context -> {};
  Script reminderScript = context -> {};
  Script stopScript = context -> {};
  Script deliveryFailureScript = context -> {};
  private Reply<Long> runningReply;
  ActorKind<Long, Long> kind;
  SimulatedCluster cluster;

  private final class ScriptedActor implements DurableActor<long[], Long, Long> {
    @Override
    public void onStart(DurableContext<long[], Long, Long> context, StartReason reason) {
      startScript.accept(context);
    }

    @Override
    public void onMessage(
        DurableContext<long[], Long, Long> context, Long index, Reply<Long> reply) {
      runningReply = reply;
      scripts.get(index.intValue()).accept(context);
      if (runningReply != null) {
        reply.send(context.getState()[0]);
      }
    }

    @Override
    public void onDeliveryFailure(
        DurableContext<long[], Long, Long> context, DeliveryFailure failure) {
      deliveryFailureScript.accept(context);
    }

    @Override
    public void onReminder(
        DurableContext<long[], Long, Long> context, String name, Instant dueTime) {
      reminderScript.accept(context);
    }

    @Override
    public void onStop(DurableContext<long[], Long, Long> context, StopReason reason) {
      stopReasons.add(reason);
      stopScript.accept(context);
    }
  }

  private DurableKind<long[], Long, Long> createDefinition(Codec<long[]> stateCodec) {
    return DurableKind.of(
        "scripted", stateCodec, () -> new long[1], Codecs.LONG, Codecs.LONG, ScriptedActor::new);
  }

  /** Replaces {@link #definition}. */
  void setStateCodec(Codec<long[]> stateCodec) {
    definition = createDefinition(stateCodec);
  }

  SimulatedCluster start(ClusterBuilder clusterBuilder) {
    kind = kindModifier.apply(definition.toKind());
    EventSink lossSink =
        new EventSink() {
          @Override
          public void onMoveFailure(
              long nowNanos, String kindName, ActorKey key, long token, String reason) {
            drainLosses.add(key.getName() + ": " + reason);
          }
        };
    cluster =
        clusterBuilder
            .addApplication(store)
            .addApplication(overrides)
            .addApplication(
                builder ->
                    builder
                        .addKind(kind)
                        .addDeadLetterHandler((system, letter) -> deadLetters.add(letter)))
            .addEventSink(node -> lossSink)
            .start();
    return cluster.runFor(Duration.ofSeconds(2));
  }

  /** Returns the message that runs {@code script}. */
  long createMessage(Script script) {
    scripts.add(script);
    return scripts.size() - 1;
  }

  /** Returns the reply of the running script's message, which then gets no automatic answer. */
  Reply<Long> takeReply() {
    Reply<Long> reply = runningReply;
    runningReply = null;
    return reply;
  }

  /** Starts {@code name} on {@code node}, and waits for its restore. */
  void createOn(int node, String name) {
    cluster.create(node, kind.getRef(name), Placement.LOCAL);
    assertThat(findHost(name)).isEqualTo(node);
  }

  /** Sends all {@code messages} at the same instant. */
  void tell(String name, Script... messages) {
    cluster.execute(
        findCaller(),
        system ->
            List.of(messages)
                .forEach(script -> system.tell(kind.getRef(name), createMessage(script))));
  }

  Outcome<Long> tryAsk(String name, Script script) {
    return cluster.ask(findCaller(), kind.getRef(name), createMessage(script));
  }

  Outcome.Ok<Long> ask(String name, Script script) {
    Outcome<Long> outcome = tryAsk(name, script);
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return (Outcome.Ok<Long>) outcome;
  }

  long readBalance(String name) {
    return ask(name, context -> {}).value();
  }

  int findHost(String name) {
    return cluster.findNode(ask(name, context -> {}).host());
  }

  void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  void waitForExit(int... nodes) {
    for (int node : nodes) {
      cluster.runUntil("the drain", Duration.ofSeconds(29), () -> !cluster.isRunning(node));
    }
  }

  private int findCaller() {
    return cluster.getProcesses().get(0).getNode().getIndex();
  }
}
