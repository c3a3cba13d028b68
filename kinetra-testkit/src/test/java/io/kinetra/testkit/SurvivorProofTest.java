package io.kinetra.testkit;

import static io.kinetra.testkit.ReplicatedCluster.READ;
import static io.kinetra.testkit.ReplicatedCluster.REPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.data.ledger.CopyHeader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.FinalView;
import io.kinetra.core.data.ledger.PendingProof;
import io.kinetra.core.data.ledger.Remnant;
import io.kinetra.core.data.replica.ReplicaRecord;
import io.kinetra.scenario.DiskState;
import io.kinetra.sim.ClusterBuilder;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.DurableKind;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes exit before any holder is demoted, so only their files together prove the states. */
class SurvivorProofTest {
  private static final int NODE_COUNT = 5;

  private final ReplicatedCluster counters = new ReplicatedCluster();
  private final Map<Integer, List<FinalState>> statesByNode = new HashMap<>();
  private SimulatedCluster cluster;
  private List<String> names;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void startCounters() {
    startCounters(SimulatedCluster.builder(1, NODE_COUNT));
  }

  private void startCounters(ClusterBuilder builder) {
    cluster = counters.start(builder);
    names = counters.startCounters(50);
    counters.runSeconds(1);
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
  }

  private int[] listRunningNodes() {
    return IntStream.range(0, NODE_COUNT).filter(cluster::isRunning).toArray();
  }

  private List<FinalState> listFinalStates(int node) {
    return cluster.getProcess(node).getDataLoop().listFinalStates();
  }

  private int[] listHolders(int host) {
    var state = cluster.getProcess(host).getClusterState();
    return state.view().getPair(state.selfSlot()).holders().stream()
        .mapToInt(holder -> cluster.findNode(state.view().getHostName(holder.slot())))
        .toArray();
  }

  private void exitNodes(int... nodes) {
    for (int node : nodes) {
      statesByNode.put(node, listFinalStates(node));
      cluster.crash(node);
    }
  }

  private void restartNodes(int... nodes) {
    for (int node : nodes) {
      cluster.restart(node).getProcess(node).getDataLoop().addFinalStates(statesByNode.get(node));
    }
  }

  /** Returns during the fence of the recovery, before any row is written. */
  private void restartCluster() {
    int[] nodes = listRunningNodes();
    exitNodes(nodes);
    restartNodes(nodes);
    cluster.runUntil(
        "the recovery",
        Duration.ofSeconds(10),
        () -> cluster.getProcesses().stream().allMatch(node -> node.getClusterState().isMember()));
    counters.runSeconds(1);
  }

  private void assertStates(long expected) {
    assertThat(names).isNotEmpty();
    names.forEach(name -> assertThat(counters.ask(name, READ)).as(name).isEqualTo(expected));
  }

  /** Leaves {@code host}'s counters at 3, of which only the returned holder has a copy. */
  private int replicateToOneHolder(int host) {
    int[] holders = listHolders(host);
    names = counters.listHostedNames(host);
    cluster.pause(holders[1]);
    int message = counters.createMessage(REPLICATE);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    cluster.execute(
        host,
        system ->
            names.forEach(name -> system.ask(counters.kind.getRef(name), message, outcomes::add)));
    cluster.runFor(Duration.ofMillis(20));
    assertThat(outcomes).hasSameSizeAs(names).allMatch(Outcome.Ok.class::isInstance);
    return holders[0];
  }

  @ParameterizedTest(name = "isStoreDown={0}")
  @ValueSource(booleans = {false, true})
  void continuesFromTheNewerCopyIfAHostCrashesAfterTheRestart(boolean isStoreDown) {
    startCounters();
    replicateToOneHolder(4);
    restartCluster();
    counters.store.isDown = isStoreDown;
    counters.runSeconds(isStoreDown ? 20 : 0);

    cluster.crash(4);
    counters.runSeconds(10);
    counters.store.isDown = false;
    counters.runSeconds(15);

    assertStates(3);
  }

  @Test
  void reportsALossIfAHostAndItsCurrentHolderCrashAfterTheRestart() {
    startCounters();
    int holder = replicateToOneHolder(4);
    restartCluster();

    cluster.crash(4, holder);
    counters.runSeconds(25);

    assertLosses();
  }

  /** The host has demoted its holders. It and the lagging holder have many other rows to write. */
  @Test
  void keepsTheNewerCopyWhileTheHostsProvenStateAwaitsTheStore() {
    crashHostWithProvenStates(UnaryOperator.identity());
  }

  /** The lagging holder's proof counts the other holder as a survivor. */
  @Test
  void keepsANewerCopyWithoutAProofWhileTheHostsProvenStateAwaitsTheStore() {
    crashHostWithProvenStates(
        state -> replaceRemnant(state, state.remnant().withoutConditionalProof()));
  }

  private static FinalState replaceRemnant(FinalState state, Remnant remnant) {
    return new FinalState(state.clusterId(), state.store(), state.view(), remnant);
  }

  private void crashHostWithProvenStates(UnaryOperator<FinalState> currentCopyMapper) {
    startCounters();
    int laggingHolder = listHolders(4)[1];
    int holder = replicateToOneHolder(4);
    exitNodes(listRunningNodes());
    statesByNode.put(holder, statesByNode.get(holder).stream().map(currentCopyMapper).toList());
    statesByNode.put(4, statesByNode.get(4).stream().map(this::toProven).toList());
    prependStates(4, Remnant.Source.PROVEN);
    prependStates(laggingHolder, Remnant.Source.DOUBTFUL);
    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(3); // The nodes read the store's epoch during the recovery's fence.
    counters.store.isReadOnly = true;
    counters.runSeconds(10);

    cluster.crash(4);
    counters.runSeconds(10);
    counters.store.isReadOnly = false;
    counters.runSeconds(15);

    assertStates(3);
  }

  /** Adds more states than {@code node} writes at a time. */
  private void prependStates(int node, Remnant.Source source) {
    FinalState first = statesByNode.get(node).get(0);
    List<FinalState> states = new ArrayList<>();
    for (int index = 0; index < 4_200; index++) {
      ActorKey key = ActorKey.of(counters.kind.name(), "other-" + node + "-" + index);
      Remnant remnant = new Remnant(key, first.remnant().record(), source);
      states.add(new FinalState(first.clusterId(), first.store(), first.view(), remnant));
    }
    states.addAll(statesByNode.get(node));
    statesByNode.put(node, states);
  }

  private FinalState toProven(FinalState state) {
    Remnant remnant = state.remnant().withSource(Remnant.Source.PROVEN);
    return names.contains(remnant.key().getName())
        ? new FinalState(state.clusterId(), state.store(), state.view(), remnant)
        : state;
  }

  @Test
  void reportsALossIfTheCurrentHolderRestartsWithoutTheKind() {
    DurableKind<Long, Integer, Long> other =
        DurableKind.of(
            "other",
            Codecs.LONG,
            () -> 0L,
            Codecs.forType(Integer.class),
            Codecs.LONG,
            () -> (context, message, reply) -> reply.send(0L));
    startCounters(
        SimulatedCluster.builder(1, NODE_COUNT)
            .addApplication(builder -> builder.addKind(other.withReplication().toKind())));
    int holder = replicateToOneHolder(4);
    exitNodes(listRunningNodes());

    statesByNode.put(4, List.of());
    restartNodes(IntStream.range(0, NODE_COUNT).filter(node -> node != holder).toArray());
    counters.hasKind = false;
    restartNodes(holder);
    counters.hasKind = true;
    counters.runSeconds(30);

    assertLosses();
  }

  /** The files stand for a move whose successor has left no copy. */
  @Test
  void reportsALossIfOnlyADiscardRecordIsNewerThanACopy() {
    startCounters();
    int holder = listHolders(4)[0];
    names = counters.listHostedNames(4);
    exitNodes(listRunningNodes());
    statesByNode.put(holder, statesByNode.get(holder).stream().map(this::toDiscarded).toList());

    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(30);

    assertLosses();
  }

  @Test
  void reportsALossIfTheHolderOfADiscardRecordHasNoProof() {
    startCounters();
    int holder = listHolders(4)[0];
    names = counters.listHostedNames(4);
    exitNodes(listRunningNodes());
    FinalView last = statesByNode.get(holder).get(0).view();
    PendingProof failed = new PendingProof(last.view(), IntList.of(), IntList.of());
    FinalView view = new FinalView(last.view(), last.address(), List.of(failed));
    statesByNode.put(
        holder,
        statesByNode.get(holder).stream()
            .map(this::toDiscarded)
            .map(
                state ->
                    new FinalState(
                        state.clusterId(), state.store(), view, state.remnant(), false, 1))
            .toList());

    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(30);

    assertLosses();
  }

  @Test
  void keepsTheDiscardRecordsOfASourceWhileAHolderLacksThem() {
    startCounters();
    cluster.leave(4);
    for (int step = 0; step < 100_000 && !hasHostsDiscard(4); step++) {
      cluster.runFor(Duration.ofNanos(10_000));
    }

    assertThat(hasHostsDiscard(4)).isTrue();
  }

  private boolean hasHostsDiscard(int node) {
    return cluster.isRunning(node)
        && listFinalStates(node).stream()
            .map(FinalState::remnant)
            .anyMatch(
                remnant ->
                    remnant.source() == Remnant.Source.HOST
                        && remnant.getUse() == CopyHeader.Use.DISCARD);
  }

  /** The files stand for a holder that has seen a removal, and missed its own from a pair. */
  @Test
  void reportsALossIfOnlyAFormerHolderHasACopy() {
    startCounters();
    int holder = listHolders(4)[0];
    int holderSlot = cluster.getProcess(holder).getClusterState().selfSlot();
    names = counters.listHostedNames(4);
    exitNodes(listRunningNodes());
    statesByNode.replaceAll(
        (node, states) ->
            states.stream()
                .filter(state -> node == holder || !names.contains(state.remnant().key().getName()))
                .map(state -> node == holder ? withHostSlot(state, holderSlot) : state)
                .toList());

    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(30);

    assertLosses();
  }

  private static FinalState withHostSlot(FinalState state, int hostSlot) {
    Remnant copy = state.remnant();
    return replaceRemnant(
        state, Remnant.ofHolder(copy.key(), copy.record(), true, Remnant.NO_SLOT, hostSlot));
  }

  private FinalState toDiscarded(FinalState state) {
    ReplicaRecord copy = state.remnant().record();
    byte[] metadata = new CopyHeader(CopyHeader.Use.DISCARD, 0).encode();
    ReplicaRecord record =
        new ReplicaRecord(copy.token(), copy.sequence() + 1, metadata, new byte[0]);
    Remnant remnant = new Remnant(state.remnant().key(), record, Remnant.Source.TAKER);
    return new FinalState(state.clusterId(), state.store(), state.view(), remnant);
  }

  private void assertLosses() {
    assertThat(names).isNotEmpty();
    for (String name : names) {
      assertThat(counters.tryAsk(name, READ))
          .isInstanceOfSatisfying(
              Outcome.Refused.class,
              refused -> assertThat(refused.reason()).isEqualTo(Refusal.STATE_LOST));
    }
  }

  /** Its removal has reached the heirs, whose indexes have not reached each other. */
  @Test
  void continuesIfTheHeirsOfACrashedHostExitDuringTheirExchange() {
    startCounters();
    int[] heirs = listHolders(4);
    names = counters.listHostedNames(4);
    cluster.crash(4);
    for (int step = 0; step < 100_000 && !hasExchangingHeirs(heirs); step++) {
      cluster.runFor(Duration.ofNanos(50_000));
    }
    cluster.pause(heirs).runFor(Duration.ofMillis(20));
    assertThat(hasExchangingHeirs(heirs)).isTrue();

    restartCluster();
    counters.runSeconds(25);

    assertStates(2);
  }

  private boolean hasExchangingHeirs(int[] heirs) {
    return Arrays.stream(heirs)
        .allMatch(
            heir ->
                cluster.getProcess(heir).getClusterState().view().getMemberCount() < NODE_COUNT
                    && listFinalStates(heir).stream()
                        .anyMatch(state -> state.remnant().otherHeirSlot() != Remnant.NO_SLOT));
  }

  @Test
  void continuesIfTwoHostsHaveMissedAnAdmission() {
    startCounters();
    cluster.leave(4).runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(4));
    counters.runSeconds(15);
    cluster.pause(3).restart(4);
    cluster.runUntil(
        "the admission",
        Duration.ofSeconds(5),
        () -> cluster.getProcess(4).getClusterState().isMember());

    restartCluster();
    counters.runSeconds(25);

    assertStates(2);
  }

  private void drainLastNode() {
    cluster.leave(4).runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(4));
    counters.runSeconds(15);
  }

  @Test
  void continuesIfAHostCrashesAndItsHolderHasMissedAnAdmission() {
    startCounters();
    drainLastNode();
    int laggingHolder = listHolders(3)[1];
    replicateToOneHolder(3);
    admitWithout(4, DiskState.EMPTY, laggingHolder);
    exitNodes(listRunningNodes());
    statesByNode.put(3, List.of());

    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(25);

    assertStates(3);
  }

  @Test
  void continuesIfBothHeirsHaveMissedTheRemovalOfTheirHost() {
    startCounters(SimulatedCluster.builder(1, 7));
    int[] heirs = listHolders(4);
    names = counters.listHostedNames(4);
    cluster.crash(4);
    admitWithout(4, DiskState.INTACT, heirs);
    int[] nodes = IntStream.range(0, 7).filter(cluster::isRunning).toArray();

    exitNodes(nodes);
    restartNodes(nodes);
    counters.runSeconds(25);

    assertStates(2);
  }

  /** Starts {@code node}, and admits it in a view that {@code pausedNodes} miss. */
  private void admitWithout(int node, DiskState disk, int... pausedNodes) {
    cluster.pause(pausedNodes).restart(disk, node);
    cluster.runUntil(
        "the admission",
        Duration.ofSeconds(5),
        () -> cluster.getProcess(node).getClusterState().isMember());
    cluster.runFor(Duration.ofMillis(20));
  }

  /** The new process at the host's address has survived, but lacks the host's memory. */
  @Test
  void reportsALossIfALaggingHolderHasMissedTheRestartOfItsHost() {
    startCounters();
    int laggingHolder = listHolders(4)[1];
    int holder = replicateToOneHolder(4);
    cluster.crash(4);
    admitWithout(4, DiskState.INTACT, laggingHolder);
    exitNodes(listRunningNodes());
    statesByNode.put(holder, List.of());

    restartNodes(0, 1, 2, 3, 4);
    counters.runSeconds(30);

    assertLosses();
  }

  /** Only the current holder sees the eviction of the lagging one, which has answered the seal. */
  @Test
  void reportsALossUnderWireVersion6IfTheLaggingHolderJoinsLate() {
    startCounters(SimulatedCluster.builder(1, NODE_COUNT).setConfig("wire.max_version", "6"));
    int laggingHolder = listHolders(4)[1];
    replicateToOneHolder(4);
    counters.store.isDown = true;
    exitNodes(listRunningNodes());
    statesByNode.put(4, List.of());
    restartNodes(0, 1, 2, 3, 4);
    for (int step = 0; step < 1_000_000 && !hasMember(); step++) {
      cluster.runFor(Duration.ofNanos(10_000));
    }
    assertThat(hasMember()).isTrue();
    assertThat(cluster.getProcess(laggingHolder).getClusterState().isMember()).isFalse();

    cluster.isolate(laggingHolder);
    counters.runSeconds(8);
    cluster.heal();
    counters.runSeconds(10);
    counters.store.isDown = false;
    counters.runSeconds(25);

    assertLosses();
  }

  @Test
  @ExpectedToFail(
      value = "K8: under wire version 6, no survivors' proof outlasts a stop",
      withExceptions = AssertionError.class)
  void continuesAfterAStopOfAllNodesUnderWireVersion6() {
    startCounters(SimulatedCluster.builder(1, NODE_COUNT).setConfig("wire.max_version", "6"));

    restartCluster();
    counters.runSeconds(25);

    assertStates(2);
  }

  private boolean hasMember() {
    return cluster.getProcesses().stream().anyMatch(node -> node.getClusterState().isMember());
  }

  /** Returns the holder with the newest copies of node 4, after stops in one outage. */
  private int restartClusterRepeatedly(int restartCount) {
    startCounters();
    int holder = replicateToOneHolder(4);
    counters.store.isDown = true;
    for (int index = 0; index < restartCount; index++) {
      restartCluster();
      counters.runSeconds(6);
    }
    return holder;
  }

  @ParameterizedTest(name = "restartCount={0}")
  @ValueSource(ints = {2, 3})
  void continuesIfAHostCrashesAfterSeveralStopsInOneOutage(int restartCount) {
    restartClusterRepeatedly(restartCount);

    cluster.crash(4);
    counters.runSeconds(10);
    counters.store.isDown = false;
    counters.runSeconds(15);

    assertStates(3);
  }

  /** Each recovery alone has a single failure. */
  @Test
  void reportsALossIfAHostAndItsCurrentHolderFailInSuccessiveStops() {
    int holder = restartClusterRepeatedly(1);
    for (int failedNode : new int[] {4, holder}) {
      exitNodes(listRunningNodes());
      statesByNode.put(failedNode, List.of());
      restartNodes(0, 1, 2, 3, 4);
      counters.runSeconds(15);
    }

    counters.store.isDown = false;
    counters.runSeconds(15);

    assertLosses();
  }

  /** The processes that survive both recoveries keep the first one's proof in memory. */
  @Test
  void continuesAfterASecondRecoveryInOneOutage() {
    cluster = counters.start(SimulatedCluster.builder(1, 2));
    names = counters.startCounters(20);
    counters.runSeconds(1);
    counters.store.isDown = true;
    names.forEach(name -> assertThat(counters.ask(name, REPLICATE)).isEqualTo(2));
    exitNodes(0, 1);
    restartNodes(0, 1);
    counters.runSeconds(15);

    int oldestSlot = cluster.getProcess(0).getClusterState().view().getOldestSlot();
    int oldest = cluster.getProcess(0).getClusterState().selfSlot() == oldestSlot ? 0 : 1;
    cluster.crash(oldest).restart(oldest);
    counters.runSeconds(15);
    counters.store.isDown = false;
    counters.runSeconds(15);

    assertStates(2);
  }
}
