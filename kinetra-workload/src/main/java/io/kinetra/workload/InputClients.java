package io.kinetra.workload;

import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.OwnershipPolicy;
import io.kinetra.core.event.EventSink;
import io.kinetra.scenario.InputSpec;
import io.kinetra.scenario.Scenario;
import io.kinetra.trace.WorkloadNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one simulation that send numbered inputs. They run outside its nodes, which share
 * this instance and one thread.
 */
public final class InputClients {
  /** How an actor keeps its state. */
  enum ActorType {
    PLAIN,
    DURABLE,
    REPLICATED
  }

  static final int CLIENTS_PER_ACTOR = 3;

  final InputSpec spec;
  final List<InputClient> clients = new ArrayList<>();
  final InputChecker checker;
  final EventClients events;

  private InputClients(Scenario scenario, InputSpec spec, boolean allowsDuplicates) {
    this.spec = spec;
    checker = new InputChecker(allowsDuplicates);
    events = new EventClients(scenario, spec, allowsDuplicates);
    int typeCount = ActorType.values().length - (spec.isReplicated() ? 0 : 1);
    for (int index = 0; index < spec.clientCount(); index++) {
      int actorIndex = index / CLIENTS_PER_ACTOR;
      clients.add(
          new InputClient(
              index,
              ActorType.values()[actorIndex % typeCount],
              WorkloadNames.formatReplicated(WorkloadNames.getInputActorId(actorIndex))));
    }
  }

  /** Returns the listener that the data trace of each process must have. */
  public EventSink getActivationListener() {
    return checker.activations;
  }

  /** Returns null if {@code scenario} has no such clients. */
  public static @Nullable InputClients create(Scenario scenario) {
    InputSpec spec = scenario.workload().inputs();
    return spec == null
        ? null
        : new InputClients(
            scenario,
            spec,
            scenario.config().get(ControlConfig.POLICY) == OwnershipPolicy.AVAILABLE);
  }
}
