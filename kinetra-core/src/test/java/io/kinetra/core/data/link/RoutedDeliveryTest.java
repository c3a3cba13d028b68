package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static io.kinetra.core.data.link.LinkNetwork.NODES_PER_MACHINE;
import static io.kinetra.core.data.link.LinkNetwork.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.config.Config;
import io.kinetra.core.data.link.LinkNetwork.Node;
import io.kinetra.core.model.Core;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import io.kinetra.core.wire.DataMessageType;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that travel through routers keep the guarantees of a link, and share datagrams. */
class RoutedDeliveryTest {
  private static final int NODE_COUNT = 3 * NODES_PER_MACHINE;
  private static final Config ALWAYS_ROUTED = Config.DEFAULT.with(LinkConfig.ROUTER_THRESHOLD, "0");

  /** Members of the first two machines that are no routers while all is well. */
  private static final int SENDER = NODES_PER_MACHINE - 1;

  private static final int RECEIVER = 2 * NODES_PER_MACHINE - 1;

  /** Numbers the messages of each pair, and checks their order on arrival. */
  private static final class Traffic {
    final LinkNetwork network;
    final int[] sentCounts = new int[NODE_COUNT * NODE_COUNT];
    final int[] receivedCounts = new int[NODE_COUNT * NODE_COUNT];
    long maxDelayNanos;
    boolean wasStalled;
    long remoteDatagramCount;

    Traffic(long seed, Config config) {
      network = new LinkNetwork(seed, NODE_COUNT, config);
      network.isMemoryShared = true;
      network.dropRule =
          (from, to, length) -> {
            remoteDatagramCount += from / NODES_PER_MACHINE == to / NODES_PER_MACHINE ? 0 : 1;
            return false;
          };
      for (Node node : network.nodes) {
        node.handler =
            (sender, message) -> {
              ByteBuffer content = ByteBuffer.wrap(message);
              assertThat(network.nowNanos).isLessThan(node.leaseExpiryNanos);
              assertThat(content.getInt())
                  .isEqualTo(receivedCounts[sender * NODE_COUNT + node.slot]++);
              maxDelayNanos = Math.max(maxDelayNanos, network.nowNanos - content.getLong());
            };
      }
    }

    void sendMessage(int from, int to, int length) {
      ByteBuffer message = ByteBuffer.allocate(length);
      message.putInt(sentCounts[from * NODE_COUNT + to]++).putLong(network.nowNanos);
      network.getNode(from).sendMessage(to, message.array());
    }

    void sendUniformly(int messagesPerMillisecond, int millisecondCount) {
      for (int index = 0; index < messagesPerMillisecond * millisecondCount; index++) {
        sendMessage(network.random.nextInt(NODE_COUNT), network.random.nextInt(NODE_COUNT), 100);
        network.runFor(MILLISECOND / messagesPerMillisecond);
      }
    }

    void sendSteadily(int millisecondCount) {
      for (int index = 0; index < millisecondCount / 20; index++) {
        sendMessage(SENDER, RECEIVER, 100);
        network.runFor(20 * MILLISECOND);
        wasStalled |= network.getNode(SENDER).links.isStalled(RECEIVER);
      }
    }

    long sumCounter(ToLongFunction<LinkCounters> counter) {
      return network.nodes.stream().map(node -> node.links.getCounters()).mapToLong(counter).sum();
    }

    void assertAllDelivered() {
      assertThat(Arrays.equals(receivedCounts, sentCounts)).as("every message arrived").isTrue();
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("link.seedCount", 24));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void deliversOnceAndInOrderWhileRoutersFailAndPathsChange(long seed) {
    Traffic traffic =
        new Traffic(
            seed, ALWAYS_ROUTED.with(LinkConfig.NODES_PER_ROUTER, seed % 2 == 0 ? "30" : "8"));
    LinkNetwork network = traffic.network;
    SeededRandom random = network.random;
    network.lossRate = random.nextInt(4) * 0.07;
    network.duplicationRate = random.nextInt(2) * 0.1;
    network.jitterNanos = random.nextLong(3) * random.nextLong(10 * MILLISECOND);
    List<Runnable> barrierChecks = new ArrayList<>();
    for (int step = 0; step < 4_000; step++) {
      int from = chooseSlot(random);
      int to = chooseSlot(random);
      for (int count = random.nextInt(400) == 0 ? 200 : 1; count > 0; count--) {
        traffic.sendMessage(from, to, 12 + random.nextInt(random.nextInt(30) == 0 ? 3_000 : 200));
      }
      if (random.nextInt(100) == 0) {
        barrierChecks.add(createBarrierCheck(traffic, from, to));
      }
      barrierChecks.forEach(Runnable::run);
      network.injectRandomFault(network.getNode(chooseSlot(random)));
      network.runFor(random.nextLong(3 * MILLISECOND));
    }
    network.runFor(3 * SECOND);
    network.lossRate = 0;
    network.dropRule = (from, to, length) -> false;
    network.runFor(30 * SECOND);

    traffic.assertAllDelivered();
    assertThat(traffic.sumCounter(links -> links.routedMessageCount)).isGreaterThan(500);
    assertThat(network.nodes).allMatch(node -> node.links.getNextDeadlineNanos() == Long.MAX_VALUE);
  }

  @Test
  void fillsDatagramsBetweenBusyMachinesWithDefaultSettings() {
    Traffic traffic = new Traffic(1, Config.DEFAULT);
    traffic.sendUniformly(150, 400);
    traffic.remoteDatagramCount = 0;
    traffic.maxDelayNanos = 0;

    traffic.sendUniformly(150, 500);
    long datagramCount = traffic.remoteDatagramCount;
    traffic.network.runFor(SECOND);

    traffic.assertAllDelivered();
    assertThat(datagramCount).as("datagrams for 50,000 remote messages").isLessThan(5_000);
    assertThat(traffic.maxDelayNanos).isLessThan(5 * MILLISECOND);
    assertThat(traffic.sumCounter(links -> links.routedTimeoutCount)).isZero();
  }

  @ParameterizedTest(name = "isMemoryShared={0}")
  @ValueSource(booleans = {true, false})
  void sendsDirectlyUnderLightLoadOrWithoutSharedMemory(boolean isMemoryShared) {
    Traffic traffic = new Traffic(1, Config.DEFAULT);
    traffic.network.isMemoryShared = isMemoryShared;

    traffic.sendUniformly(isMemoryShared ? 10 : 150, 300);

    assertThat(traffic.sumCounter(links -> links.routedMessageCount)).isZero();
  }

  @ParameterizedTest(name = "sendsRequests={0}")
  @ValueSource(booleans = {false, true})
  void routesRepliesOnlyOfANodeThatSendsOtherMessagesToo(boolean sendsRequests) {
    LinkNetwork network = new LinkNetwork(1, NODE_COUNT, Config.DEFAULT);
    network.isMemoryShared = true;
    Node sender = network.getNode(SENDER);

    for (int index = 0; index < 300; index++) {
      DataMessageType type =
          sendsRequests && index % 2 == 0 ? DataMessageType.ASK : DataMessageType.REPLY;
      sender.sendMessage(
          NODES_PER_MACHINE + index % NODES_PER_MACHINE, new byte[] {(byte) type.getCode()});
      network.runFor(MILLISECOND);
    }

    assertThat(sender.links.getCounters().routedMessageCount > 0).isEqualTo(sendsRequests);
  }

  @ParameterizedTest(name = "coreCount={0}")
  @ValueSource(ints = {1, 8})
  void spreadsTheTrunksOfAProcessOverMoreRouters(int coreCount) {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED.with(LinkConfig.NODES_PER_ROUTER, "30"));
    List<Member> members = new ArrayList<>();
    for (int slot = 0; slot < NODE_COUNT; slot++) {
      MemberProfile profile = MemberProfile.EMPTY.withCore(new Core(slot % coreCount, coreCount));
      members.add(
          new Member(
              slot, NodeAddress.ofIpv4(0, slot + 1), 1, slot / NODES_PER_MACHINE, false, profile));
    }
    View view = new View(2, 2, NODE_COUNT, members);
    for (Node node : traffic.network.nodes) {
      node.view = view;
      node.publishState();
    }

    traffic.sendUniformly(50, 300);

    // Each of the three machines has two trunks.
    assertThat(traffic.network.nodes)
        .filteredOn(node -> node.links.getCounters().forwardedFrameCount > 0)
        .hasSize(coreCount == 1 ? 3 : 6);
  }

  @ParameterizedTest(name = "routerSlot={0}")
  @ValueSource(ints = {1, NODES_PER_MACHINE + 1})
  void replacesAFrozenRouterWithoutAStall(int routerSlot) {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED);
    traffic.sendSteadily(1_000);
    assertThat(traffic.network.getNode(routerSlot).links.getCounters().forwardedFrameCount)
        .isPositive();

    traffic.network.getNode(routerSlot).pause(3 * SECOND);
    traffic.sendSteadily(5_000);

    traffic.assertAllDelivered();
    // The other direction notices the router after an ack delay and a stall timeout.
    assertThat(traffic.maxDelayNanos).isBetween(200 * MILLISECOND, 400 * MILLISECOND);
    assertThat(traffic.wasStalled).isFalse();
  }

  @ParameterizedTest(name = "firstPausedIndex={0}")
  @ValueSource(ints = {0, 10})
  void repeatsNothingAndKeepsItsPathsWhileAMachineOrItsNodesPause(int firstPausedIndex) {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED);
    traffic.sendUniformly(50, 300);
    for (int index = firstPausedIndex; index < NODES_PER_MACHINE; index++) {
      traffic.network.getNode(index).pause(1_500 * MILLISECOND);
    }

    traffic.sendUniformly(50, 2_500);
    traffic.network.runFor(SECOND);

    traffic.assertAllDelivered();
    long routedCount = traffic.sumCounter(links -> links.routedMessageCount);
    assertThat(routedCount).as("of about 93,300 remote messages").isGreaterThan(92_500);
    assertThat(traffic.sumCounter(links -> links.droppedFrameCount)).isZero();
    // Two routers forward each message, and at most one ack or probe for it.
    assertThat(traffic.sumCounter(links -> links.forwardedFrameCount)).isLessThan(4 * routedCount);
  }

  @Test
  void returnsToTheRoutersAlthoughTheDirectLinkIsNeverEmpty() {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED);
    traffic.network.latencyNanos = 5 * MILLISECOND;
    traffic.sendMessage(SENDER, RECEIVER, 2_000);
    for (int index = 0; index < 1_000; index++) {
      traffic.sendMessage(SENDER, RECEIVER, 100);
      traffic.network.runFor(2 * MILLISECOND);
    }
    traffic.network.runFor(SECOND);

    traffic.assertAllDelivered();
    assertThat(traffic.sumCounter(links -> links.routedMessageCount)).isEqualTo(1_000);
  }

  @Test
  void opensFewDirectLinksToASilentMachineOfALargeCluster() {
    Config config = ALWAYS_ROUTED.with(LinkConfig.RELAY, "false");
    LinkNetwork network = new LinkNetwork(1, 40 * NODES_PER_MACHINE, config);
    network.isMemoryShared = true;
    Set<List<Integer>> pairs = new HashSet<>();
    network.dropRule =
        (from, to, length) -> {
          if (to < NODES_PER_MACHINE && from % NODES_PER_MACHINE == SENDER) {
            pairs.add(List.of(from, to));
          }
          return to < NODES_PER_MACHINE;
        };
    for (int machine = 1; machine <= 10; machine++) {
      for (int to = 0; to < NODES_PER_MACHINE; to++) {
        network.getNode(machine * NODES_PER_MACHINE + SENDER).sendMessage(to, new byte[100]);
      }
    }

    network.runFor(3 * SECOND);

    assertThat(pairs).as("direct links among 300 streams").hasSizeBetween(10, 60);
  }

  @Test
  void usesTheDirectLinkWhenNoRouterReachesThePeer() {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED.with(LinkConfig.RELAY, "false"));
    traffic.network.dropRule = (from, to, length) -> to == RECEIVER && from != SENDER;

    traffic.sendSteadily(1_500);

    traffic.assertAllDelivered();
    assertThat(traffic.maxDelayNanos).isLessThan(SECOND);
  }

  @Test
  void rejectsADeadIncarnationAndContinuesAfterItsRefutation() {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED);
    Node receiver = traffic.network.getNode(RECEIVER);
    receiver.deadRefutations = Int2IntMaps.singleton(SENDER, 0);
    receiver.publishState();
    traffic.sendSteadily(1_000);
    assertThat(Arrays.stream(traffic.receivedCounts).sum()).isZero();
    assertThat(traffic.network.getNode(SENDER).links.isStalled(RECEIVER)).isTrue();

    traffic.network.getNode(SENDER).refutation = 1;
    traffic.network.getNode(SENDER).publishState();
    traffic.network.runFor(SECOND);

    traffic.assertAllDelivered();
    assertThat(receiver.lastSenderRefutation).isOne();
  }

  @ParameterizedTest(name = "replacedSlot={0}")
  @ValueSource(ints = {SENDER, RECEIVER})
  void deliversNothingOfAnEndedGenerationThatARouterHeld(int replacedSlot) {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED);
    traffic.network.getNode(1).pause(100 * MILLISECOND);
    traffic.sendMessage(SENDER, RECEIVER, 100);
    traffic.network.runFor(10 * MILLISECOND);

    int[] generations =
        IntStream.range(0, NODE_COUNT).map(slot -> slot == replacedSlot ? 2 : 1).toArray();
    for (int slot : new int[] {SENDER, RECEIVER}) {
      traffic.network.getNode(slot).view = LinkNetwork.createView(2, generations);
      traffic.network.getNode(slot).publishState();
    }
    traffic.network.runFor(2 * SECOND);

    assertThat(traffic.network.getNode(1).links.getCounters().forwardedFrameCount).isPositive();
    assertThat(Arrays.stream(traffic.receivedCounts).sum()).isZero();
  }

  @Test
  void followsALongRoundTripWithoutTimeouts() {
    Traffic traffic = new Traffic(1, ALWAYS_ROUTED);
    traffic.network.latencyNanos = 60 * MILLISECOND;
    traffic.sendSteadily(10_000);
    long timeoutCount = traffic.sumCounter(links -> links.routedTimeoutCount);

    traffic.sendSteadily(5_000);
    traffic.network.runFor(SECOND);

    traffic.assertAllDelivered();
    assertThat(traffic.sumCounter(links -> links.routedTimeoutCount)).isEqualTo(timeoutCount);
  }

  private static Runnable createBarrierCheck(Traffic traffic, int from, int to) {
    LinkLayer links = traffic.network.getNode(from).links;
    int choice = traffic.network.random.nextInt(3);
    AckBarrier barrier =
        choice == 0
            ? links.createBarrier(to, /* isUrgent= */ true)
            : choice == 1
                ? links.createBarrier(/* isUrgent= */ true)
                : links.createBarrier(/* isUrgent= */ false);
    int pair = from * NODE_COUNT + to;
    int sentCount = traffic.sentCounts[pair];
    traffic.network.schedule(30 * SECOND, () -> assertThat(barrier.isComplete()).isTrue());
    return () ->
        assertThat(!barrier.isComplete() || traffic.receivedCounts[pair] >= sentCount).isTrue();
  }

  /** Prefers the first members of each machine, which are its routers. */
  private static int chooseSlot(SeededRandom random) {
    return random.nextInt(3) * NODES_PER_MACHINE + random.nextInt(6);
  }
}
