package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.FinalStatePolicy;
import io.kinetra.api.Outcome;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.LastStore;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

/** What an acceptance does to the copies that a recovery or a stop has left. */
class FinalStateAcceptanceTest extends AcceptanceFixture {
  /** Leaves the standby with complete rows of 10 coins, and the running wallets with 15. */
  private void failPrimaryAfterRowsHaveOpened(int nodeCount) {
    definition = definition.withReplication();
    startCluster(nodeCount);
    askAll(STOP);
    runSeconds(3);
    failPrimary();
  }

  @Test
  void keepsASurvivingCopyThatIsNewerThanTheAcceptedRow() throws Exception {
    failPrimaryAfterRowsHaveOpened(2);
    cluster.crash(0);
    runSeconds(6);
    cluster.restart(0);
    runSeconds(15);

    acceptStandby();
    runSeconds(10);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @ParameterizedTest(name = "isRefusedAtStop={0}, policy={1}")
  @CsvSource({"false, KEEP", "true, KEEP", "false, DISCARD", "true, DISCARD", "false,", "true,"})
  void replacesNoFinalStateUnannounced(boolean isRefusedAtStop, FinalStatePolicy policy)
      throws Exception {
    failPrimaryAfterRowsHaveOpened(3);
    if (isRefusedAtStop) {
      store.promoteStandby();
      runSeconds(3);
    }
    restartWithFinalStates();

    acceptStandby(policy);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(policy == FinalStatePolicy.DISCARD ? 10L : 15L);
    assertThat(lostStates).hasSize(policy == FinalStatePolicy.KEEP ? 0 : NAME_COUNT);
  }

  /** The standby has the payment in the outbox of a sender that has stopped since. */
  @Test
  void repeatsNoDurableMessageToAKeptFinalState() throws Exception {
    definition = definition.withReplication();
    startCluster(3);
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    store.isStandbyLagging = true;
    ask("payer", STOP);
    runSeconds(3);
    store.isDown = true;
    runSeconds(2);
    restartWithFinalStates();

    acceptStandby(FinalStatePolicy.KEEP);
    runSeconds(30);

    assertThat(ask("w0", READ)).isEqualTo(15);
    assertThat(deliveryFailures).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  /** No process that writes the files has ever read the store. */
  @Test
  void keepsTheFinalStatesAfterARollingRestartInTheOutage() throws Exception {
    failPrimaryAfterRowsHaveOpened(3);
    restartNodesInTurn();
    restartWithFinalStates();

    acceptStandby(FinalStatePolicy.KEEP);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(15L);
    assertThat(lostStates).isEmpty();
  }

  @Test
  void discardsTheFinalStatesOfRelease040() throws Exception {
    failPrimaryAfterRowsHaveOpened(3);
    restartWithFinalStates(
        state -> new FinalState(state.clusterId(), LastStore.NONE, null, state.remnant()));

    acceptStandby(FinalStatePolicy.DISCARD);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(10L);
  }

  private void restartWithFinalStates() {
    restartWithFinalStates(UnaryOperator.identity());
  }

  private void restartWithFinalStates(UnaryOperator<FinalState> converter) {
    cluster.forceLeave(0, 1, 2);
    runSeconds(3);
    List<List<FinalState>> states =
        cluster.getProcesses().stream()
            .map(node -> node.getDataLoop().listFinalStates().stream().map(converter).toList())
            .toList();
    cluster.crash(0, 1, 2).restart(0, 1, 2);
    IntStream.range(0, 3)
        .forEach(node -> cluster.getProcess(node).getDataLoop().addFinalStates(states.get(node)));
    runSeconds(15);
  }

  @Test
  void createsNoActorThatARestoredDatabaseLacks() throws Exception {
    definition = definition.withReplication();
    store.isStandbyLagging = true;
    startCluster(3);
    store.isDown = true;
    restartWithFinalStates();

    acceptStandby(FinalStatePolicy.DISCARD);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(0L);
    assertThat(lostStates).isEmpty();
  }

  /** Node 2 has the file of an earlier stop, with copies whose hosts have run on. */
  @ParameterizedTest(name = "policy={0}")
  @NullSource
  @EnumSource(FinalStatePolicy.class)
  void reportsNoLossForTheOldCopiesOfAHolder(FinalStatePolicy policy) throws Exception {
    definition = definition.withReplication();
    startCluster(3);
    store.isDown = true;
    cluster.forceLeave(2);
    List<FinalState> states = cluster.getProcess(2).getDataLoop().listFinalStates();
    cluster.crash(2);
    store.isDown = false;
    runSeconds(10);
    acceptStandby(policy);
    runSeconds(5);
    assertThat(askAll(5)).containsOnly(15L);
    askAll(STOP);
    runSeconds(3);

    cluster.restart(2).getProcess(2).getDataLoop().addFinalStates(states);
    runSeconds(20);

    assertThat(askAll(READ)).containsOnly(15L);
    assertThat(lostStates).isEmpty();
  }
}
