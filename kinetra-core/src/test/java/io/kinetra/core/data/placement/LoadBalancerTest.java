package io.kinetra.core.data.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.DataMessage;
import io.kinetra.core.wire.Load;
import io.kinetra.core.wire.PlacementMessages.LoadReport;
import io.kinetra.core.wire.PlacementMessages.LoadRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole clusters of balancers, whose actors each handle 16 messages a second. */
class LoadBalancerTest {
  private static final long ROUND_NANOS = 250_000_000;
  private static final int MESSAGES_PER_ROUND = 4;
  private static final int MOVES_PER_ROUND = 62;

  private final SeededRandom random = new SeededRandom(1);
  private final List<Node> nodes = new ArrayList<>();
  private final ArrayDeque<Runnable> network = new ArrayDeque<>();
  private LongSupplier handlerTimes = () -> 0;
  private long nowNanos;
  private long moveCount;
  private long reportCount;
  private boolean isIdle;

  private final class Node implements LoadBalancer.Peers {
    final int slot = nodes.size();
    final LoadMeter meter = new LoadMeter(nowNanos);
    final LoadBalancer balancer = new LoadBalancer(meter, this);
    int actorCount;
    long handledCount;
    long handlerNanos;
    int budget;

    void measure() {
      handledCount += isIdle ? 0 : (long) MESSAGES_PER_ROUND * actorCount;
      budget = Math.min(4 * MOVES_PER_ROUND, budget + MOVES_PER_ROUND);
      handlerNanos += handlerTimes.getAsLong();
      meter.update(
          nowNanos, new WorkCounters(handledCount, handlerNanos, handlerNanos), actorCount);
    }

    @Override
    public int getCount() {
      return nodes.size() - 1;
    }

    @Override
    public int drawSlot(boolean isUnderloaded) {
      return (slot + 1 + random.nextInt(getCount())) % nodes.size();
    }

    @Override
    public void send(int peer, DataMessage message) {
      if (message instanceof LoadReport report) {
        reportCount++;
        network.add(() -> nodes.get(peer).balancer.handleReport(nowNanos, slot, report));
      } else {
        network.add(() -> nodes.get(peer).donate(this, (LoadRequest) message));
      }
    }

    void donate(Node receiver, LoadRequest request) {
      long actorCost = meter.computeActorCost(4 * MESSAGES_PER_ROUND, 0);
      long cost = balancer.getDonationLimit(nowNanos, request);
      int count = (int) Math.max(0, Math.min(budget, cost / actorCost));
      Load moved = new Load(count * actorCost, count);
      budget -= count;
      actorCount -= count;
      receiver.actorCount += count;
      moveCount += count;
      balancer.handleDonation(nowNanos, receiver.slot, moved);
      network.add(() -> receiver.balancer.handleTransfer(nowNanos, slot, moved));
    }
  }

  private void start(int nodeCount, IntUnaryOperator actorCounts) {
    for (int slot = 0; slot < nodeCount; slot++) {
      Node node = new Node();
      node.actorCount = actorCounts.applyAsInt(slot);
      nodes.add(node);
    }
    for (int round = 0; round < 120; round++) {
      nowNanos += ROUND_NANOS;
      nodes.forEach(Node::measure);
    }
    nodes.stream()
        .filter(node -> node.actorCount == 0)
        .forEach(node -> node.balancer.handleAdmission());
  }

  private void runFor(int seconds) {
    for (int round = 0; round < 4 * seconds; round++) {
      nowNanos += ROUND_NANOS;
      nodes.forEach(Node::measure);
      nodes.forEach(node -> node.balancer.runRound(nowNanos));
      while (!network.isEmpty()) {
        network.remove().run();
      }
    }
  }

  private double getMeanCount() {
    return nodes.stream().mapToInt(node -> node.actorCount).average().orElseThrow();
  }

  @ParameterizedTest(name = "{1} of {0} nodes start empty")
  @CsvSource({"2, 1", "6, 3", "5, 1", "120, 30", "1200, 30", "1200, 420"})
  void fillsEmptyNodesWithFewMovesAndThenStops(int nodeCount, int emptyCount) {
    start(nodeCount, slot -> slot < emptyCount ? 0 : 2_500);
    double mean = getMeanCount();

    runFor(40);
    assertThat(nodes).allSatisfy(node -> assertThat(node.actorCount / mean).isBetween(0.8, 1.2));
    assertThat((double) moveCount).isLessThan(1.2 * emptyCount * mean);

    runFor(60);
    long settledCount = moveCount;
    runFor(30);
    assertThat(moveCount - settledCount).isLessThanOrEqualTo(settledCount / 100);
  }

  @Test
  void neitherMovesNorSurveysOnceAnUnevenLoadHasEnded() {
    start(3, slot -> 2_500);
    nodes.get(0).handledCount += 1_000_000;
    isIdle = true;
    for (int round = 0; round < 10; round++) {
      nowNanos += ROUND_NANOS;
      nodes.forEach(Node::measure);
    }

    runFor(60);

    assertThat(moveCount).isZero();
    assertThat(reportCount)
        .as("two probes of each node, and their answers")
        .isLessThanOrEqualTo(12);
  }

  @Test
  void ignoresHandlersThatABusyMachinePreempts() {
    handlerTimes = () -> 10_000_000 + (random.nextInt(10) == 0 ? random.nextInt(200_000_000) : 0);
    start(5, slot -> 150);
    nodes.forEach(node -> node.balancer.noteMoves(nowNanos));

    runFor(300);

    assertThat(moveCount).isZero();
  }

  @Test
  void startsNoSurveyAtThePeersOfAnOutlierThatCannotGiveLoadAway() {
    start(300, slot -> 2_500);
    Node outlier = nodes.get(0);

    for (int second = 0; second < 60; second++) {
      outlier.handledCount += 40_000;
      outlier.budget = Integer.MIN_VALUE;
      runFor(1);
    }

    assertThat(reportCount / 60.0 / nodes.size()).as("reports per node and second").isLessThan(1);
  }

  @Test
  void givesNothingToACongestedNode() {
    start(6, slot -> slot == 0 ? 500 : 2_500);

    for (int second = 0; second < 30; second++) {
      nodes.get(0).balancer.noteCongestion(nowNanos);
      runFor(1);
    }

    assertThat(nodes.get(0).actorCount).isEqualTo(500);
  }

  @Test
  void relievesANodeWithTwiceTheMean() {
    start(300, slot -> slot == 7 ? 5_000 : 2_500);

    runFor(30);

    assertThat(nodes).allSatisfy(node -> assertThat(node.actorCount).isBetween(2_500, 2_850));
  }

  @ParameterizedTest
  @CsvSource({"100", "2500"})
  void leavesARandomPlacementAloneAndSendsLittle(int meanCount) {
    int[] counts = new int[200];
    for (int i = 0; i < counts.length * meanCount; i++) {
      counts[random.nextInt(counts.length)]++;
    }
    start(counts.length, slot -> counts[slot]);

    runFor(60);

    assertThat(moveCount).isZero();
    assertThat(reportCount / 60.0 / counts.length).as("reports per node and second").isLessThan(2);
  }
}
