package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Application;
import io.kinetra.api.Outcome;
import io.kinetra.scenario.ScenarioReader;
import io.kinetra.sim.ScenarioRunner;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.SimulationOptions;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.JdbcCheckpointStore;
import io.kinetra.testkit.SimulationRun;
import io.kinetra.testkit.SimulationTest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A simulation runs an application's durable actors without opening its database. */
class SimulatedStoreTest {
  private static final Wallet.Buy PURCHASE = new Wallet.Buy(new UUID(0, 1), 5);
  private static final long EXPECTED_COINS = Wallet.NEW.coins() - PURCHASE.price();

  @TempDir Path directory;

  private JdbcCheckpointStore openStore() {
    return JdbcCheckpointStore.openEmbedded(directory.resolve("live.db"));
  }

  @Test
  void replacesTheStoreInAScenario() throws Exception {
    List<Outcome<Long>> outcomes = new ArrayList<>();
    Application game =
        builder ->
            builder
                .addKind(Wallet.KIND)
                .addStartTask(
                    system ->
                        system.schedule(
                            Duration.ofSeconds(5),
                            () -> system.ask(Wallet.KIND.getRef("a"), PURCHASE, outcomes::add)));

    ScenarioRunner.run(
        ScenarioReader.readText(
            "{duration: 10s, cluster: {nodes: 3, machines: 3}, workload: {actors: 6, rate: 2}}"),
        new SimulationOptions(1, null, List.of(openStore(), game), line -> {}));

    assertThat(directory).isEmptyDirectory();
    assertThat(outcomes).hasSize(3).allSatisfy(SimulatedStoreTest::checkBalance);
  }

  @SimulationTest(seedCount = 1)
  void replacesTheStoreInATest(SimulationRun run) {
    SimulatedCluster cluster =
        run.startCluster(3, openStore(), builder -> builder.addKind(Wallet.KIND));

    checkBalance(cluster.ask(0, Wallet.KIND.getRef("a"), PURCHASE));

    assertThat(directory).isEmptyDirectory();
  }

  @SimulationTest(seedCount = 1)
  void failsAnEffectThatCallsTheStoreDirectly(SimulationRun run) {
    SimulatedCluster cluster =
        run.startCluster(1, builder -> builder.addEffect(CheckpointStore.LOAD, openStore()::load));

    Outcome<CheckpointStore.Loaded> outcome =
        cluster.call(
            0,
            (system, callback) ->
                system.runEffect(
                    CheckpointStore.LOAD, new CheckpointStore.Writer("wallet", "a", 1), callback));

    assertThat(outcome.toString()).contains("a simulated node cannot use a JdbcCheckpointStore");
    assertThat(directory).isEmptyDirectory();
  }

  private static void checkBalance(Outcome<Long> outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Ok.class, ok -> assertThat(ok.value()).isEqualTo(EXPECTED_COINS));
  }
}
