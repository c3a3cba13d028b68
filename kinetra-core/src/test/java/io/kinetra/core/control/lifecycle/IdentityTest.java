package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewNumbers;
import io.kinetra.core.random.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** View numbers and generations do not repeat, and rise above whatever is remembered. */
class IdentityTest {
  private static final byte[] NO_HINT = new byte[0];
  private static final Config AVAILABLE = Config.DEFAULT.with(ControlConfig.POLICY, "available");

  private static int getViewNumber(ControlCluster cluster, int index) {
    return cluster.get(index).getState().view().getNumber();
  }

  /** Recovers with nodes 0 and 1, then with the old disk of node 2; returns both view numbers. */
  private static List<Integer> recoverTwice(long seed, boolean suppliesFloor) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 3);
    cluster.monitor.isEnabled = suppliesFloor;
    cluster.runFor(SECOND);
    cluster.get(2).crash();
    IntStream.of(0, 1).forEach(index -> cluster.start(index, cluster.get(index).hint));
    cluster.get(0).confirmRecovery();
    cluster.waitUntilConverged(5 * SECOND);
    int firstNumber = getViewNumber(cluster, 0);

    cluster.get(0).crash();
    cluster.start(1, NO_HINT);
    cluster.start(2, cluster.get(2).hint);
    cluster.runFor(5 * SECOND);
    cluster.get(2).confirmRecovery(suppliesFloor ? ViewNumbers.toLowestToken(firstNumber) : 0);
    cluster.waitUntilConverged(5 * SECOND);
    return List.of(firstNumber, getViewNumber(cluster, 2));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void givesTwoRecoveriesFromOneViewDifferentNumbers(long seed) {
    assertThat(recoverTwice(seed, /* suppliesFloor= */ false)).doesNotHaveDuplicates();
    assertThat(recoverTwice(seed, /* suppliesFloor= */ true)).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void foundsANewClusterAboveTheOperatorsFloor() {
    ControlCluster cluster = new ControlCluster(1, 3, Config.DEFAULT);
    cluster.startAll();
    cluster.get(0).submit(new ControlCommand.Initialize(ViewNumbers.toLowestToken(70_000) + 5));
    cluster.waitUntilConverged(5 * SECOND);
    assertThat(cluster.listRunning()).allMatch(process -> process.getState().generation() > 70_000);
  }

  @ParameterizedTest(name = "index={0}")
  @ValueSource(ints = {0, 4})
  void raisesTheViewAboveAReportedTokenWithoutEndingAGeneration(int index) {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.lossRate = 0.05;
    int generation = cluster.get(4).getState().generation();

    cluster.get(index).submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(9_000)));
    cluster.waitUntil("raised", SECOND, () -> getViewNumber(cluster, 2) > 9_000);
    cluster.get(1).submit(new ControlCommand.RaiseTokenFloor(ViewNumbers.toLowestToken(8_000)));
    cluster.runFor(5 * SECOND);

    assertThat(getViewNumber(cluster, 4)).isEqualTo(9_001);
    assertThat(cluster.get(4).getState().generation()).isEqualTo(generation);
  }

  @Test
  void refusesAFloorThatLeavesNoViews() {
    for (long token : new long[] {-1, Long.MAX_VALUE}) {
      assertThatThrownBy(() -> new ControlCommand.RaiseTokenFloor(token))
          .hasMessageContaining("tokenFloor=" + token);
    }
  }

  @ParameterizedTest(name = "restarts={0}")
  @ValueSource(booleans = {false, true})
  void numbersEachSideOfASplitDifferentlyAndExceedsAllAfterTheMerge(boolean restarts) {
    ControlCluster cluster = new ControlCluster(1, 5, AVAILABLE).form();
    cluster.runFor(SECOND);
    cluster.split(index -> index == 3);
    cluster.split(index -> index == 4);
    if (restarts) {
      IntStream.of(3, 4).forEach(index -> cluster.start(index, cluster.get(index).hint));
    }
    cluster.runFor(25 * SECOND);
    assertThat(cluster.listRunning()).allMatch(ControlProcess::isLeased);
    List<Integer> numbers =
        IntStream.of(0, 3, 4).mapToObj(index -> getViewNumber(cluster, index)).toList();
    assertThat(numbers).doesNotHaveDuplicates();

    cluster.rules.clear();
    cluster.waitUntilConverged(20 * SECOND);

    assertThat(numbers).allMatch(number -> number < getViewNumber(cluster, 0));
  }

  @Test
  void leavesViewsAfterAHundredThousandSplits() {
    SeededRandom random = new SeededRandom(1);
    int number = 1;
    for (int i = 0; i < 100_000; i++) {
      number = ViewNumbers.jumpForSplit(number + 2, random);
    }
    assertThat(number).isLessThan(View.MAX_NUMBER - 10_000_000);
  }
}
