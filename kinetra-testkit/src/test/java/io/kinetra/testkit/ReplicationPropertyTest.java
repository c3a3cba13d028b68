package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.PERSIST;
import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.testkit.ReplicatedCluster.Script;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Counters that stop, throw and move, through failures of nodes and of the store. */
class ReplicationPropertyTest {
  private static final Script STOP =
      context -> {
        REPLICATE.accept(context);
        context.stop();
      };
  private static final Script THROW =
      context -> {
        context.replicate(-1L);
        throw new IllegalStateException("planted");
      };

  private final ReplicatedCluster counters = new ReplicatedCluster();
  private final Map<String, Long> confirmedCounts = new HashMap<>();
  private final Set<String> confirmations = new HashSet<>();
  private final Set<String> lostNames = new HashSet<>();
  private final List<String> errors = new ArrayList<>();
  private List<String> names = List.of();
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private boolean isLoaded;
  private boolean hasStoreOutages;

  private void startCluster(SimulationRun run, int nodeCount) {
    run.allowApplicationFailures();
    random = run.getRandom();
    cluster =
        counters.start(
            run.buildCluster(nodeCount)
                .addApplication(
                    builder ->
                        builder.addStartTask(
                            system ->
                                system.scheduleAtFixedRate(
                                    Duration.ofMillis(25),
                                    (skipped, lateness) -> sendRequest(system)))));
    names = counters.startCounters(4 * nodeCount);
    names.forEach(name -> confirmedCounts.put(name, 1L));
    isLoaded = true;
    hasStoreOutages = random.nextBoolean();
  }

  private void sendRequest(ActorSystem system) {
    if (!isLoaded) {
      return;
    }
    if (hasStoreOutages && random.nextInt(counters.store.isDown ? 500 : 2_000) == 0) {
      counters.store.isDown = !counters.store.isDown;
    }
    String name = names.get(random.nextInt(names.size()));
    int choice = random.nextInt(200);
    Script script = choice == 0 ? THROW : choice < 4 ? STOP : choice < 10 ? PERSIST : REPLICATE;
    if (choice > 195) {
      String anchor = names.get(random.nextInt(names.size()));
      system.tell(
          counters.kind.getRef(name),
          counters.createMessage(context -> context.placeNear(counters.kind.getRef(anchor))));
    }
    long earlierCount = confirmedCounts.get(name);
    system.ask(
        counters.kind.getRef(name),
        counters.createMessage(script),
        outcome -> {
          if (outcome instanceof Outcome.Ok<Long> ok) {
            if (ok.value() <= earlierCount || !confirmations.add(name + "=" + ok.value())) {
              errors.add(name + " confirmed " + ok.value() + " after " + earlierCount);
            }
            confirmedCounts.merge(name, ok.value(), Math::max);
          } else if (isLost(outcome)) {
            lostNames.add(name);
          }
        });
  }

  private static boolean isLost(Outcome<Long> outcome) {
    return outcome instanceof Outcome.Refused<Long> refused
        && refused.reason() == Refusal.STATE_LOST;
  }

  private void checkFinalStates() {
    isLoaded = false;
    counters.store.isDown = false;
    counters.runSeconds(15);
    assertThat(errors).isEmpty();
    for (String name : names) {
      if (!isLost(counters.tryAsk(name, READ))) {
        assertThat(counters.ask(name, READ)).isGreaterThanOrEqualTo(confirmedCounts.get(name));
      } else {
        lostNames.add(name);
      }
    }
  }

  @SimulationTest(seedCount = 6)
  void neverTakesAConfirmedChangeBack(SimulationRun run) {
    startCluster(run, 3 + run.getRandom().nextInt(7));

    run.runWithRandomFaults(cluster, Duration.ofSeconds(60));

    checkFinalStates();
  }

  @SimulationTest(seedCount = 6)
  void losesNoStateWithOneNodeAtATime(SimulationRun run) {
    startCluster(run, 3 + run.getRandom().nextInt(5));

    for (int round = 0; round < 4; round++) {
      int node = random.nextInt(cluster.getNodeCount());
      Duration duration = Duration.ofMillis(random.nextInt(9_000));
      switch (random.nextInt(4)) {
        case 0 -> cluster.crash(node).runFor(duration).restart(node);
        case 1 -> cluster.pause(node).runFor(duration).resume(node);
        case 2 -> {
          cluster.isolate(node);
          cluster.runFor(duration).heal();
        }
        default -> {
          cluster.forceLeave(node).runFor(Duration.ofMillis(random.nextInt(600)));
          if (cluster.isRunning(node)) {
            cluster.crash(node);
          }
          cluster.runFor(duration).restart(node);
        }
      }
      counters.runSeconds(15);
    }

    checkFinalStates();
    assertThat(lostNames).isEmpty();
  }
}
