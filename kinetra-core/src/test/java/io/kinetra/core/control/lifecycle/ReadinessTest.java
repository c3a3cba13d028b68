package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.ControlCommand;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's verdict on whether it can serve, its probation, and the reasons in the log. */
class ReadinessTest {
  @ParameterizedTest(name = "nodeCount={0} isInbound={1}")
  @CsvSource({"3,true", "3,false", "50,true", "50,false"})
  void evictsOnlyTheNodeWhoseFullSizeDatagramsAreDropped(int nodeCount, boolean isInbound) {
    ControlCluster cluster = ControlCluster.startFormed(1, nodeCount);
    cluster.rules.add(
        (from, to, datagram) ->
            datagram.length > 1_000 && (isInbound ? to : from) == 1 ? NetworkRule.DROP : 0);

    cluster.runFor(25 * SECOND);

    cluster.waitUntilConverged(0, index -> index != 1);
    assertThat(listEvictionReasons(cluster))
        .containsExactly("it reports that " + Impairment.PATHS.describe());
    cluster.rules.clear();
    cluster.waitUntilConverged(2 * SECOND);
  }

  @Test
  void keepsTheGenerationOfAnImpairedMemberThatCannotCatchUp() {
    ControlCluster cluster = ControlCluster.startFormed(1, 4);
    int generation = cluster.get(2).getState().generation();
    cluster.rules.add(
        (from, to, datagram) ->
            to == 2 && ControlCluster.describeType(datagram).equalsIgnoreCase("decision")
                ? NetworkRule.DROP
                : 0);
    cluster.get(3).crash();
    cluster.waitUntil(
        "evicted", 6 * SECOND, () -> cluster.get(0).getState().view().getMemberCount() == 3);
    cluster.get(1).crash();
    cluster.rules.add((from, to, datagram) -> datagram.length > 1_000 ? NetworkRule.DROP : 0);
    cluster.runFor(30 * SECOND);

    cluster.rules.clear();

    cluster.waitUntilConverged(10 * SECOND);
    assertThat(cluster.get(2).getState().generation()).isEqualTo(generation);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void findsTheImpairedPathsOfNearlyHalfTheNodesWithin7SecondsOfAStall(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 11);
    cluster.rules.add(
        (from, to, datagram) -> datagram.length >= 82 && to < 5 ? NetworkRule.DROP : 0);
    for (int index = 0; index < 5; index++) {
      cluster.get(index + 5).submit(new ControlCommand.ProbePeer(ControlCluster.getAddress(index)));
    }

    cluster.waitUntil(
        "impaired",
        7 * SECOND,
        () ->
            cluster.listRunning().stream()
                .allMatch(
                    process -> (process.impairment == Impairment.PATHS) == (process.index < 5)));
    cluster.waitUntilConverged(6 * SECOND, index -> index >= 5);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void evictsANodeBehindSecondsOfJitterOnce(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 3);
    cluster.rules.add(
        (from, to, datagram) -> to == 2 ? cluster.random.nextLong(3_400 * MILLISECOND) : 0);

    cluster.waitUntilConverged(14 * SECOND, index -> index != 2);
    cluster.runFor(120 * SECOND);

    cluster.waitUntilConverged(0, index -> index != 2);
    assertThat(cluster.monitor.countEvictingViews()).isEqualTo(1);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void admitsAndKeepsANodeWhoseLinksAreBarelyGood(long seed) {
    ControlCluster cluster = ControlCluster.startFormed(seed, 5);
    cluster.lossRate = 0.05;
    cluster.rules.add((from, to, datagram) -> from == 4 || to == 4 ? 499 * MILLISECOND : 0);
    cluster.get(4).pause(6 * SECOND);

    cluster.runFor(120 * SECOND);

    cluster.waitUntilConverged(SECOND);
    assertThat(listEvictionReasons(cluster)).singleElement().asString().contains("answered no");
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {60, 220, 350, 490})
  void readmitsANodeWithinAFewRoundTrips(int delayMillis) {
    ControlCluster cluster = ControlCluster.startFormed(1, 7);
    cluster.rules.add((from, to, datagram) -> delayMillis * MILLISECOND);
    NetworkRule split = cluster.split(index -> index == 6);
    cluster.runFor(15 * SECOND);

    cluster.rules.remove(split);

    cluster.waitUntilConverged(2 * SECOND + 30 * delayMillis * MILLISECOND);
  }

  @Test
  void evictsANodeWhoseDataLoopMakesProgressInEveryFifthSecondOnce() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);

    for (int second = 1; second <= 60; second++) {
      cluster.get(4).isDataLoopStuck = second % 5 != 0;
      cluster.runFor(SECOND);
    }

    cluster.waitUntilConverged(0, index -> index != 4);
    assertThat(listEvictionReasons(cluster))
        .containsExactly("it reports that " + Impairment.DATA_LOOP.describe());
  }

  @Test
  void keepsOutANodeThatStallsOnlyAsAMemberAlthoughTheLeaderChanges() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);
    cluster.get(4).isDataLoopStuck = true;
    cluster.waitUntilConverged(12 * SECOND, index -> index != 4);

    cluster.get(4).isDataLoopStuck = false;
    cluster.get(0).crash();

    assertThat(cluster.waitUntilConverged(14 * SECOND)).isGreaterThan(11 * SECOND);
  }

  @Test
  void delaysOnlyTheReturnOfANodeThatFailsAgainSoon() {
    ControlCluster cluster = ControlCluster.startFormed(1, 5);

    assertThat(measureReturnAfterPause(cluster)).isLessThan(2 * SECOND);
    assertThat(measureReturnAfterPause(cluster)).isGreaterThan(10 * SECOND);
    cluster.runFor(30 * SECOND);
    assertThat(measureReturnAfterPause(cluster)).isLessThan(2 * SECOND);
  }

  private static long measureReturnAfterPause(ControlCluster cluster) {
    cluster.get(4).pause(5 * SECOND);
    cluster.runFor(5 * SECOND);
    return cluster.waitUntilConverged(14 * SECOND);
  }

  private static List<String> listEvictionReasons(ControlCluster cluster) {
    return cluster.listRunning().stream()
        .flatMap(process -> process.evictionReasons.stream())
        .toList();
  }
}
