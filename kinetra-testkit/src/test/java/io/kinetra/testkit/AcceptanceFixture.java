package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.FinalStatePolicy;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.core.actor.StoreClaim;
import io.kinetra.core.codec.WireReader;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore.Writer;
import io.kinetra.store.DeliveryFailure;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;
import io.kinetra.store.DurableKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/** Wallets on a {@link StandbyStore}, and the steps of its failover. */
abstract class AcceptanceFixture {
  static final int NAME_COUNT = 60;
  static final long READ = 0;
  static final long STOP = -1;
  static final long PAY = -2;
  static final long THROW = -3;

  final StandbyStore store = new StandbyStore();
  final Map<String, Long> lostStates = new HashMap<>();
  final List<Outcome<?>> deliveryFailures = new ArrayList<>();
  DurableKind<Long, Long, Long> definition =
      DurableKind.of("wallet", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, Wallet::new);
  ActorKind<Long, Long> kind;
  SimulatedCluster cluster;
  long seed = 1;
  int cutOffNode = -1;
  boolean isCutOff;
  int callbackExceptionCount;

  /** Whether a new stream has the epoch 0, like one of release 0.4.0. */
  boolean isStreamEpochOmitted;

  private final class Wallet implements DurableActor<Long, Long, Long> {
    @Override
    public void onMessage(
        DurableContext<Long, Long, Long> context, Long message, Reply<Long> reply) {
      if (message == STOP) {
        context.stop();
      } else if (message == THROW) {
        throw new IllegalStateException("planted");
      } else if (message == PAY) {
        if (isStreamEpochOmitted) {
          context.getLocal(StoreClaim.class, StoreClaim::new).epochNumber = 0;
        }
        context.tellDurably(kind.getRef("w0"), 5L);
      } else if (message != READ) {
        context.persist(context.getState() + message);
      }
      reply.send(context.getState());
    }

    @Override
    public Optional<Long> onStateLoss(ActorRef<Long, Long> self, Long newestState) {
      lostStates.put(self.getName(), newestState);
      return Optional.of(newestState);
    }

    @Override
    public void onDeliveryFailure(
        DurableContext<Long, Long, Long> context, DeliveryFailure failure) {
      if (callbackExceptionCount-- > 0) {
        throw new IllegalStateException("planted");
      }
      deliveryFailures.add(failure.outcome());
    }
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  void startCluster(int nodeCount) {
    startCluster(nodeCount, List.of(definition.toKind()));
  }

  /** The first of {@code kinds} is that of the wallets. */
  void startCluster(int nodeCount, List<ActorKind<Long, Long>> kinds) {
    kind = kinds.get(0);
    cluster =
        SimulatedCluster.builder(seed, nodeCount)
            .addNodeApplication(node -> store.connect(() -> isCutOff || node == cutOffNode))
            .addApplication(builder -> kinds.forEach(builder::addKind))
            .start();
    runSeconds(5);
    assertThat(askAll(10)).containsOnly(10L);
    runSeconds(1);
  }

  void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  long ask(String name, long message) {
    int node = cluster.getProcesses().get(0).getNode().getIndex();
    Outcome<Long> outcome = cluster.ask(node, kind.getRef(name), message);
    assertThat(outcome).as(name).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<Long>) outcome).value();
  }

  List<Long> askAll(long message) {
    return IntStream.range(0, NAME_COUNT).mapToObj(index -> ask("w" + index, message)).toList();
  }

  /** Leaves each wallet with 15 coins, of which the standby has 10. */
  void failPrimary() {
    store.isStandbyLagging = true;
    assertThat(askAll(5)).containsOnly(15L);
    store.isDown = true;
    runSeconds(2);
  }

  void acceptStandby() throws Exception {
    acceptStandby(/* policy= */ null);
  }

  void acceptStandby(FinalStatePolicy policy) throws Exception {
    store.promoteStandby();
    runSeconds(3);
    store.acceptStore(cluster, policy);
  }

  void stopCluster() {
    cluster.forceLeave(
        cluster.getProcesses().stream().mapToInt(node -> node.getNode().getIndex()).toArray());
    cluster.runUntil("the stop", Duration.ofSeconds(15), () -> cluster.getProcesses().isEmpty());
  }

  /** Fences the wallet's activation. */
  long readStoredCoins(int index) {
    byte[] row = store.primary.load(new Writer(kind.name(), "w" + index, Long.MAX_VALUE)).state();
    return Codecs.LONG.decode(new WireReader().wrap(row));
  }

  void assertStoredCoins(long expected) {
    stopCluster();
    for (int index = 0; index < NAME_COUNT; index++) {
      assertThat(readStoredCoins(index)).isEqualTo(expected);
    }
    assertThat(lostStates).isEmpty();
  }

  void restartNodesInTurn() {
    for (int node : new int[] {2, 1, 0}) {
      cluster.leave(node);
      cluster.runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(node));
      cluster.restart(node);
      runSeconds(8);
    }
  }
}
