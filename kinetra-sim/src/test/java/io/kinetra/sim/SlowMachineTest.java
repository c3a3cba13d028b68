package io.kinetra.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.verify.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overload stays on the host that has it, and ends with the excess. */
class SlowMachineTest {
  private static final int[] SLOW_NODES = {12, 13, 14, 15};
  private static final ActorKind<byte[], Long> ON_DEMAND_KIND =
      ActorKind.of(
              "on-demand",
              Codecs.BYTES,
              Codecs.LONG,
              () -> (context, message, reply) -> reply.send(0L))
          .withActivationOnDemand();

  private SimulatedCluster cluster;
  private boolean isMovable;
  private Runnable handlerWork = () -> {};

  private long seed = 1;

  private void startCluster(boolean isRouted) {
    cluster =
        SimulatedCluster.builder(seed, SlowMachineLoad.NODE_COUNT)
            .setMachineCount(4)
            .setConfig("link.router_threshold", isRouted ? "0" : "1000000000")
            .addApplication(
                builder ->
                    builder
                        .addKind(SlowMachineLoad.createKind(isMovable, handlerWork))
                        .addKind(ON_DEMAND_KIND))
            .start();
  }

  @AfterEach
  void checkInvariants() {
    cluster.close();
  }

  @ParameterizedTest(name = "isRouted={0}, excess={1}")
  @CsvSource({"true, 2", "true, 4", "true, 10", "false, 2", "false, 4", "false, 10"})
  void answersMostOfItsCapacityAndEverythingAfterwards(boolean isRouted, int excess) {
    startCluster(isRouted);
    SlowMachineLoad slow = new SlowMachineLoad(cluster, 900, SLOW_NODES);
    SlowMachineLoad others = new SlowMachineLoad(cluster, 100, 4, 9);
    slowDown(SLOW_NODES);
    double capacity = slow.measureCapacity(isRouted ? 24 : 64);

    others.setRate(500);
    slow.setRate(excess * capacity);
    double answeredPerSecond = slow.measure(Duration.ofSeconds(20)).answeredPerSecond();
    slow.setRate(capacity / 3);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(answeredPerSecond).isGreaterThan(0.7 * capacity);
    assertThat(slow.measure(Duration.ofSeconds(5)).answeredShare()).isGreaterThan(0.999);
    assertThat(others.getAnsweredShare()).isGreaterThan(0.999);
    Report report = cluster.finish();
    assertThat(report.violations()).isEmpty();
    assertThat(report.membership().evictionCount() + report.falseDeathCount()).isZero();
  }

  /** Such a node reads requests faster than it handles them, so its input does not back up. */
  @ParameterizedTest(name = "handlerNanos={0}, cpuFactor={1}, excess={2}")
  @CsvSource({"10000, 20, 3", "10000, 20, 10", "200000, 1, 3", "200000, 1, 10", "50000, 20, 10"})
  void answersMostOfItsCapacityIfHandlersAreTheLoad(long handlerNanos, int cpuFactor, int excess) {
    handlerWork = () -> cluster.getProcess(12).spendCpu(handlerNanos);
    startCluster(false);
    SlowMachineLoad load = new SlowMachineLoad(cluster, 100, 12);
    cluster.setCpuFactor(12, cpuFactor);
    double capacity = load.measureCapacity(64);

    load.setRate(excess * capacity);
    double answeredPerSecond = load.measure(Duration.ofSeconds(8)).answeredPerSecond();
    load.setRate(capacity / 3);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(answeredPerSecond).isGreaterThan(0.7 * capacity);
    assertThat(load.measure(Duration.ofSeconds(1)).answeredShare()).isGreaterThan(0.999);
  }

  @Test
  void holdsItsShareSteadyIfHandlersAreTheLoad() {
    handlerWork = () -> cluster.getProcess(12).spendCpu(200_000);
    startCluster(false);
    new SlowMachineLoad(cluster, 8, 12).setRate(15_000);
    cluster.runFor(Duration.ofSeconds(4));

    for (int sample = 0; sample < 20; sample++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(cluster.getProcess(12).getDataLoop().getStatus().links().admitShare)
          .isBetween(0.25, 0.45);
    }
  }

  /** Node 0 sends an eighth of the calls, which alone is twice its capacity. */
  @Test
  void appliesItsShareToItsOwnCalls() {
    handlerWork = () -> cluster.getProcess(0).spendCpu(200_000);
    startCluster(false);
    SlowMachineLoad load = new SlowMachineLoad(cluster, 100, 0);
    load.setRate(80_000);
    cluster.runFor(Duration.ofSeconds(4));
    long initialCount =
        cluster.getProcess(0).getDataLoop().getStatus().links().receivedMessageCount;

    double answeredPerSecond = load.measure(Duration.ofSeconds(2)).answeredPerSecond();

    long remoteCount =
        cluster.getProcess(0).getDataLoop().getStatus().links().receivedMessageCount - initialCount;
    assertThat(answeredPerSecond).isGreaterThan(0.7 * 5_000);
    assertThat(remoteCount / 2.0).isGreaterThan(0.7 * answeredPerSecond);
  }

  @ParameterizedTest(name = "lostCount={0}")
  @ValueSource(ints = {1, 3})
  void restartsTheNamesThatAnOverloadedNodeInheritsWithinSixSeconds(int lostCount) {
    handlerWork = () -> cluster.getProcess(12).spendCpu(200_000);
    startCluster(false);
    List<ActorRef<byte[], Long>> lostRefs = new ArrayList<>();
    for (int index = 0; index < 2_000; index++) {
      ActorRef<byte[], Long> ref = ON_DEMAND_KIND.getRef("lost-" + index);
      if (cluster.ask(0, ref, new byte[100]) instanceof Outcome.Ok<Long> ok
          && cluster.findNode(ok.host()) == 11) {
        lostRefs.add(ref);
      }
    }
    assertThat(lostRefs).hasSizeGreaterThan(100);
    new SlowMachineLoad(cluster, 100, 12).setRate(50_000);
    cluster.runFor(Duration.ofSeconds(2));

    cluster.crash(IntStream.range(12 - lostCount, 12).toArray());
    for (int round = 0; round < 24; round++) {
      for (ActorRef<byte[], Long> ref : List.copyOf(lostRefs)) {
        cluster.execute(
            0,
            system ->
                system.ask(
                    ref,
                    new byte[100],
                    outcome -> {
                      if (outcome instanceof Outcome.Ok) {
                        lostRefs.remove(ref);
                      }
                    }));
      }
      cluster.runFor(Duration.ofMillis(250));
    }

    assertThat(lostRefs).isEmpty();
  }

  @ParameterizedTest(name = "hotNode={0}")
  @ValueSource(ints = {12, 15})
  void oneHotNodeDoesNotCloseItsMachineEvenIfItIsTheRouter(int hotNode) {
    startCluster(true);
    SlowMachineLoad hot = new SlowMachineLoad(cluster, 900, hotNode);
    SlowMachineLoad neighbours = new SlowMachineLoad(cluster, 100, 13, 14);
    slowDown(hotNode);

    hot.setRate(3 * hot.measureCapacity(16));
    neighbours.setRate(100);

    assertThat(hot.measure(Duration.ofSeconds(10)).answeredShare()).isBetween(0.2, 0.5);
    assertThat(neighbours.getAnsweredShare()).isGreaterThan(0.999);
  }

  @ParameterizedTest(name = "isRouted={0}")
  @ValueSource(booleans = {true, false})
  void largeMessagesDoNotStarveSmallOnes(boolean isRouted) {
    startCluster(isRouted);
    SlowMachineLoad large = new SlowMachineLoad(cluster, 1 << 20, 12);
    SlowMachineLoad small = new SlowMachineLoad(cluster, 100, 12);

    large.setRate(300);
    small.setRate(2_000);

    assertThat(large.measure(Duration.ofSeconds(3)).answeredShare()).isBetween(0.2, 0.5);
    assertThat(small.getAnsweredShare()).isGreaterThan(0.999);
  }

  @Test
  void answersMostOfItsCapacityInLargeRequests() {
    for (; seed <= 8; seed++) {
      assertThat(measureSharesOfLargeRequests()).as("seed=%d", seed).allMatch(share -> share > 0.7);
      cluster.close();
    }
  }

  /** Returns the answered share of the capacity at 3, 10 and 30 times that load. */
  private List<Double> measureSharesOfLargeRequests() {
    startCluster(false);
    SlowMachineLoad load = new SlowMachineLoad(cluster, 1 << 20, 12);
    cluster.setCpuFactor(12, 20);
    double capacity = load.measureCapacity(4);

    List<Double> shares = new ArrayList<>();
    for (int excess : List.of(3, 10, 30)) {
      load.setRate(excess * capacity);
      shares.add(load.measure(Duration.ofSeconds(20)).answeredPerSecond() / capacity);
      load.setRate(0);
      cluster.runFor(Duration.ofSeconds(5));
    }
    assertThat(cluster.finish().violations()).isEmpty();
    return shares;
  }

  @Test
  void replacesARouterThatIsSlowOnAHealthyMachine() {
    startCluster(true);
    int router = IntStream.of(SLOW_NODES).boxed().min(Comparator.comparing(this::getSlot)).get();
    SlowMachineLoad neighbours =
        new SlowMachineLoad(
            cluster, 900, IntStream.of(SLOW_NODES).filter(node -> node != router).toArray());
    neighbours.setRate(1_000);

    slowDown(router);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(neighbours.measure(Duration.ofSeconds(10)).answeredShare()).isGreaterThan(0.999);
  }

  @Test
  void anOverloadedNodeTakesNoActorsAndGivesSomeAway() {
    isMovable = true;
    startCluster(false);
    SlowMachineLoad load = new SlowMachineLoad(cluster, 100, IntStream.range(0, 16).toArray());
    slowDown(12);
    load.setRate(24_000);
    int initialCount = countActors(12);

    for (int second = 0; second < 20; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(countActors(12)).isLessThanOrEqualTo(initialCount);
    }
    assertThat(countActors(12)).isLessThan(initialCount);
  }

  private int getSlot(int node) {
    return cluster.getProcess(node).getClusterState().selfSlot();
  }

  private int countActors(int node) {
    return cluster.getProcess(node).getDataLoop().getStatus().actorCount();
  }

  private void slowDown(int... nodes) {
    for (int node : nodes) {
      cluster.setCpuFactor(node, 300);
    }
  }
}
