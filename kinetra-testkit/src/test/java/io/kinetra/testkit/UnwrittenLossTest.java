package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.data.ledger.FinalState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies are newer than the accepted rows, and their node ends before it has opened those. */
class UnwrittenLossTest extends AcceptanceFixture {
  /** Leaves the standby with complete rows of 10 coins, and the running wallets with 15. */
  @BeforeEach
  void failPrimaryAfterRowsHaveOpened() {
    definition = definition.withReplication();
    startCluster(3);
    askAll(STOP);
    runSeconds(3);
    failPrimary();
  }

  private List<List<FinalState>> listFinalStates() {
    cluster.forceLeave(0, 1, 2);
    runSeconds(3);
    return cluster.getProcesses().stream()
        .map(process -> process.getDataLoop().listFinalStates())
        .toList();
  }

  private void restartWith(List<List<FinalState>> states) {
    cluster.crash(0, 1, 2).restart(0, 1, 2);
    IntStream.range(0, 3)
        .forEach(node -> cluster.getProcess(node).getDataLoop().addFinalStates(states.get(node)));
    runSeconds(15);
  }

  @ParameterizedTest(name = "stopCount={0}")
  @ValueSource(ints = {0, 1, 2})
  void offersTheCopyAfterStopsAndACrash(int stopCount) throws Exception {
    List<List<FinalState>> states = listFinalStates();
    restartWith(states);
    store.unsavedKind = kind.name();
    acceptStandby(/* policy= */ null);
    runSeconds(10);

    for (int index = 0; index < stopCount; index++) {
      states = listFinalStates();
      restartWith(states);
    }
    store.unsavedKind = null;
    restartWith(
        states.stream()
            .map(list -> list.stream().map(state -> state.withView(null)).toList())
            .toList());

    assertThat(askAll(READ)).containsOnly(15L);
    assertThat(lostStates).hasSize(NAME_COUNT);
  }
}
