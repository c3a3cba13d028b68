package io.kinetra.workload;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Refusal;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.InputSpec;
import io.kinetra.trace.WorkloadNames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * One process as a gateway of the {@link InputClients}. It takes over those whose connection is
 * silent.
 */
final class InputLoad {
  static final long TICK_NANOS = 20_000_000;

  private static final long SILENCE_TIMEOUT_NANOS = 1_000_000_000;
  private static final int TICKS_PER_ADOPTION = 20;

  final InputActors actors;
  final InputChecker checker;
  final InputSpec spec;
  final SeededRandom random;
  final EventLoad events;

  private final List<InputClient> clients;
  private final LongSupplier trueClock;
  private final LocalChecks checks;
  private final List<InputConnection> connections = new ArrayList<>();

  InputLoad(InputClients shared, LongSupplier trueClock, LocalChecks checks, SeededRandom random) {
    this.trueClock = trueClock;
    this.checks = checks;
    this.random = random;
    clients = shared.clients;
    checker = shared.checker;
    spec = shared.spec;
    events = new EventLoad(this, shared.events, checks);
    actors = new InputActors(this, spec.isReplicated());
  }

  InputClient getClient(int index) {
    return clients.get(index);
  }

  long getTrueNanos() {
    return trueClock.getAsLong();
  }

  Consumer<String> createReporter(ActorSystem system, InputClient client) {
    return problem ->
        checks.report(
            system.getNanoTime(),
            "S12",
            client.actorName,
            "client=" + client.index + ": " + problem);
  }

  /** Passes a refusal of the actor of {@code client} to S11 if it is {@code STATE_LOST}. */
  void noteRefusal(ActorSystem system, InputClient client, String reason) {
    if (reason.equals(Refusal.STATE_LOST.name())) {
      checks.recordStateLoss(
          system.getNanoTime(),
          WorkloadNames.getInputActorId(client.index / InputClients.CLIENTS_PER_ACTOR));
    }
  }

  /** Draws whether a client that was last served at {@code lastHeardNanos} connects here now. */
  boolean tryAdopt(long lastHeardNanos) {
    return getTrueNanos() - lastHeardNanos > SILENCE_TIMEOUT_NANOS
        && random.nextInt(TICKS_PER_ADOPTION) == 0;
  }

  /** Serves clients until {@code endNanos} on this node's clock. */
  void start(ActorSystem system, long endNanos) {
    if (system.getNanoTime() >= endNanos) {
      connections.forEach(InputConnection::close);
      events.stop();
      return;
    }
    for (InputClient client : clients) {
      if (system.isReady() && tryAdopt(client.lastHeardNanos)) {
        connections.add(new InputConnection(this, system, client));
      }
    }
    connections.removeIf(connection -> !connection.runTick());
    events.runTick(system);
    system.schedule(TICK_NANOS, () -> start(system, endNanos));
  }
}
