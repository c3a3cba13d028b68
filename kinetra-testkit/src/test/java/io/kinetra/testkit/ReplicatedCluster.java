package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.core.actor.ReplicaEffects;
import io.kinetra.core.actor.ReplicaEffects.DecisionResult;
import io.kinetra.core.actor.ReplicaEffects.LossDecision;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A cluster of replicated counters, in which each message runs a test's script. */
final class ReplicatedCluster {
  interface Script extends Consumer<DurableContext<Long, Integer, Long>> {}

  static final Script READ = context -> {};
  static final Script REPLICATE = context -> context.replicate(context.getState() + 1);
  static final Script PERSIST = context -> context.persist(context.getState() + 1);

  final FailingStore store = new FailingStore();

  /** The node on which each name has last started. */
  final Map<String, Integer> hostsByName = new HashMap<>();

  final List<String> firedReminders = new ArrayList<>();
  final Map<String, Long> acceptedStates = new HashMap<>();
  private final List<Script> scripts = new ArrayList<>(List.of(READ, REPLICATE, PERSIST));
  DurableKind<Long, Integer, Long> definition =
      DurableKind.of(
          "counter",
          Codecs.LONG,
          () -> 0L,
          Codecs.forType(Integer.class),
          Codecs.LONG,
          Counter::new);
  Script startScript = READ;
  Script stopScript = READ;
  boolean acceptsLoss;
  UnaryOperator<Long> lossRepair = UnaryOperator.identity();

  /** Whether the kind is replicated on the processes that start from now on. */
  boolean isReplicated = true;

  /** Whether the processes that start from now on have the kind. */
  boolean hasKind = true;

  int stopCount;
  ActorKind<Integer, Long> kind;
  SimulatedCluster cluster;

  private final class Counter implements DurableActor<Long, Integer, Long> {
    @Override
    public Optional<Long> onStateLoss(ActorRef<Integer, Long> self, Long newestState) {
      if (acceptsLoss) {
        acceptedStates.put(self.getName(), newestState);
      }
      return acceptsLoss ? Optional.of(lossRepair.apply(newestState)) : Optional.empty();
    }

    @Override
    public void onStart(DurableContext<Long, Integer, Long> context, StartReason reason) {
      hostsByName.put(context.getSelf().getName(), cluster.findNode(context.getNodeAddress()));
      startScript.accept(context);
    }

    @Override
    public void onMessage(
        DurableContext<Long, Integer, Long> context, Integer index, Reply<Long> reply) {
      scripts.get(index).accept(context);
      reply.send(context.getState());
    }

    @Override
    public void onStop(DurableContext<Long, Integer, Long> context, StopReason reason) {
      stopCount++;
      stopScript.accept(context);
    }

    @Override
    public void onReminder(
        DurableContext<Long, Integer, Long> context, String name, Instant dueTime) {
      firedReminders.add(name);
    }
  }

  SimulatedCluster start(ClusterBuilder clusterBuilder) {
    kind = definition.toKind();
    cluster =
        clusterBuilder
            .addApplication(store)
            .addApplication(
                builder -> {
                  if (hasKind) {
                    builder.addKind(isReplicated ? definition.withReplication().toKind() : kind);
                  }
                })
            .start();
    return cluster.runFor(Duration.ofSeconds(5));
  }

  /** Starts {@code count} names, and has each confirm the state 1. */
  List<String> startCounters(int count) {
    List<String> names = IntStream.range(0, count).mapToObj(index -> "c" + index).toList();
    names.forEach(name -> assertThat(ask(name, REPLICATE)).isEqualTo(1));
    return names;
  }

  List<String> listHostedNames(int... nodes) {
    return hostsByName.keySet().stream()
        .filter(name -> IntStream.of(nodes).anyMatch(node -> node == hostsByName.get(name)))
        .sorted()
        .toList();
  }

  int createMessage(Script script) {
    if (!scripts.contains(script)) {
      scripts.add(script);
    }
    return scripts.indexOf(script);
  }

  Outcome<Long> tryAsk(int node, String name, Script script) {
    return cluster.ask(node, kind.getRef(name), createMessage(script));
  }

  Outcome<Long> tryAsk(String name, Script script) {
    return tryAsk(cluster.getProcesses().get(0).getNode().getIndex(), name, script);
  }

  long ask(String name, Script script) {
    Outcome<Long> outcome = tryAsk(name, script);
    assertThat(outcome).as(name).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<Long>) outcome).value();
  }

  /** Applies an operator's decision on node 1. */
  DecisionResult decideLoss(String name, boolean isAccepted) {
    return decideLoss(cluster, new LossDecision(kind.name(), name, isAccepted));
  }

  static DecisionResult decideLoss(SimulatedCluster cluster, LossDecision decision) {
    Outcome<DecisionResult> outcome =
        cluster.call(
            1,
            (system, callback) -> system.runEffect(ReplicaEffects.DECIDE_LOSS, decision, callback));
    return ((Outcome.Ok<DecisionResult>) outcome).value();
  }

  void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }
}
