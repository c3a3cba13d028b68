package io.kinetra.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.Actor;
import io.kinetra.api.ActorContext;
import io.kinetra.api.ActorKind;
import io.kinetra.api.Cancellable;
import io.kinetra.api.Codecs;
import io.kinetra.api.Outcome;
import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.store.Checkpoints;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Saves that only the memory of a running node still has when an older database is accepted. */
class RetainedSavesTest extends AcceptanceFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private boolean isMovable = true;

  /** Restores in every start, so that a move carries nothing of its own. */
  private final class PlainWallet implements Actor<Long, Long> {
    private Checkpoints<Long> checkpoints;
    private long coins;

    @Override
    public void onStart(ActorContext<Long, Long> context, StartReason reason) {
      checkpoints = new Checkpoints<>(context, Codecs.LONG);
      Cancellable hold = context.holdMessages();
      checkpoints.restore(
          saved -> {
            coins = saved.orElse(0L);
            hold.cancel();
          });
    }

    @Override
    public void onMessage(ActorContext<Long, Long> context, Long message, Reply<Long> reply) {
      if (message == STOP) {
        context.stop();
      }
      if (message <= READ) {
        reply.send(coins);
      } else {
        long total = coins += message;
        checkpoints.save(total, isDurable -> reply.send(isDurable ? total : -1));
      }
    }

    @Override
    public byte[] saveState() {
      return isMovable ? new byte[0] : null;
    }

    @Override
    public void restoreState(byte[] state) {}
  }

  /** A simulated node renews no record, so the polls of a durable kind show it the refusal. */
  private void startCluster(boolean isPlain) {
    ActorKind<Long, Long> plain =
        ActorKind.of("plain", Codecs.LONG, Codecs.LONG, PlainWallet::new).withActivationOnDemand();
    startCluster(3, isPlain ? List.of(plain, definition.toKind()) : List.of(definition.toKind()));
  }

  private void refuseStandby() {
    failPrimary();
    store.promoteStandby();
    runSeconds(2);
  }

  /** Starts a successor of each lost actor, whose restore then races with any later write. */
  private void tellAll() {
    cluster.execute(
        0,
        system ->
            IntStream.range(0, NAME_COUNT)
                .forEach(index -> system.tell(kind.getRef("w" + index), READ)));
    runSeconds(2);
  }

  private void evictAndReadmitHost() {
    cluster.isolate(2);
    runSeconds(12);
    tellAll();
    cluster.heal().runUntilConverged(TIMEOUT);
    runSeconds(2);
  }

  private void drainHost(int node) {
    cluster.leave(node);
    cluster.runUntil("the drain", Duration.ofSeconds(15), () -> !cluster.isRunning(node));
  }

  private List<Long> acceptAndReadAll() throws Exception {
    store.acceptStore(cluster);
    runSeconds(5);
    return askAll(READ);
  }

  @ParameterizedTest(name = "isPlain={0}")
  @ValueSource(booleans = {false, true})
  void keepsTheSavesOfAHostThatIsEvictedBeforeTheAcceptance(boolean isPlain) throws Exception {
    startCluster(isPlain);
    refuseStandby();

    evictAndReadmitHost();

    assertThat(acceptAndReadAll()).containsOnly(15L);
  }

  @ParameterizedTest(name = "isPlain={0}, isDrained={1}")
  @CsvSource({"true, false", "true, true", "false, true"})
  void keepsTheSavesOfAHostThatCrashesJustAfterTheAcceptance(boolean isPlain, boolean isDrained)
      throws Exception {
    startCluster(isPlain);
    refuseStandby();
    if (isDrained) {
      drainHost(1);
      cluster.restart(1);
    }
    runSeconds(isDrained ? 25 : 1);

    store.acceptStore(cluster);
    cluster.crash(2);
    runSeconds(10);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @Test
  @ExpectedToFail(
      value = "K13: the acceptance does not wait until the nodes have collected the running states",
      withExceptions = AssertionError.class)
  void keepsTheSavesOfAHostThatCrashesAfterAnImmediateAcceptance() throws Exception {
    startCluster(/* isPlain= */ false);
    failPrimary();
    store.promoteStandby();

    store.acceptStore(cluster);
    cluster.crash(2);
    runSeconds(10);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @Test
  @ExpectedToFail(
      value = "a drain passes the retained saves to no other node, and only reports them",
      withExceptions = AssertionError.class)
  void keepsTheRetainedSavesOfAHostThatStopsBeforeTheAcceptance() throws Exception {
    startCluster(/* isPlain= */ false);
    refuseStandby();
    evictAndReadmitHost();

    drainHost(2);

    assertThat(acceptAndReadAll()).containsOnly(15L);
  }

  @Test
  @ExpectedToFail(
      value = "a node that reaches neither the members nor the store cannot write its states",
      withExceptions = AssertionError.class)
  void keepsTheSavesOfAHostThatIsCutOffDuringTheAcceptance() throws Exception {
    startCluster(/* isPlain= */ false);
    failPrimary();
    cutOffNode = 2;
    cluster.isolate(2);
    runSeconds(12);

    acceptStandby();
    tellAll();
    cutOffNode = -1;
    cluster.heal().runUntilConverged(TIMEOUT);
    runSeconds(5);

    assertThat(askAll(READ)).containsOnly(15L);
  }

  @ParameterizedTest(name = "isPlain={0}")
  @ValueSource(booleans = {false, true})
  void writesTheSavesOfSuspendedActorsBeforeTheAcceptance(boolean isPlain) throws Exception {
    startCluster(isPlain);
    failPrimary();
    List<Integer> keptIndexes =
        IntStream.range(0, NAME_COUNT).filter(this::isOnFirstNode).boxed().toList();
    cluster.crash(1, 2);
    runSeconds(10);

    store.promoteStandby();
    runSeconds(3);
    cluster.getProcesses().get(0).findStoreLink().guard.writeRetainedSaves();

    assertThat(keptIndexes.stream().map(this::readStoredCoins)).isNotEmpty().containsOnly(15L);
  }

  @Test
  @ExpectedToFail(
      value = "a forced drain only reports the save in doubt of an actor without saveState",
      withExceptions = AssertionError.class)
  void keepsTheCheckpointsOfImmovableActorsInAForcedDrain() throws Exception {
    isMovable = false;
    startCluster(/* isPlain= */ true);
    refuseStandby();

    cluster.forceLeave(2);
    runSeconds(15);

    assertThat(acceptAndReadAll()).containsOnly(15L);
  }

  @Test
  void stopsNoActorWhoseWriteIsPendingAtTheAcceptance() throws Exception {
    startCluster(/* isPlain= */ false);
    failPrimary();
    Outcome.Ok<?> before = (Outcome.Ok<?>) cluster.ask(0, kind.getRef("w0"), READ);
    cluster.execute(0, system -> system.tell(kind.getRef("w0"), 1L));

    acceptStandby();
    runSeconds(5);

    Outcome.Ok<Long> after = (Outcome.Ok<Long>) cluster.ask(0, kind.getRef("w0"), READ);
    assertThat(after.value()).isEqualTo(16);
    assertThat(after.fencingToken()).isEqualTo(before.fencingToken());
  }

  /** The states that the drain has moved are not restored yet when the recovery ends them. */
  @ParameterizedTest(name = "isPlain={0}")
  @ValueSource(booleans = {false, true})
  void keepsTheSavesOfAHostWhoseActorsARecoveryEnds(boolean isPlain) throws Exception {
    startCluster(isPlain);
    refuseStandby();
    drainHost(2);
    cluster.restart(2).runUntilConverged(TIMEOUT);
    List<Integer> keptIndexes =
        IntStream.range(0, NAME_COUNT).filter(this::isOnFirstNode).boxed().toList();

    cluster.crash(1, 2).runFor(Duration.ofSeconds(5)).restart(1, 2).runUntilConverged(TIMEOUT);
    runSeconds(10);
    tellAll();

    List<Long> coins = acceptAndReadAll();
    assertThat(keptIndexes.stream().map(coins::get))
        .hasSizeGreaterThan(NAME_COUNT / 3)
        .containsOnly(15L);
  }

  private boolean isOnFirstNode(int index) {
    return cluster.lookup(0, kind.getRef("w" + index)) instanceof Outcome.Ok<?> ok
        && cluster.findNode(ok.host()) == 0;
  }

  @ParameterizedTest(name = "isPlain={0}")
  @ValueSource(booleans = {false, true})
  void overwritesNoSaveOfASuccessor(boolean isPlain) throws Exception {
    startCluster(isPlain);
    cutOffNode = 2;
    cluster.isolate(2);
    runSeconds(12);
    assertThat(askAll(1)).containsOnly(11L);
    store.promoteStandby();
    cutOffNode = -1;
    cluster.heal().runUntilConverged(TIMEOUT);
    runSeconds(2);

    assertThat(acceptAndReadAll()).containsOnly(11L);
    assertStoredCoins(11);
  }

  @Test
  void repeatsNoDurableMessageAtAReceiverWhoseStateWasRetained() throws Exception {
    startCluster(/* isPlain= */ false);
    int host =
        cluster.findNode(((Outcome.Ok<Long>) cluster.ask(0, kind.getRef("w0"), READ)).host());
    ask("payer", PAY);
    cluster.runFor(Duration.ofMillis(300));
    store.isStandbyLagging = true;
    ask("payer", STOP);
    runSeconds(3);
    store.promoteStandby();
    runSeconds(2);
    cluster.isolate(host);
    runSeconds(12);
    cluster.execute((host + 1) % 3, system -> system.tell(kind.getRef("w0"), READ));
    runSeconds(1);
    cluster.heal().runUntilConverged(TIMEOUT);

    store.acceptStore(cluster);
    runSeconds(20);

    assertThat(ask("w0", READ)).isEqualTo(15);
    assertThat(deliveryFailures).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  @ParameterizedTest(name = "hasOnlyRestored={0}")
  @ValueSource(booleans = {false, true})
  void savesTheLastCheckpointOfAPlainActorAgain(boolean hasOnlyRestored) throws Exception {
    startCluster(/* isPlain= */ true);
    store.isStandbyLagging = true;
    askAll(5);
    if (hasOnlyRestored) {
      askAll(STOP);
      askAll(READ);
    }

    acceptStandby();
    runSeconds(5);

    assertStoredCoins(15);
  }

  @Test
  void movesTheLastCheckpointOfAPlainActorBeforeTheAcceptance() throws Exception {
    startCluster(/* isPlain= */ true);
    refuseStandby();

    drainHost(2);

    assertThat(acceptAndReadAll()).containsOnly(15L);
  }

  @Test
  void keepsTheLastCheckpointOfAPlainActorThatStopsBeforeTheAcceptance() throws Exception {
    startCluster(/* isPlain= */ true);
    refuseStandby();

    askAll(STOP);
    runSeconds(1);

    assertThat(acceptAndReadAll()).containsOnly(15L);
  }
}
