package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.core.control.lifecycle.ControlStatus;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.sim.fabric.SimulatedProcess;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Rolls releases with different types through a cluster of two nodes. */
class MixedReleasesTest {
  record Trade(String id, long coins, String item, long count) {}

  record ReorderedTrade(String id, long count, String item, long coins) {}

  record NarrowTrade(String id, int coins) {}

  record Item(String name) {}

  record ItemWithLevel(String name, int level) {}

  record Bag(long coins, List<Item> items, Map<Item, Item> upgrades) {}

  record BagWithGems(
      long coins,
      List<ItemWithLevel> items,
      Map<ItemWithLevel, ItemWithLevel> upgrades,
      long gems) {}

  record BagWithDebt(long coins, List<Item> items, Map<Item, Item> upgrades, long debt) {}

  private static final Trade TRADE = new Trade("t", 1, "sword", 2);
  private static final ItemWithLevel SWORD = new ItemWithLevel("sword", 5);
  private static final ItemWithLevel BOW = new ItemWithLevel("bow", 7);
  private static final BagWithGems FULL_BAG =
      new BagWithGems(1, List.of(SWORD, BOW), Map.of(SWORD, BOW), 9);

  private final ActorKind<?, ?>[] kindsByNode = new ActorKind<?, ?>[2];
  private final ActorRef<Trade, String> bag = createKind(Trade.class, Bag.class).getRef("a");

  /** The state that the next message sets, or null. */
  private Object nextState;

  private <M, S> ActorKind<M, String> createKind(Class<M> messageType, Class<S> stateType) {
    return ActorKind.<M, String>of(
            "bag",
            Codecs.forType(messageType),
            Codecs.STRING,
            () ->
                new Actor<>() {
                  private S state;

                  @Override
                  public void onMessage(
                      ActorContext<M, String> context, M message, Reply<String> reply) {
                    state = nextState == null ? state : stateType.cast(nextState);
                    reply.send(String.valueOf(state));
                  }

                  @Override
                  public byte[] saveState() {
                    return Codecs.toBytes(Codecs.forType(stateType), state);
                  }

                  @Override
                  public void restoreState(byte[] bytes) {
                    state = Codecs.fromBytes(Codecs.forType(stateType), bytes);
                  }
                })
        .withActivationOnDemand();
  }

  private SimulatedCluster startCluster(SimulationRun run, ActorKind<?, ?> kind) {
    Arrays.fill(kindsByNode, kind);
    return run.buildCluster(2)
        .addNodeApplication(node -> builder -> builder.addKind(kindsByNode[node]))
        .start()
        .runUntilConverged(Duration.ofSeconds(10));
  }

  private void deploy(SimulatedCluster cluster, ActorKind<?, ?> kind, int... nodes) {
    for (int node : nodes) {
      kindsByNode[node] = kind;
      cluster
          .forceLeave(node)
          .runUntil("the drain", Duration.ofSeconds(40), () -> !cluster.isRunning(node))
          .restart(node)
          .runFor(Duration.ofSeconds(3));
    }
  }

  private String exchangeState(SimulatedCluster cluster, Object state) {
    nextState = state;
    Outcome<String> outcome = cluster.ask(0, bag, TRADE);
    return outcome instanceof Outcome.Ok<String> ok ? ok.value() : outcome.toString();
  }

  private String deployAndGetBlocker(SimulatedCluster cluster, ActorKind<?, ?> kind) {
    kindsByNode[1] = kind;
    cluster.restart(1).runFor(Duration.ofSeconds(2));
    SimulatedProcess process = cluster.getProcess(1);
    ControlStatus status =
        process.getControlLoop().getStatus(process.getClock().toLocalNanos(cluster.getNowNanos()));
    assertThat(status.state().isMember()).isFalse();
    cluster.crash(1);
    return status.blocker().describe();
  }

  @SimulationTest
  void refusesANodeThatWouldMisreadAMessageAReplyOrAMovedState(SimulationRun run) {
    ActorKind<Trade, String> kind =
        createKind(Trade.class, BagWithGems.class).withState(Codecs.forType(BagWithGems.class));
    SimulatedCluster cluster = startCluster(run, kind).leave(1).runFor(Duration.ofSeconds(3));

    assertThat(deployAndGetBlocker(cluster, createKind(ReorderedTrade.class, BagWithGems.class)))
        .contains("messages of kind 'bag'", "'coins'", "'count'");
    assertThat(
            deployAndGetBlocker(
                cluster,
                ActorKind.of(
                    "bag",
                    kind.messageCodec(),
                    Codecs.LONG,
                    () -> (context, message, reply) -> {})))
        .contains("replies of kind 'bag'", "string", "long");
    assertThat(
            deployAndGetBlocker(
                cluster,
                createKind(Trade.class, BagWithDebt.class)
                    .withState(Codecs.forType(BagWithDebt.class))))
        .contains("moved state of kind 'bag'", "'gems'", "'debt'");
  }

  @SimulationTest
  void keepsTheOutermostComponentsWhileItDiscardsNestedOnes(SimulationRun run) {
    SimulatedCluster cluster = startCluster(run, createKind(Trade.class, BagWithGems.class));
    exchangeState(cluster, FULL_BAG);

    cluster.discardNewComponents();
    deploy(cluster, createKind(NarrowTrade.class, Bag.class), 0, 1);
    exchangeState(
        cluster,
        new Bag(
            2,
            List.of(new Item("axe"), new Item("sword")),
            Map.of(new Item("sword"), new Item("bow"))));
    deploy(cluster, createKind(NarrowTrade.class, Bag.class), 0, 1);
    deploy(cluster, createKind(Trade.class, BagWithGems.class), 0, 1);

    assertThat(exchangeState(cluster, null))
        .contains("coins=2", "name=axe, level=0", "gems=9")
        .doesNotContain("level=5", "level=7");
  }

  @SimulationTest
  void mergesNoKeysEvenIfComponentsMayBeDiscarded(SimulationRun run) {
    run.allowApplicationFailures();
    BagWithGems state = new BagWithGems(1, List.of(), new LinkedHashMap<>(Map.of(SWORD, BOW)), 9);
    state.upgrades().put(new ItemWithLevel("sword", 6), SWORD);
    SimulatedCluster cluster = startCluster(run, createKind(Trade.class, BagWithGems.class));
    exchangeState(cluster, state);

    cluster.discardNewComponents();
    deploy(cluster, createKind(Trade.class, Bag.class), 0, 1, 0, 1);
    assertThat(exchangeState(cluster, null)).contains("Refused", "Bag.upgrades");
    deploy(cluster, createKind(Trade.class, BagWithGems.class), 0, 1);

    assertThat(exchangeState(cluster, null)).isEqualTo(state.toString());
  }

  @SimulationTest
  void holdsAStateWithNestedComponentsBesideNullElements(SimulationRun run) {
    run.allowApplicationFailures();
    BagWithGems state =
        new BagWithGems(1, Arrays.asList(null, SWORD, null, BOW), new LinkedHashMap<>(), 9);
    state.upgrades().put(null, SWORD);
    state.upgrades().put(BOW, null);
    SimulatedCluster cluster = startCluster(run, createKind(Trade.class, BagWithGems.class));
    exchangeState(cluster, state);

    deploy(cluster, createKind(Trade.class, Bag.class), 0, 1);
    assertThat(exchangeState(cluster, null)).contains("Refused", "state.items[].level");
    deploy(cluster, createKind(Trade.class, BagWithGems.class), 0, 1);

    assertThat(exchangeState(cluster, null)).isEqualTo(state.toString());
  }

  @SimulationTest
  void dropsAKeptComponentWhoseIndexALaterReleaseReusesOnlyOnCommand(SimulationRun run) {
    run.allowApplicationFailures();
    SimulatedCluster cluster = startCluster(run, createKind(Trade.class, BagWithGems.class));
    exchangeState(cluster, new BagWithGems(1, List.of(), Map.of(), 9));
    deploy(cluster, createKind(Trade.class, Bag.class), 0, 1);

    deploy(cluster, createKind(Trade.class, BagWithDebt.class), 0, 1);
    assertThat(exchangeState(cluster, null)).contains("Refused", "'gems'", "--discard-new");
    cluster.discardNewComponents();
    deploy(cluster, createKind(Trade.class, BagWithDebt.class), 0, 1);

    assertThat(exchangeState(cluster, null)).contains("coins=1", "debt=0");
  }

  @SimulationTest
  void refusesAWidenedIntegerThatDoesNotFit(SimulationRun run) {
    run.allowApplicationFailures();
    SimulatedCluster cluster = startCluster(run, createKind(NarrowTrade.class, Bag.class));

    assertThat(cluster.ask(0, bag, new Trade("t", 1L << 31, "", 0)))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.detail()).contains("value=2147483648 exceeds 32 bits"));
  }
}
