package io.kinetra.harness.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.kinetra.config.BadInputException;
import io.kinetra.node.process.FreePorts;
import io.kinetra.node.security.KeyRing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostExchangeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long FINGERPRINT = 42;

  private final KeyRing keys = KeyRing.generate();
  private final List<HostExchange> exchanges = new CopyOnWriteArrayList<>();
  private final int basePort;

  HostExchangeTest() throws IOException {
    basePort = FreePorts.findNodePorts(1).get(0);
  }

  private HostList createHosts(int index) {
    return HostList.resolve(List.of("127.0.0.1", "127.0.0.1", "127.0.0.1"), index, basePort);
  }

  private HostExchange connect(int index) throws IOException, InterruptedException {
    HostExchange exchange = HostExchange.connect(createHosts(index), keys, FINGERPRINT, TIMEOUT);
    exchanges.add(exchange);
    return exchange;
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  @AfterEach
  void closeExchanges() {
    exchanges.forEach(HostExchange::close);
  }

  @Test
  void agreesOnPhasesAndTimeAndReadmitsAReplacedLeader() throws Exception {
    HostExchange leader = connect(0);
    HostExchange follower = connect(1);
    leader.report(Phase.REGISTERED);
    follower.report(Phase.REGISTERED);
    waitUntil(() -> leader.findHostsBelow(Phase.REGISTERED).equals(List.of(2)));
    assertThat(follower.getCommonPhase()).isEqualTo(Phase.ABSENT);

    connect(2).report(Phase.LOADED);
    waitUntil(() -> follower.getCommonPhase() == Phase.LOADED);
    leader.decideStart(77);
    waitUntil(() -> follower.getStartNanos() == 77);
    leader.close();
    HostExchange replacement = connect(0);
    long errorNanos = follower.getClockErrorNanos();
    Thread.sleep(500);

    assertThat(follower.getClockErrorNanos())
        .as("the error of a host whose source is gone")
        .isEqualTo(errorNanos);

    assertThat(replacement.isLeader()).isFalse();
    assertThat(replacement.getStartNanos()).isEqualTo(77);
    for (HostExchange exchange : List.of(follower, replacement)) {
      // All share one clock here, so the true origin is known.
      assertThat(exchange.getOriginNanos())
          .isCloseTo(leader.getOriginNanos(), within(exchange.getClockErrorNanos()));
    }
  }

  @Test
  void refusesAnotherKeyOrScenarioAndPassesOnAFailure() throws Exception {
    HostExchange leader = connect(0);

    assertThatThrownBy(
            () ->
                HostExchange.connect(
                    createHosts(1), KeyRing.generate(), FINGERPRINT, Duration.ofMillis(300)))
        .hasMessageContaining("same key file");
    assertThatThrownBy(() -> HostExchange.connect(createHosts(2), keys, FINGERPRINT + 1, TIMEOUT))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("another scenario");
    assertThat(leader.findHostsBelow(Phase.CONNECTED)).containsExactly(1, 2);

    connect(1).report(Phase.FAILED);
    waitUntil(() -> leader.getCommonPhase() == Phase.FAILED);
  }

  @Test
  void countsDriftAfterTheEstimateIsFixed() {
    ClockEstimate clock = new ClockEstimate();
    for (int i = 0; i < ClockEstimate.SAMPLE_COUNT; i++) {
      clock.addSample(1_000, i == 7 ? 1_100 : 9_000, 50, 0);
    }
    clock.addSample(10_000, 90_000, 9_050, 0);
    assertThat(clock.getErrorNanos()).as("after a slow round trip").isEqualTo(100);

    clock.addSample(100_000, 100_100, 98_000, 0);

    assertThat(clock.getOriginNanos()).isEqualTo(1_000);
    assertThat(clock.getErrorNanos()).isGreaterThanOrEqualTo(1_050);
  }
}
