package io.kinetra.sim.actor;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Application;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.api.DeadLetter;
import io.kinetra.api.Outcome;
import io.kinetra.api.Owner;
import io.kinetra.api.Placement;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.api.StopReason;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A test application whose actors append numbers, and which logs every callback by name. */
final class Ledger implements Application {
  sealed interface Command {}

  /** Appends {@code value} and replies with the number of values. */
  record Append(long value, byte[] padding) implements Command {
    Append(long value) {
      this(value, null);
    }
  }

  /** Runs the script with this index inside the actor, then replies. */
  record Run(int scriptIndex) implements Command {}

  record State(List<Long> values) {}

  final ActorKind<Command, Long> explicitKind =
      ActorKind.of("explicit", Codecs.forType(Command.class), Codecs.LONG, LedgerActor::new);
  final ActorKind<Command, Long> onDemandKind =
      ActorKind.of("on-demand", Codecs.forType(Command.class), Codecs.LONG, LedgerActor::new)
          .withActivationOnDemand();

  private final List<Consumer<ActorContext<Command, Long>>> scripts = new ArrayList<>();

  /** What the actors with these names do when they start. */
  final Map<String, Consumer<ActorContext<Command, Long>>> startScripts = new TreeMap<>();

  final List<DeadLetter> deadLetters = new ArrayList<>();

  private final List<LedgerActor> actors = new ArrayList<>();
  private final Map<String, List<Long>> appendedValuesByName = new TreeMap<>();

  final class LedgerActor implements Actor<Command, Long> {
    final List<Long> values = new ArrayList<>();
    final List<String> callbacks = new ArrayList<>();
    String name;
    Owner winner;

    @Override
    public void onStart(ActorContext<Command, Long> context, StartReason reason) {
      name = context.getSelf().getName();
      actors.add(this);
      callbacks.add("start " + reason);
      startScripts.getOrDefault(name, unused -> {}).accept(context);
      if (name.equals("fails-to-start")) {
        throw new IllegalStateException("expected by the test");
      }
    }

    @Override
    public void onMessage(ActorContext<Command, Long> context, Command message, Reply<Long> reply) {
      if (message instanceof Append append) {
        values.add(append.value());
        appendedValuesByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(append.value());
      } else {
        scripts.get(((Run) message).scriptIndex()).accept(context);
      }
      reply.send((long) values.size());
    }

    @Override
    public void onSuspend(ActorContext<Command, Long> context) {
      callbacks.add("suspend");
    }

    @Override
    public void onResume(ActorContext<Command, Long> context) {
      callbacks.add("resume");
    }

    @Override
    public void onStop(ActorContext<Command, Long> context, StopReason reason, Owner newOwner) {
      callbacks.add("stop " + reason);
      winner = newOwner;
    }

    @Override
    public byte[] saveState() {
      return name.startsWith("immovable")
          ? null
          : Codecs.toBytes(Codecs.forType(State.class), new State(values));
    }

    @Override
    public void restoreState(byte[] state) {
      values.addAll(Codecs.fromBytes(Codecs.forType(State.class), state).values());
    }
  }

  @Override
  public void configure(ApplicationBuilder builder) {
    builder
        .addKind(explicitKind)
        .addKind(onDemandKind)
        .addDeadLetterHandler((system, letter) -> deadLetters.add(letter));
  }

  ClusterBuilder createBuilder(long seed, int nodeCount) {
    return SimulatedCluster.builder(seed, nodeCount).addApplication(this);
  }

  Command createScript(Consumer<ActorContext<Command, Long>> script) {
    scripts.add(script);
    return new Run(scripts.size() - 1);
  }

  /** Creates {@code count} explicit actors on {@code host}, whichever nodes are their primaries. */
  List<ActorRef<Command, Long>> createOn(
      SimulatedCluster cluster, int host, String prefix, int count) {
    List<ActorRef<Command, Long>> refs =
        IntStream.range(0, count).mapToObj(i -> explicitKind.getRef(prefix + i)).toList();
    refs.forEach(ref -> getValue(cluster.create(host, ref, Placement.LOCAL)));
    return refs;
  }

  /** Returns the activations of a name in the order of their start. */
  List<LedgerActor> findActors(ActorRef<?, ?> ref) {
    return actors.stream().filter(actor -> actor.name.equals(ref.getName())).toList();
  }

  /** Returns the values that all activations of a name have handled, in that order. */
  List<Long> getAppendedValues(ActorRef<?, ?> ref) {
    return appendedValuesByName.getOrDefault(ref.getName(), List.of());
  }

  LedgerActor getLatestActor(ActorRef<?, ?> ref) {
    List<LedgerActor> matches = findActors(ref);
    return matches.get(matches.size() - 1);
  }

  static <T> T getValue(Outcome<T> outcome) {
    if (outcome instanceof Outcome.Ok<T> ok) {
      return ok.value();
    }
    throw new AssertionError("expected Ok, actual " + outcome);
  }
}
