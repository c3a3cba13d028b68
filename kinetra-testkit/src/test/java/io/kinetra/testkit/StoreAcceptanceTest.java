package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorKind;
import io.kinetra.api.ActorRef;
import io.kinetra.api.Codecs;
import io.kinetra.api.FinalStatePolicy;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.ledger.FinalState;
import io.kinetra.core.data.ledger.LastStore;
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
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What remains of confirmed saves when an operator accepts a database that lacks them. */
class StoreAcceptanceTest {
  private static final int NAME_COUNT = 60;
  private static final long READ = 0;
  private static final long STOP = -1;
  private static final long PAY = -2;
  private static final long THROW = -3;

  private final StandbyStore store = new StandbyStore();
  private final Map<String, Long> lostStates = new HashMap<>();
  private final List<Outcome<?>> deliveryFailures = new ArrayList<>();
  private DurableKind<Long, Long, Long> definition =
      DurableKind.of("wallet", Codecs.LONG, () -> 0L, Codecs.LONG, Codecs.LONG, Wallet::new);
  private ActorKind<Long, Long> kind;
  private SimulatedCluster cluster;
  private int cutOffNode = -1;
  private boolean isCutOff;

  private final class Wallet implements DurableActor<Long, Long, Long> {
    @Override
    public void onMessage(
        DurableContext<Long, Long, Long> context, Long message, Reply<Long> reply) {
      if (message == STOP) {
        context.stop();
      } else if (message == THROW) {
        throw new IllegalStateException("planted");
      } else if (message == PAY) {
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
      deliveryFailures.add(failure.outcome());
    }
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void startCluster(int nodeCount) {
    kind = definition.toKind();
    cluster =
        SimulatedCluster.builder(1, nodeCount)
            .addNodeApplication(node -> store.connect(() -> isCutOff || node == cutOffNode))
            .addApplication(builder -> builder.addKind(kind))
            .start();
    runSeconds(5);
    assertThat(askAll(10)).containsOnly(10L);
    runSeconds(1);
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private long ask(String name, long message) {
    int node = cluster.getProcesses().get(0).getNode().getIndex();
    Outcome<Long> outcome = cluster.ask(node, kind.getRef(name), message);
    assertThat(outcome).as(name).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<Long>) outcome).value();
  }

  private List<Long> askAll(long message) {
    return IntStream.range(0, NAME_COUNT).mapToObj(index -> ask("w" + index, message)).toList();
  }

  /** Leaves each wallet with 15 coins, of which the standby has 10. */
  private void failPrimary() {
    store.isStandbyLagging = true;
    assertThat(askAll(5)).containsOnly(15L);
    store.isDown = true;
    runSeconds(2);
  }

  private void acceptStandby() throws Exception {
    acceptStandby(/* policy= */ null);
  }

  private void acceptStandby(FinalStatePolicy policy) throws Exception {
    store.promoteStandby();
    runSeconds(3);
    store.acceptStore(cluster, policy);
  }

  private void stopCluster() {
    cluster.forceLeave(
        cluster.getProcesses().stream().mapToInt(node -> node.getNode().getIndex()).toArray());
    cluster.runUntil("the stop", Duration.ofSeconds(15), () -> cluster.getProcesses().isEmpty());
  }

  private void assertStoredCoins(long expected) {
    stopCluster();
    for (int index = 0; index < NAME_COUNT; index++) {
      byte[] row = store.primary.load(new Writer("wallet", "w" + index, Long.MAX_VALUE)).state();
      assertThat(Codecs.LONG.decode(new WireReader().wrap(row))).isEqualTo(expected);
    }
    assertThat(lostStates).isEmpty();
  }

  /** The rows of a single host are complete. */
  @Test
  void savesAReplicatedActorWhoseRowIsComplete() throws Exception {
    definition = definition.withReplication();
    startCluster(1);
    failPrimary();

    acceptStandby();
    runSeconds(5);

    assertStoredCoins(15);
  }

  @ParameterizedTest(name = "isRefused={0}")
  @ValueSource(booleans = {false, true})
  void movesSavedStatesInDrainsBeforeTheAcceptance(boolean isRefused) throws Exception {
    startCluster(4);
    failPrimary();
    if (isRefused) {
      store.promoteStandby();
      runSeconds(2);
    }

    for (int node : new int[] {3, 2}) {
      cluster.leave(node);
      cluster.runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(node));
    }
    acceptStandby();
    runSeconds(5);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  /** The backups have no room for most states, whose rows are complete. */
  @Test
  void drainsReplicatedActorsWithCompleteRowsOnlyAfterTheAcceptance() throws Exception {
    definition = definition.withReplication();
    kind = definition.toKind();
    cluster =
        SimulatedCluster.builder(1, 3)
            .setConfig("replication.max_copy_size", "1KiB")
            .addApplication(store.connect(() -> false))
            .addApplication(builder -> builder.addKind(kind))
            .start();
    runSeconds(5);
    assertThat(askAll(10)).containsOnly(10L);
    runSeconds(1);
    failPrimary();

    cluster.leave(2);
    runSeconds(5);
    acceptStandby();
    cluster.runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(2));

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @Test
  void keepsTheSavesOfAnActorThatThrowsBeforeTheAcceptance() throws Exception {
    startCluster(3);
    failPrimary();
    cluster.ask(0, kind.getRef("w0"), THROW);

    acceptStandby();
    runSeconds(5);

    assertThat(ask("w0", READ)).isEqualTo(15);
  }

  /** A failed write tells the node of the outage before its next periodic step. */
  @Test
  void keepsTheSavesOfAnActorThatThrowsJustAfterTheFirstFailedCall() throws Exception {
    startCluster(1);
    store.isStandbyLagging = true;
    askAll(5);
    store.isDown = true;
    cluster.execute(0, system -> system.tell(kind.getRef("w1"), 1L));
    cluster.runFor(Duration.ofMillis(50));
    cluster.ask(0, kind.getRef("w0"), THROW);

    acceptStandby();
    runSeconds(5);

    assertThat(ask("w0", READ)).isEqualTo(15);
  }

  /** Its stream closes during the outage, which no output waits for. */
  @ParameterizedTest(name = "name={0}")
  @ValueSource(strings = {"w0", "w1"})
  void keepsTheSavesOfAnActorThatThrowsWithAnUnwrittenStream(String name) throws Exception {
    startCluster(3);
    store.isStandbyLagging = true;
    ask("w1", 5);
    ask("w1", PAY);
    cluster.runFor(Duration.ofMillis(100));
    store.isDown = true;
    runSeconds(5);
    cluster.ask(0, kind.getRef(name), THROW);

    acceptStandby();
    runSeconds(10);

    assertThat(ask(name, READ)).isEqualTo(15);
  }

  @ParameterizedTest(name = "isReplicated={0}, message={1}")
  @CsvSource({"false, " + STOP, "true, " + STOP, "true, " + THROW})
  void keepsTheSavesOfActorsThatEndBeforeTheAcceptance(boolean isReplicated, long message)
      throws Exception {
    definition = isReplicated ? definition.withReplication() : definition;
    startCluster(isReplicated ? 1 : 3); // The rows of a single host are complete.
    failPrimary();
    IntStream.range(0, NAME_COUNT)
        .forEach(index -> cluster.ask(0, kind.getRef("w" + index), message));

    acceptStandby();
    runSeconds(10);

    assertThat(cluster.lookup(0, kind.getRef("w0"))).isNotInstanceOf(Outcome.Ok.class);
    assertThat(askAll(READ)).containsOnly(15L);
  }

  @Test
  @ExpectedToFail(
      value = "K13: only the former primary and the failed host had the save, or any trace of it",
      withExceptions = AssertionError.class)
  void keepsTheSavesOfAHostThatCrashesBeforeItHasSavedAgain() throws Exception {
    startCluster(3);
    failPrimary();

    acceptStandby();
    cluster.crash(2);
    runSeconds(10);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @Test
  void passivatesNoActorBeforeTheAcceptance() throws Exception {
    definition = definition.withIdleTimeout(Duration.ofSeconds(4));
    startCluster(3);
    failPrimary();
    runSeconds(10);

    acceptStandby();
    runSeconds(10);

    assertThat(cluster.lookup(0, kind.getRef("w0"))).isNotInstanceOf(Outcome.Ok.class);
    assertThat(askAll(READ)).containsOnly(15L);
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {0, 50, 300, 900})
  void keepsTheStatesOfANodeThatStopsJustAfterTheAcceptance(int delayMillis) throws Exception {
    startCluster(3);
    failPrimary();

    acceptStandby();
    cluster.runFor(Duration.ofMillis(delayMillis)).forceLeave(2);
    runSeconds(8);

    assertStoredCoins(15);
  }

  @ParameterizedTest(name = "delayMillis={0}")
  @ValueSource(ints = {50, 300})
  void keepsTheStatesOfAClusterThatStopsJustAfterTheAcceptance(int delayMillis) throws Exception {
    startCluster(3);
    failPrimary();

    acceptStandby();
    cluster.runFor(Duration.ofMillis(delayMillis));

    assertStoredCoins(15);
  }

  @Test
  void savesTheActorsOfANodeThatForwardsItsCalls() throws Exception {
    startCluster(3);
    failPrimary();
    cutOffNode = 2;

    acceptStandby();
    runSeconds(15);

    assertStoredCoins(15);
  }

  /** The documented restore stops all nodes while the database is down. */
  @Test
  void stopsAllNodesInAnOutageAlthoughSavedStatesHaveMoved() {
    startCluster(3);
    failPrimary();
    cluster.leave(2);
    cluster.runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(2));

    stopCluster();

    store.isDown = false;
    cluster.restart(0, 1);
    runSeconds(20);
    assertThat(askAll(READ)).containsOnly(15L);
  }

  @ParameterizedTest(name = "isReplicated={0}")
  @ValueSource(booleans = {false, true})
  void reportsADurableMessageThatAStoppedSenderRepeatsAsUnknown(boolean isReplicated)
      throws Exception {
    assertUnknownAfterRepeat(isReplicated, /* isSessionStored= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "K16: a stored stream without a session does not show that it precedes an acceptance",
      withExceptions = AssertionError.class)
  void reportsARepeatAsUnknownAlthoughTheSendersRowLacksTheSession() throws Exception {
    assertUnknownAfterRepeat(/* isReplicated= */ false, /* isSessionStored= */ false);
  }

  /** The receiver's host crashes, and each delay ends at another step of the delivery. */
  @ParameterizedTest(name = "isSenderCrashed={0}")
  @ValueSource(booleans = {false, true})
  void deliversPaymentsThatFollowTheAcceptanceThroughCrashes(boolean isSenderCrashed)
      throws Exception {
    startCluster(3);
    acceptStandby();
    runSeconds(2);

    for (int delayMicros = 0; delayMicros <= 4_000; delayMicros += 500) {
      int host = findHost("w0");
      String payer =
          IntStream.range(1, NAME_COUNT)
              .mapToObj(index -> "payer" + index)
              .filter(name -> (findHost(name) == host) == isSenderCrashed)
              .findFirst()
              .orElseThrow();
      ask(payer, PAY);
      cluster.runFor(Duration.ofNanos(1_000L * delayMicros));
      cluster.crash(host);
      cluster.restart(host);
      runSeconds(6);
    }
    runSeconds(10);

    assertThat(deliveryFailures).isEmpty();
    assertThat(ask("w0", READ)).isEqualTo(10 + 9 * 5);
  }

  /** The sender's row has a stream whose session the receiver has closed since. */
  @Test
  void deliversANewPaymentOnAStreamThatTheAcceptanceHasReopened() throws Exception {
    startCluster(3);
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    ask("payer", 1);
    store.isStandbyLagging = true;
    ask("payer", STOP);
    cluster.runFor(Duration.ofMillis(100));
    store.promoteStandby();
    store.acceptStore(cluster);

    ask("payer", PAY);
    runSeconds(10);

    assertThat(deliveryFailures).isEmpty();
    assertThat(ask("w0", READ)).isEqualTo(20);
  }

  private int findHost(String name) {
    return cluster.findNode(((Outcome.Ok<Long>) cluster.ask(0, kind.getRef(name), READ)).host());
  }

  private void assertUnknownAfterRepeat(boolean isReplicated, boolean isSessionStored)
      throws Exception {
    definition = isReplicated ? definition.withReplication() : definition;
    startCluster(3);
    store.lastReplicatedName = isSessionStored ? null : "payer";
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    assertThat(ask("w0", READ)).isEqualTo(15);
    store.isStandbyLagging = true;
    ask("payer", STOP);
    runSeconds(3);

    acceptStandby();
    runSeconds(20);

    assertThat(ask("w0", READ)).isEqualTo(15);
    assertThat(deliveryFailures).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  @ExpectedToFail(
      value = "a replicated sender that has lost its state repeats the message despite the mark",
      withExceptions = AssertionError.class)
  void repeatsNoReplicatedMessageAfterRestartsBeforeTheAcceptance() throws Exception {
    definition = definition.withReplication();
    repeatsNoDurableMessageAfterRestartsBeforeTheAcceptance();
  }

  @Test
  void repeatsNoDurableMessageAfterRestartsBeforeTheAcceptance() throws Exception {
    startCluster(3);
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    store.isStandbyLagging = true;
    ask("payer", STOP);
    runSeconds(3);
    store.isDown = true;
    runSeconds(2);
    restartNodesInTurn();

    acceptStandby();
    runSeconds(20);

    assertThat(ask("w0", READ)).isEqualTo(15);
    assertThat(deliveryFailures).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  private void restartNodesInTurn() {
    for (int node : new int[] {2, 1, 0}) {
      cluster.leave(node);
      cluster.runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(node));
      cluster.restart(node);
      runSeconds(8);
    }
  }

  /** Lets another cluster take the store over, leave each wallet with 110 coins, and stop. */
  private void saveInSecondCluster() {
    SimulatedCluster first = cluster;
    try (SimulatedCluster second =
        SimulatedCluster.builder(2, 1)
            .addApplication(store.connect(() -> false))
            .addApplication(builder -> builder.addKind(kind))
            .start()) {
      cluster = second;
      runSeconds(5);
      assertThat(askAll(100)).containsOnly(110L);
      stopCluster();
    } finally {
      cluster = first;
    }
  }

  @Test
  @ExpectedToFail(
      value = "a cluster that cannot reach its store cannot tell a takeover from an outage",
      withExceptions = AssertionError.class)
  void answersNoReadAfterATakeoverThatItCannotSee() {
    startCluster(1);
    isCutOff = true;

    saveInSecondCluster();
    runSeconds(10);

    assertThat(cluster.ask(0, kind.getRef("w0"), READ)).isNotInstanceOf(Outcome.Ok.class);
  }

  /** The failovers precede the takeover if {@code hasOutage}, so their rows lack the new claims. */
  @ParameterizedTest(name = "hasOutage={0}")
  @ValueSource(booleans = {false, true})
  void overwritesNoSaveOfAClusterThatHandsTheStoreBack(boolean hasOutage) throws Exception {
    definition = definition.withReplication();
    startCluster(5);
    isCutOff = hasOutage;
    if (hasOutage) {
      cluster.crash(4);
      runSeconds(8);
    }
    saveInSecondCluster();
    isCutOff = false;
    cluster.crash(3);
    runSeconds(8);

    store.acceptStore(cluster);
    runSeconds(10);
    IntStream.range(0, NAME_COUNT).forEach(index -> cluster.ask(0, kind.getRef("w" + index), READ));
    runSeconds(5);

    assertThat(askAll(READ)).containsOnly(110L);
  }

  /** Leaves the standby with complete rows of 10 coins, and the running wallets with 15. */
  private void failPrimaryAfterRowsHaveOpened(int nodeCount) {
    definition = definition.withReplication();
    startCluster(nodeCount);
    askAll(STOP);
    runSeconds(3);
    failPrimary();
  }

  @Test
  void keepsASurvivingCopyThatIsNewerThanTheAcceptedRow() throws Exception {
    failPrimaryAfterRowsHaveOpened(2);
    cluster.crash(0);
    runSeconds(6);
    cluster.restart(0);
    runSeconds(15);

    acceptStandby();
    runSeconds(10);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @ParameterizedTest(name = "isRefusedAtStop={0}, policy={1}")
  @CsvSource({"false, KEEP", "true, KEEP", "false, DISCARD", "true, DISCARD", "false,", "true,"})
  void replacesNoFinalStateUnannounced(boolean isRefusedAtStop, FinalStatePolicy policy)
      throws Exception {
    failPrimaryAfterRowsHaveOpened(3);
    if (isRefusedAtStop) {
      store.promoteStandby();
      runSeconds(3);
    }
    restartWithFinalStates();

    acceptStandby(policy);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(policy == FinalStatePolicy.DISCARD ? 10L : 15L);
    assertThat(lostStates).hasSize(policy == FinalStatePolicy.KEEP ? 0 : NAME_COUNT);
  }

  /** No process that writes the files has ever read the store. */
  @Test
  void keepsTheFinalStatesAfterARollingRestartInTheOutage() throws Exception {
    failPrimaryAfterRowsHaveOpened(3);
    restartNodesInTurn();
    restartWithFinalStates();

    acceptStandby(FinalStatePolicy.KEEP);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(15L);
    assertThat(lostStates).isEmpty();
  }

  @Test
  void discardsTheFinalStatesOfRelease040() throws Exception {
    failPrimaryAfterRowsHaveOpened(3);
    restartWithFinalStates(
        state -> new FinalState(state.clusterId(), LastStore.NONE, null, state.remnant()));

    acceptStandby(FinalStatePolicy.DISCARD);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(10L);
  }

  private void restartWithFinalStates() {
    restartWithFinalStates(UnaryOperator.identity());
  }

  private void restartWithFinalStates(UnaryOperator<FinalState> converter) {
    cluster.forceLeave(0, 1, 2);
    runSeconds(3);
    List<List<FinalState>> states =
        cluster.getProcesses().stream()
            .map(node -> node.getDataLoop().listFinalStates().stream().map(converter).toList())
            .toList();
    cluster.crash(0, 1, 2).restart(0, 1, 2);
    IntStream.range(0, 3)
        .forEach(node -> cluster.getProcess(node).getDataLoop().addFinalStates(states.get(node)));
    runSeconds(15);
  }

  @Test
  void createsNoActorThatARestoredDatabaseLacks() throws Exception {
    definition = definition.withReplication();
    store.isStandbyLagging = true;
    startCluster(3);
    store.isDown = true;
    restartWithFinalStates();

    acceptStandby(FinalStatePolicy.DISCARD);
    runSeconds(15);

    assertThat(askAll(READ)).containsOnly(0L);
    assertThat(lostStates).isEmpty();
  }

  /** Node 2 has the file of an earlier stop, with copies whose hosts have run on. */
  @ParameterizedTest(name = "policy={0}")
  @NullSource
  @EnumSource(FinalStatePolicy.class)
  void reportsNoLossForTheOldCopiesOfAHolder(FinalStatePolicy policy) throws Exception {
    definition = definition.withReplication();
    startCluster(3);
    store.isDown = true;
    cluster.forceLeave(2);
    List<FinalState> states = cluster.getProcess(2).getDataLoop().listFinalStates();
    cluster.crash(2);
    store.isDown = false;
    runSeconds(10);
    acceptStandby(policy);
    runSeconds(5);
    assertThat(askAll(5)).containsOnly(15L);
    askAll(STOP);
    runSeconds(3);

    cluster.restart(2).getProcess(2).getDataLoop().addFinalStates(states);
    runSeconds(20);

    assertThat(askAll(READ)).containsOnly(15L);
    assertThat(lostStates).isEmpty();
  }
}
