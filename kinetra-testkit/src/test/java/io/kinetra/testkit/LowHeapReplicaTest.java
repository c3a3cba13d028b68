package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import java.util.List;
import java.util.stream.IntStream;

/** Replicated actors that a node has admitted, and whose rows then find its heap low. */
class LowHeapReplicaTest {
  private static final int HOST = 2;
  private static final List<String> NAMES =
      IntStream.range(0, 100).mapToObj(index -> "a" + index).toList();

  private final ScriptedCluster actors = new ScriptedCluster();
  private int startCount;

  private void setHeapsLow(boolean isLow) {
    actors.cluster.getProcesses().forEach(process -> process.getDataLoop().setHeapLow(isLow));
  }

  private void createActors(SimulationRun run, String maxCopySize, int stateLength) {
    actors.definition = actors.definition.withReplication();
    actors.start(run.buildCluster(3).setConfig("replication.max_copy_size", maxCopySize));
    for (String name : NAMES) {
      actors.ask(
          name,
          context -> context.persist(IntStream.range(1, stateLength).asLongStream().toArray()));
    }
    actors.runSeconds(2);
  }

  private List<String> listHostedNames() {
    return NAMES.stream().filter(name -> actors.findHost(name) == HOST).toList();
  }

  /** The actors start during an outage, and every heap is low when the store is back. */
  private void startBeforeHeapsAreLow(Runnable trigger) {
    actors.startScript = context -> startCount++;
    actors.store.isDown = true;
    trigger.run();
    actors.runSeconds(3);
    setHeapsLow(true);
    actors.store.isDown = false;
    actors.runSeconds(8);
  }

  private void checkRestoresAwaitRoom(List<String> names) {
    assertThat(startCount).isZero();
    assertThat(actors.tryAsk(names.get(0), context -> {}))
        .isInstanceOfSatisfying(
            Outcome.Refused.class, refused -> assertThat(refused.detail()).contains("heap"));
    setHeapsLow(false);
    actors.runSeconds(8);
    assertThat(startCount).isEqualTo(names.size());
    assertThat(NAMES).allMatch(name -> actors.readBalance(name) == 1);
  }

  @SimulationTest(seedCount = 2)
  void restoresStoppedActorsOnlyOnceTheHeapHasRoom(SimulationRun run) {
    createActors(run, "1GiB", 2);
    NAMES.forEach(name -> actors.ask(name, context -> context.stop()));
    actors.runSeconds(2);

    startBeforeHeapsAreLow(() -> NAMES.forEach(name -> actors.tell(name, context -> {})));

    checkRestoresAwaitRoom(NAMES);
  }

  @SimulationTest(seedCount = 2)
  void takesOverStatesThatOnlyTheStoreHasOnceTheHeapHasRoom(SimulationRun run) {
    createActors(run, "64KiB", 40_000);
    List<String> names = listHostedNames();

    startBeforeHeapsAreLow(() -> actors.cluster.kill(HOST));

    checkRestoresAwaitRoom(names);
  }

  @SimulationTest(seedCount = 2)
  void passesATakenOverActorToAMemberWithRoom(SimulationRun run) {
    createActors(run, "64KiB", 40_000);
    List<String> names = listHostedNames();
    startBeforeHeapsAreLow(() -> actors.cluster.kill(HOST));

    actors.cluster.restart(HOST);
    actors.runSeconds(25);

    assertThat(names).isNotEmpty().allMatch(name -> actors.findHost(name) == HOST);
    assertThat(NAMES).allMatch(name -> actors.readBalance(name) == 1);
  }
}
