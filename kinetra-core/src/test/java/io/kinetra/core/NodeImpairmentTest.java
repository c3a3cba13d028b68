package io.kinetra.core;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorSystem;
import io.kinetra.api.Codecs;
import io.kinetra.core.actor.ApplicationCatalog;
import io.kinetra.core.config.Config;
import io.kinetra.core.control.lifecycle.ControlLoop;
import io.kinetra.core.control.lifecycle.ControlOutput;
import io.kinetra.core.data.DataOutput;
import io.kinetra.core.event.EventSink;
import io.kinetra.core.event.Impairment;
import io.kinetra.core.model.ClusterState;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.model.MemberProfile;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.NodeIdentity;
import io.kinetra.core.transport.Loop;
import io.kinetra.core.transport.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts that need both loops of a node, in an idle cluster with default settings. */
class NodeImpairmentTest {
  private static final long STEP_NANOS = 5 * MILLISECOND;
  private static final ApplicationCatalog CATALOG =
      ApplicationCatalog.of(
          List.of(
              builder ->
                  builder.addKind(
                      ActorKind.of(
                          "idle",
                          Codecs.STRING,
                          Codecs.STRING,
                          () -> (context, message, reply) -> {}))));

  private final List<Node> nodes = new ArrayList<>();
  private BiPredicate<Integer, Integer> isDataDropped = (from, to) -> false;
  private long nowNanos = SECOND;

  @ParameterizedTest(name = "nodeCount={0} blockedCount={1} isInbound={2}")
  @CsvSource({"3,1,true", "3,1,false", "9,3,true"})
  void evictsOnlyTheMachineWithABlockedDataPort(
      int nodeCount, int blockedCount, boolean isInbound) {
    startCluster(nodeCount, blockedCount);
    int healthyCount = nodeCount - blockedCount;
    List<Node> blocked = nodes.subList(healthyCount, nodeCount);
    isDataDropped =
        (from, to) -> Math.min(from, to) < healthyCount && (isInbound ? to : from) >= healthyCount;

    runFor(12 * SECOND);

    assertThat(nodes.get(0).state.view().getMemberCount()).isEqualTo(healthyCount);
    assertThat(nodes.get(0).state.fenceNanos()).isLessThan(nowNanos);
    assertThat(blocked).allMatch(node -> node.impairments.contains(Impairment.DATA_PATHS));
    for (int second = 0; second < 60; second++) {
      runFor(SECOND);
      assertThat(blocked).noneMatch(Node::hasShards);
    }
    assertThat(nodes.subList(0, healthyCount)).allMatch(node -> node.impairments.isEmpty());

    isDataDropped = (from, to) -> false;
    runFor(25 * SECOND);
    assertThat(nodes).allMatch(Node::hasShards);
  }

  @Test
  void evictsTheYoungerOfTwoMembersWithoutADataPath() {
    startCluster(2, 1);
    isDataDropped = (from, to) -> true;

    runFor(12 * SECOND);

    assertThat(nodes)
        .extracting(node -> node.state.isLeased(nowNanos))
        .containsExactly(true, false);
  }

  @Test
  void givesNoShardsToTheSecondOfTwoNodesWithABlockedDataPort() {
    evictsOnlyTheMachineWithABlockedDataPort(2, 1, true);
  }

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {4, 6, 7})
  void givesNoShardsToHalfOfTheNodesWithBlockedDataPorts(int nodeCount) {
    evictsOnlyTheMachineWithABlockedDataPort(nodeCount, nodeCount / 2, true);
  }

  @ParameterizedTest(name = "nodeCount={0} keptCount={1}")
  @CsvSource({"5,3", "4,2", "41,21", "81,54"})
  void evictsAMinorityWhoseDataPortsReachOnlyEachOther(int nodeCount, int keptCount) {
    startCluster(nodeCount, 1);
    isDataDropped = (from, to) -> from < keptCount && to >= keptCount;
    runFor(12 * SECOND);
    assertThat(nodes.get(0).state.view().getMemberCount()).isEqualTo(keptCount);
    assertThat(nodes.subList(0, keptCount)).allMatch(Node::hasShards);
    assertThat(nodes.subList(keptCount, nodeCount))
        .allMatch(node -> node.impairments.contains(Impairment.DATA_PATHS));
  }

  @ParameterizedTest(name = "groupSize={0}")
  @ValueSource(ints = {1, 2})
  void evictsNobodyIfNoDataPortReachesAQuorum(int groupSize) {
    startCluster(6, 1);
    isDataDropped = (from, to) -> from / groupSize != to / groupSize;
    assertViewStaysFor(20 * SECOND);
    isDataDropped = (from, to) -> false;
    assertViewStaysFor(10 * SECOND);
  }

  @Test
  void keepsTheHealthyMembersBesideTwoStalledLoopsAndACrash() {
    startCluster(5, 1);
    int firstGeneration = nodes.get(0).state.generation();
    int secondGeneration = nodes.get(1).state.generation();
    nodes.subList(2, 5).forEach(node -> node.dataResumeNanos = Long.MAX_VALUE);
    nodes.get(4).controlResumeNanos = Long.MAX_VALUE;
    runFor(30 * SECOND);
    assertThat(nodes.subList(0, 2))
        .extracting(node -> node.state.generation())
        .containsExactly(firstGeneration, secondGeneration);
  }

  @Test
  void keepsAMemberWhoseDataPortIsBlockedForThreeSeconds() {
    startCluster(5, 1);
    for (int index = 0; index < 8; index++) {
      isDataDropped = (from, to) -> to == 4;
      assertViewStaysFor(3 * SECOND);
      isDataDropped = (from, to) -> false;
      assertViewStaysFor(2_100 * MILLISECOND);
    }
  }

  private void assertViewStaysFor(long durationNanos) {
    int viewNumber = nodes.get(0).state.view().getNumber();
    for (long nanos = 0; nanos < durationNanos; nanos += 100 * MILLISECOND) {
      runFor(100 * MILLISECOND);
      assertThat(nodes)
          .allMatch(node -> node.state.isLeased(nowNanos))
          .allMatch(node -> node.state.view().getNumber() == viewNumber);
    }
  }

  @Test
  void readmitsAnImpairedNodeBesideAMemberThatStaysStarting() {
    startCluster(3, 1);
    Node joiner = new Node(3, 3);
    joiner.maxShardStep = 1; // An overloaded member requests no further step.
    nodes.add(joiner);
    runFor(15 * SECOND);
    assertThat(joiner.state.view().isStarting(joiner.state.selfSlot())).isTrue();
    isDataDropped = (from, to) -> to == 2;
    for (int i = 0; i < 120 && nodes.get(0).state.view().getMemberCount() == 4; i++) {
      runFor(100 * MILLISECOND);
    }
    assertThat(nodes.get(0).state.view().getMemberCount()).isEqualTo(3);

    isDataDropped = (from, to) -> false;
    runFor(30 * SECOND);

    assertThat(nodes).allMatch(Node::hasShards);
  }

  @Test
  void keepsAMemberWhoseDataPortReachesOneOther() {
    startCluster(5, 1);
    isDataDropped = (from, to) -> to == 4 && from != 2;

    assertViewStaysFor(60 * SECOND);

    assertThat(nodes).allMatch(node -> node.impairments.isEmpty());
  }

  @ParameterizedTest(name = "pauseMillis={0} runMillis={1}")
  @CsvSource({"545,35", "500,200", "700,500", "1500,500", "1500,1000", "1950,300"})
  void keepsAProcessThatPausesRepeatedly(int pauseMillis, int runMillis) {
    startCluster(5, 1);
    Node node = nodes.get(3);
    node.data.execute(nowNanos, NodeImpairmentTest::keepBusy);
    int generation = node.state.generation();

    for (int pauseCount = 0; pauseCount < 40; pauseCount++) {
      node.controlResumeNanos = nowNanos + pauseMillis * MILLISECOND;
      node.dataResumeNanos = node.controlResumeNanos;
      runFor((pauseMillis + runMillis) * MILLISECOND);
    }

    assertThat(node.state.generation()).isEqualTo(generation);
  }

  @ParameterizedTest(name = "turnMillis={0} pauseMillis={1}")
  @CsvSource({"1100,0", "1500,0", "1500,700", "1500,1490"})
  void evictsANodeWhoseDataLoopHasOnlyLongTurns(int turnMillis, int pauseMillis) {
    startCluster(5, 1);

    nodes.get(3).data.execute(nowNanos, NodeImpairmentTest::keepBusy);

    for (int millis = 0; millis < 15_000; millis += turnMillis) {
      nodes.get(3).controlResumeNanos = nowNanos + pauseMillis * MILLISECOND;
      nodes.get(3).dataResumeNanos = nowNanos + turnMillis * MILLISECOND;
      runFor(turnMillis * MILLISECOND);
    }

    assertThat(nodes.get(0).state.view().getMemberCount()).isEqualTo(4);
  }

  private static void keepBusy(ActorSystem system) {
    system.schedule(STEP_NANOS, () -> keepBusy(system));
  }

  private void startCluster(int nodeCount, int nodesPerMachine) {
    IntStream.range(0, nodeCount)
        .forEach(index -> nodes.add(new Node(index, index / nodesPerMachine)));
    nodes.get(0).sendCommand(new ControlCommand.Initialize());
    runFor(10 * SECOND);
    assertThat(nodes).allMatch(Node::hasShards);
  }

  private void runFor(long durationNanos) {
    for (long step = 0; step < durationNanos / STEP_NANOS; step++) {
      nowNanos += STEP_NANOS;
      for (Node node : nodes) {
        runTurn(node.control, node.controlInputs, node.controlResumeNanos);
        runTurn(node.data, node.dataInputs, node.dataResumeNanos);
      }
    }
  }

  private void runTurn(Loop loop, Queue<Runnable> inputs, long resumeNanos) {
    if (nowNanos >= resumeNanos) {
      while (!inputs.isEmpty()) {
        inputs.remove().run();
      }
      loop.poll(nowNanos);
    }
  }

  private static NodeAddress getAddress(int index) {
    return NodeAddress.ofIpv4(index + 1, 7400);
  }

  private final class Node implements ControlOutput, DataOutput, EventSink {
    final Queue<Runnable> controlInputs = new ArrayDeque<>();
    final Queue<Runnable> dataInputs = new ArrayDeque<>();
    final List<Impairment> impairments = new ArrayList<>();
    final ControlLoop control;
    final DataLoop data;
    ClusterState state = ClusterState.INITIAL;
    long controlResumeNanos;
    long dataResumeNanos;
    long hintCount;
    int maxShardStep = Integer.MAX_VALUE;

    Node(int index, int machineId) {
      NodeIdentity identity =
          new NodeIdentity(getAddress(index), machineId, List.of(getAddress(0)), false, index + 1)
              .withProfile(CATALOG.createProfile(MemberProfile.DEFAULT_ROLES));
      control =
          new ControlLoop(
              identity,
              Config.DEFAULT,
              new byte[0],
              createTransport(index, false),
              this,
              this,
              nowNanos);
      data =
          new DataLoop(
              identity,
              Config.DEFAULT,
              CATALOG,
              createTransport(index, true),
              this,
              this,
              () -> nowNanos,
              nowNanos);
    }

    boolean hasShards() {
      return state.isMember() && state.view().getShardStep(state.selfSlot()) > 0;
    }

    private Transport createTransport(int from, boolean isData) {
      return (destination, buffer, offset, length) -> {
        int to = destination.getIpv4() - 1;
        Node peer = nodes.get(to);
        Loop loop = isData ? peer.data : peer.control;
        byte[] copy = Arrays.copyOfRange(buffer, offset, offset + length);
        if (!isData || !isDataDropped.test(from, to)) {
          (isData ? peer.dataInputs : peer.controlInputs)
              .add(() -> loop.handleDatagram(nowNanos, getAddress(from), copy, 0, length));
        }
      };
    }

    @Override
    public void onImpairment(long timeNanos, Impairment impairment) {
      impairments.add(impairment);
    }

    @Override
    public void storeHint(byte[] hint) {
      sendCommand(new ControlCommand.ConfirmHints(++hintCount));
    }

    @Override
    public void publish(ClusterState next) {
      state = next;
      dataInputs.add(() -> data.handleClusterState(nowNanos, next));
    }

    @Override
    public void sendCommand(ControlCommand command) {
      if (command instanceof ControlCommand.RequestShards request
          && request.shardStep() > maxShardStep) {
        return;
      }
      controlInputs.add(() -> control.handleCommand(nowNanos, command));
    }

    @Override
    public void onLeft() {}

    @Override
    public void startEffect(long effectId, String effectName, byte[] input) {}
  }
}
