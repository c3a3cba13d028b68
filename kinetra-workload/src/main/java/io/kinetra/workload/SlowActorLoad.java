package io.kinetra.workload;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.ApplicationBuilder;
import io.kinetra.api.Codecs;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.scenario.Fault;
import io.kinetra.scenario.FaultEffect;
import io.kinetra.scenario.Scenario;
import io.kinetra.trace.WorkloadNames;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * One process's requests for the faults of type {@code slow_handler}. Their outcomes are not
 * judged: the checkers judge the host and the other actors, which a slow actor must not harm (S8).
 */
final class SlowActorLoad {
  private static final String NAME = "slow";

  private final Scenario scenario;
  private final List<Fault> faults;
  private final ActorKind<Long, Long> serialKind;
  private final ActorKind<Long, Long> parallelKind;

  SlowActorLoad(Scenario scenario, LongConsumer cpuSpender) {
    this.scenario = scenario;
    faults =
        scenario.faults().stream()
            .filter(fault -> fault.effect() instanceof FaultEffect.SlowHandler)
            .toList();
    Actor<Long, Long> actor =
        (context, handlerNanos, reply) -> {
          cpuSpender.accept(handlerNanos);
          reply.send(handlerNanos);
        };
    serialKind =
        ActorKind.<Long, Long>of(
                WorkloadNames.SLOW_SERIAL_KIND_NAME, Codecs.LONG, Codecs.LONG, () -> actor)
            .withActivationOnDemand();
    parallelKind =
        ActorKind.<Long, Long>of(
                WorkloadNames.SLOW_KIND_PREFIX + "parallel", Codecs.LONG, Codecs.LONG, () -> actor)
            .withActivationOnDemand()
            .withParallelExecution();
  }

  void addKinds(ApplicationBuilder builder) {
    if (!faults.isEmpty()) {
      builder.addKind(serialKind);
      builder.addKind(parallelKind);
    }
  }

  void start(ActorSystem system, long originNanos, SeededRandom random) {
    for (Fault fault : faults) {
      FaultEffect.SlowHandler slow = (FaultEffect.SlowHandler) fault.effect();
      ActorKind<Long, Long> kind = slow.isParallel() ? parallelKind : serialKind;
      ActorRef<Long, Long> target = kind.getRef(NAME);
      double nodeRate =
          slow.busyShare() * 1e9 / (double) slow.handlerNanos() / scenario.cluster().nodeCount();
      LongConsumer sender =
          scheduledNanos -> {
            long timeNanos = scheduledNanos - originNanos;
            if (timeNanos >= fault.atNanos() && timeNanos < fault.getEndNanos()) {
              system.ask(target, slow.handlerNanos(), outcome -> {});
            }
          };
      if (nodeRate > 0) {
        new ArrivalProcess(system, random, nodeRate, scenario, originNanos, sender).start();
      }
    }
  }
}
