package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Outcome;
import io.kinetra.sim.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What remains of confirmed saves when an operator accepts a database that lacks them. */
class StoreAcceptanceTest extends AcceptanceFixture {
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

  @ParameterizedTest(name = "nodeCount={0}")
  @ValueSource(ints = {1, 3})
  void restartsTheActorsWhoseStopsTheAcceptedDatabaseLacks(int nodeCount) throws Exception {
    definition = definition.withRestartAfterHostLoss();
    startCluster(nodeCount);
    runSeconds(30);
    store.isStandbyLagging = true;
    askAll(STOP);
    runSeconds(40);
    assertThat(countRunningActors()).isZero();

    acceptStandby();
    runSeconds(10);

    assertThat(countRunningActors()).isEqualTo(NAME_COUNT);
  }

  private long countRunningActors() {
    return IntStream.range(0, NAME_COUNT)
        .filter(index -> cluster.lookup(0, kind.getRef("w" + index)) instanceof Outcome.Ok)
        .count();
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
  void keepsTheSavesOfAHostThatCrashesBeforeItHasSavedAgain() throws Exception {
    startCluster(3);
    failPrimary();

    acceptStandby();
    cluster.crash(2);
    runSeconds(10);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  /** Only the former primary and the failed host had these saves, or any trace of them. */
  @Test
  void servesNoOlderStateOfACrashedHostUntilTheOperatorGivesUpItsSaves() throws Exception {
    startCluster(3);
    List<Long> expected =
        IntStream.range(0, NAME_COUNT)
            .mapToObj(index -> findHost("w" + index) == 2 ? 10L : 15L)
            .toList();
    failPrimary();
    store.promoteStandby();
    cluster.crash(2);
    runSeconds(10);

    for (int index = 0; index < NAME_COUNT; index++) {
      if (cluster.ask(0, kind.getRef("w" + index), READ) instanceof Outcome.Ok<Long> ok) {
        assertThat(ok.value()).isEqualTo(15);
      }
    }
    store.acceptStore(cluster);
    runSeconds(10);

    assertThat(askAll(READ)).isEqualTo(expected).contains(10L, 15L);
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

  @ParameterizedTest(name = "isReplicated={0}")
  @ValueSource(booleans = {false, true})
  void reportsARepeatAsUnknownAlthoughTheSendersRowLacksTheSession(boolean isReplicated)
      throws Exception {
    assertUnknownAfterRepeat(isReplicated, /* isSessionStored= */ false);
  }

  /** Without an epoch, only the stored session id lets the receiver recognize the repeat. */
  @ParameterizedTest(name = "isReplicated={0}, hasEpoch={1}")
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void reportsARepeatAsUnknownAfterExceptionsOfTheCallback(boolean isReplicated, boolean hasEpoch)
      throws Exception {
    isStreamEpochOmitted = !hasEpoch;
    callbackExceptionCount = 2;
    assertUnknownAfterRepeat(isReplicated, /* isSessionStored= */ true);
  }

  /** The receiver's node learns of the acceptance from the member that runs its calls. */
  @ParameterizedTest(name = "isSessionStored={0}, clusterSeed={1}")
  @CsvSource({"true, 1", "true, 2", "true, 3", "false, 1", "false, 2", "false, 3"})
  void reportsARepeatAsUnknownOnANodeThatForwardsItsCalls(boolean isSessionStored, long clusterSeed)
      throws Exception {
    seed = clusterSeed;
    startCluster(3);
    cutOffNode = findHost("w0");
    runSeconds(10);
    assertUnknownAfterPayment(isSessionStored);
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
    assertUnknownAfterPayment(isSessionStored);
  }

  private void assertUnknownAfterPayment(boolean isSessionStored) throws Exception {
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

  /**
   * The seed decides whether the repeat reaches the receiver before its node has read the epoch.
   */
  @ParameterizedTest(name = "clusterSeed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void repeatsNoReplicatedMessageAfterRestartsBeforeTheAcceptance(long clusterSeed)
      throws Exception {
    seed = clusterSeed;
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

  /** Until it reaches the store, it has the inputs of an outage, in which it must answer. */
  @Test
  void answersNoReadFromItsFirstContactWithAStoreThatWasTakenOver() {
    startCluster(1);
    isCutOff = true;
    runSeconds(10);
    assertThat(askAll(READ)).as("the reads of an outage").containsOnly(10L);

    saveInSecondCluster();
    isCutOff = false;
    runSeconds(3);

    assertThat(countAnsweredReads()).isZero();
  }

  @ParameterizedTest(name = "isReplicated={0}")
  @ValueSource(booleans = {false, true})
  void answersNoReadOnANodeThatLearnsOfATakeoverOnlyFromAMember(boolean isReplicated)
      throws Exception {
    definition = isReplicated ? definition.withReplication() : definition;
    startCluster(3);
    cutOffNode = 2;
    runSeconds(10);

    saveInSecondCluster();
    runSeconds(3);
    assertThat(countAnsweredReads()).isZero();

    store.acceptStore(cluster);
    runSeconds(10);
    var unused = countAnsweredReads();
    runSeconds(5);
    assertThat(askAll(READ)).containsOnly(110L);
  }

  private long countAnsweredReads() {
    return IntStream.range(0, NAME_COUNT)
        .filter(index -> cluster.ask(0, kind.getRef("w" + index), READ) instanceof Outcome.Ok)
        .count();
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
}
