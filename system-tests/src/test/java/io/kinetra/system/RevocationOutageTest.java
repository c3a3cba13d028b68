package io.kinetra.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.api.ActorSystem;
import io.kinetra.api.Outcome;
import io.kinetra.api.Refusal;
import io.kinetra.events.Revocations;
import io.kinetra.events.follow.RevocationFollower;
import io.kinetra.events.follow.StateFollower;
import io.kinetra.sim.SimulatedCluster;
import io.kinetra.store.CheckpointStore;
import io.kinetra.store.InMemoryCheckpointStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Revocations beside an outage of the store, and beside many others. */
class RevocationOutageTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Revocations.Revocation REVOCATION = new Revocations.RevokeGrant("ann", "");

  private final List<Revocations.Revocation> appliedRevocations = new ArrayList<>();
  private final InMemoryCheckpointStore rows = new InMemoryCheckpointStore();
  private final List<Integer> nodesWithRevocation = new ArrayList<>();
  private RevocationFollower follower;
  private boolean isStoreDown;
  private boolean isMuted;
  private boolean isAnswered;

  private final CheckpointStore store =
      new CheckpointStore() {
        @Override
        public Loaded load(Writer writer) {
          return rows.load(writer);
        }

        @Override
        public boolean save(Write write) {
          if (isStoreDown) {
            throw new IllegalStateException("the store is down");
          }
          return rows.save(write);
        }

        @Override
        public List<Boolean> transferAll(List<Transfer> transfers) {
          return rows.transferAll(transfers);
        }

        @Override
        public long getHighestToken() {
          return rows.getHighestToken();
        }
      };

  @Test
  void waitsForTheGatewayIfTheHostCrashesAfterTheOutage() {
    try (SimulatedCluster cluster = startCluster()) {
      int host = findHost(cluster);
      int caller = (host + 1) % 3;
      isStoreDown = true;
      Revocations.GatewayId gateway = new Revocations.GatewayId("10.0.0.9:7400", 1, 1);
      cluster.ask(caller, Revocations.REF, new Revocations.Confirm(gateway, 0, List.of()));
      cluster.runFor(Duration.ofSeconds(60));
      isStoreDown = false;
      cluster.runFor(Duration.ofSeconds(10)).crash(host).runFor(Duration.ofSeconds(10));

      for (int attempt = 0; attempt < 3; attempt++) {
        assertThat(cluster.ask(caller, Revocations.REF, REVOCATION))
            .isInstanceOf(Outcome.Unknown.class);
      }
    }
  }

  @Test
  void stopsTheGatewayBeforeAnAnswerIfTheHostCrashesDuringTheOutage() {
    assertGatewayStopsBeforeAnAnswer(/* isKill= */ false);
  }

  @Test
  void stopsTheGatewayBeforeAnAnswerIfTheHostIsKilledDuringTheOutage() {
    assertGatewayStopsBeforeAnAnswer(/* isKill= */ true);
  }

  /** The successor restores a list without the gateway, whose requests do not reach it. */
  private void assertGatewayStopsBeforeAnAnswer(boolean isKill) {
    try (SimulatedCluster cluster = startCluster()) {
      int host = findHost(cluster);
      int node = (host + 1) % 3;
      isStoreDown = true;
      startFollower(cluster, node);
      cluster.addInvariant("the gateway serves", () -> isMuted || isAnswered || isServing());
      cluster.runFor(Duration.ofSeconds(60));

      isMuted = true;
      if (isKill) {
        cluster.kill(host);
      } else {
        cluster.crash(host);
      }
      isStoreDown = false;
      long deadlineNanos = cluster.getNowNanos() + TIMEOUT.toNanos();
      while (!isAnswered && cluster.getNowNanos() < deadlineNanos) {
        cluster.runFor(Duration.ofMillis(10)); // A refusal takes no time.
        isAnswered = cluster.ask(node, Revocations.REF, REVOCATION) instanceof Outcome.Ok;
      }
      assertThat(isAnswered).isTrue();
      assertThat(isServing()).isFalse();

      isMuted = false;
      cluster.runUntil("the gateway serves again", TIMEOUT, this::isServing);
      assertThat(appliedRevocations).contains(REVOCATION);
    }
  }

  @Test
  void keepsAGatewayWithASavedRegistrationServingWithoutTheActor() {
    try (SimulatedCluster cluster = startCluster()) {
      int host = findHost(cluster);
      startFollower(cluster, (host + 1) % 3);
      cluster.runFor(Duration.ofSeconds(1)).addInvariant("the gateway serves", this::isServing);

      isStoreDown = true;
      isMuted = true;
      cluster.crash(host).runFor(Duration.ofSeconds(60));
    }
  }

  @Test
  void acceptsABanBehindAnyNumberOfOtherRevocations() {
    try (SimulatedCluster cluster = startCluster()) {
      startFollower(cluster, 0);
      String padding = "x".repeat(500);
      for (int index = 0; index < 1_200; index++) {
        Revocations.Command grant = new Revocations.RevokeGrant(index + padding, "a/" + padding);
        assertThat(cluster.ask(0, Revocations.REF, grant)).isInstanceOf(Outcome.Ok.class);
      }
      Outcome<?> outcome;
      int index = 0;
      do {
        outcome =
            cluster.ask(
                0,
                Revocations.REF,
                new Revocations.Disconnect(index++ + padding, padding, Duration.ZERO));
      } while (outcome instanceof Outcome.Ok);

      Revocations.Disconnect ban = new Revocations.Disconnect(padding, padding, Duration.ofDays(1));
      assertThat(cluster.ask(0, Revocations.REF, ban)).isInstanceOf(Outcome.Ok.class);
      assertThat(appliedRevocations).contains(ban);
    }
  }

  @Test
  void letsAGatewayJoinWhileARevocationIsUnsaved() {
    try (SimulatedCluster cluster = startCluster()) {
      isStoreDown = true;
      assertThat(cluster.ask(0, Revocations.REF, REVOCATION)).isInstanceOf(Outcome.Unknown.class);

      startFollower(cluster, 1);
    }
  }

  @Test
  void reusesNoVersionThatACrashHasLost() {
    try (SimulatedCluster cluster = startCluster()) {
      int host = findHost(cluster);
      int caller = (host + 1) % 3;
      isStoreDown = true;
      cluster.ask(caller, Revocations.REF, REVOCATION);
      long lostVersion = readVersion(cluster, caller);
      cluster.crash(host);
      isStoreDown = false;
      cluster.runFor(TIMEOUT);

      assertThat(readVersion(cluster, caller)).isGreaterThan(lostVersion);
    }
  }

  @Test
  void answersNoRevocationThatAGatewayOnAnotherSideLacks() {
    try (SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3)
            .setConfig("ownership.policy", "available")
            .addApplication(store)
            .addApplication(Revocations::configure)
            .start()) {
      startFollower(cluster, 1);
      startFollower(cluster, 0);
      cluster.partition(new int[] {0}, new int[] {1, 2});
      cluster.runFor(Duration.ofSeconds(10));
      long deadlineNanos = cluster.getNowNanos() + 2 * TIMEOUT.toNanos();
      while (!isAnswered && cluster.getNowNanos() < deadlineNanos) {
        cluster.runFor(Duration.ofMillis(100));
        isAnswered = cluster.ask(1, Revocations.REF, REVOCATION) instanceof Outcome.Ok;
      }

      assertThat(isAnswered && isServing() && !nodesWithRevocation.contains(0)).isFalse();
    }
  }

  @Test
  void answersUnderAvailableOnceTheSplitHasHealed() {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      cluster.partition(new int[] {0}, new int[] {1, 2});
      cluster.runFor(TIMEOUT).heal();

      repeatUntilAnswered(cluster);
      assertThat(isServing() && !nodesWithRevocation.contains(0)).isFalse();
    }
  }

  @Test
  void answersUnderAvailableOnceACrashedGatewayHasReturned() {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      cluster.crash(0).runFor(TIMEOUT);
      assertThat(cluster.ask(1, Revocations.REF, REVOCATION)).isInstanceOf(Outcome.Unknown.class);

      cluster.restart(0);
      repeatUntilAnswered(cluster);
    }
  }

  @Test
  void answersUnderAvailableOnceACrashedGatewayIsForgotten() {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      String address =
          cluster.call(0, (system, callback) -> callback.accept(system.getNodeAddress()));
      cluster.crash(0).runFor(TIMEOUT);
      Outcome<?> outcome =
          cluster.call(
              1,
              (system, callback) ->
                  system.ask(Revocations.REF, REVOCATION, TIMEOUT, callback::accept));
      assertThat(outcome).isInstanceOf(Outcome.Unknown.class).asString().contains(address);

      cluster.ask(1, Revocations.REF, Revocations.createForgetGateway(address));
      assertThat(cluster.ask(1, Revocations.REF, REVOCATION)).isInstanceOf(Outcome.Ok.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersUnderAvailableAfterAGatewaysNodeHasLeftOrWasKilled(boolean isKill) {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      (isKill ? cluster.kill(0) : cluster.leave(0)).runFor(TIMEOUT);
      repeatUntilAnswered(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersUnderAvailableAfterAnotherAddressHasTakenTheSlot(boolean isKill) {
    try (SimulatedCluster cluster = startAvailableClusterWithoutGateways(1)) {
      int slot = cluster.getProcess(0).getClusterState().selfSlot();
      int spare = 3;
      startFollower(cluster, 1);
      startFollower(cluster, 0);
      (isKill ? cluster.kill(0) : cluster.leave(0)).runFor(TIMEOUT);
      cluster.restart(spare).runFor(TIMEOUT);
      assertThat(cluster.getProcess(spare).getClusterState().selfSlot()).isEqualTo(slot);

      repeatUntilAnswered(cluster);
    }
  }

  @Test
  @ExpectedToFail(
      value = "only a gateway records an exit before another address takes the slot",
      withExceptions = AssertionError.class)
  void answersUnderAvailableAfterTheOnlyGatewayWasKilledAndReplaced() {
    try (SimulatedCluster cluster = startAvailableClusterWithoutGateways(1)) {
      startFollower(cluster, 0);
      cluster.kill(0).runFor(TIMEOUT).restart(3).runFor(TIMEOUT);
      createFollower(cluster, 3);

      repeatUntilAnswered(cluster);
    }
  }

  @Test
  void forgetsNoGatewayThatStillConfirms() {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      String address =
          cluster.call(0, (system, callback) -> callback.accept(system.getNodeAddress()));
      cluster.runFor(TIMEOUT);
      assertThat(cluster.ask(1, Revocations.REF, Revocations.createForgetGateway(address)))
          .isInstanceOf(Outcome.Ok.class);
      cluster.runFor(TIMEOUT).crash(0).runFor(TIMEOUT);

      assertThat(cluster.ask(1, Revocations.REF, REVOCATION)).isInstanceOf(Outcome.Unknown.class);
    }
  }

  @Test
  void namesAMissingGatewayWithinTheDefaultTimeout() {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      String address =
          cluster.call(0, (system, callback) -> callback.accept(system.getNodeAddress()));
      cluster.crash(0).runFor(TIMEOUT);
      cluster.ask(1, Revocations.REF, REVOCATION);
      cluster.runFor(TIMEOUT);

      assertThat(cluster.ask(1, Revocations.REF, REVOCATION))
          .isInstanceOf(Outcome.Unknown.class)
          .asString()
          .contains(address);
    }
  }

  /** Another side's activation would not wait for it. */
  @Test
  void servesUnderAvailableOnlyWithASavedRegistration() {
    try (SimulatedCluster cluster = startAvailableCluster()) {
      isStoreDown = true;
      createFollower(cluster, 2);
      cluster.addInvariant("the gateway does not serve", () -> !isStoreDown || !isServing());
      cluster.runFor(TIMEOUT);

      isStoreDown = false;
      cluster.runUntil("the gateway serves", TIMEOUT, this::isServing);
    }
  }

  private SimulatedCluster startAvailableClusterWithoutGateways(int spareNodeCount) {
    return SimulatedCluster.builder(1, 3)
        .setSpareNodeCount(spareNodeCount)
        .setConfig("ownership.policy", "available")
        .addApplication(store)
        .addApplication(Revocations::configure)
        .start();
  }

  /** Returns a cluster with gateways on the nodes 1 and 0. */
  private SimulatedCluster startAvailableCluster() {
    SimulatedCluster cluster = startAvailableClusterWithoutGateways(0);
    startFollower(cluster, 1);
    startFollower(cluster, 0);
    return cluster;
  }

  private static void repeatUntilAnswered(SimulatedCluster cluster) {
    long deadlineNanos = cluster.getNowNanos() + 2 * TIMEOUT.toNanos();
    while (!(cluster.ask(1, Revocations.REF, REVOCATION) instanceof Outcome.Ok)) {
      assertThat(cluster.getNowNanos()).isLessThan(deadlineNanos);
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private static long readVersion(SimulatedCluster cluster, int node) {
    Outcome<Revocations.Entries> outcome =
        cluster.ask(node, Revocations.REF, new Revocations.Read(false));
    assertThat(outcome).isInstanceOf(Outcome.Ok.class);
    return ((Outcome.Ok<Revocations.Entries>) outcome).value().version();
  }

  /** Returns the request that starts the actor before the outage. This one saves its row. */
  Revocations.Command createFirstRequest() {
    return new Revocations.LiftBan("first");
  }

  private SimulatedCluster startCluster() {
    SimulatedCluster cluster =
        SimulatedCluster.builder(1, 3)
            .addApplication(store)
            .addApplication(Revocations::configure)
            .start();
    Outcome<?> outcome = cluster.ask(0, Revocations.REF, createFirstRequest());
    if (!(outcome instanceof Outcome.Ok)) {
      throw new IllegalStateException("the first request has outcome=" + outcome);
    }
    return cluster;
  }

  private static int findHost(SimulatedCluster cluster) {
    return cluster.findNode(((Outcome.Ok<?>) cluster.lookup(0, Revocations.REF)).host());
  }

  private boolean isServing() {
    return follower != null && follower.isCurrent();
  }

  private void startFollower(SimulatedCluster cluster, int node) {
    createFollower(cluster, node);
    cluster.runUntil("the gateway serves", TIMEOUT, this::isServing);
  }

  private void createFollower(SimulatedCluster cluster, int node) {
    StateFollower.Listener<Revocations.Entries> listener =
        new StateFollower.Listener<>() {
          @Override
          public void replaceState(Revocations.Entries state) {
            applyChange(state);
          }

          @Override
          public void applyChange(Revocations.Entries change) {
            change.entries().forEach(entry -> appliedRevocations.add(entry.revocation()));
            if (change.entries().stream()
                .anyMatch(entry -> entry.revocation().equals(REVOCATION))) {
              nodesWithRevocation.add(node);
            }
          }
        };
    follower = null;
    cluster.execute(
        node,
        system ->
            follower =
                new RevocationFollower(
                    wrapSystem(system), cluster.getProcess(node)::getClusterState, listener));
  }

  /** Returns a system whose requests are refused while {@link #isMuted}. */
  @SuppressWarnings("unchecked") // The last argument of ask is the handler of its outcome.
  private ActorSystem wrapSystem(ActorSystem system) {
    return (ActorSystem)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ActorSystem.class},
            (proxy, method, arguments) -> {
              if (!isMuted || !method.getName().equals("ask")) {
                return method.invoke(system, arguments);
              }
              var handler = (Consumer<Outcome<?>>) arguments[arguments.length - 1];
              system.schedule(
                  Duration.ofMillis(10),
                  () -> handler.accept(new Outcome.Refused<>(Refusal.OVERLOADED)));
              return null;
            });
  }
}
