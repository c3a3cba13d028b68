package io.kinetra.core.data.link;

import static io.kinetra.core.data.link.LinkNetwork.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kinetra.core.random.SeededRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogMonitorTest {
  private final LinkCounters counters = new LinkCounters();
  private final BacklogMonitor monitor = new BacklogMonitor(counters);
  private long nowNanos;
  private int maxNodeLevel;
  private int maxNetworkLevel;

  @BeforeEach
  void measureBaseRoundTrip() {
    runTurns(100, false, millis -> 2);
  }

  @Test
  void admitsEverythingWhileANeverEmptyInputIsFresh() {
    runTurns(5_000, true, millis -> 10);

    assertThat(maxNodeLevel + maxNetworkLevel).isZero();
  }

  @Test
  void admitsEverythingWhileTheBacklogOfAPauseDrains() {
    nowNanos += 1_900 * MILLISECOND;
    runTurns(950, true, millis -> 1_900 - 2 * millis);

    assertThat(maxNodeLevel + maxNetworkLevel).isZero();
  }

  @Test
  void neverTakesALastingInputDelayForNormal() {
    runTurns(60_000, true, millis -> 200);

    assertThat(monitor.node.share.getLevel(nowNanos)).isEqualTo(AdmitShare.MAX_LEVEL);
    assertThat(maxNetworkLevel).as("the share of others' frames").isZero();
  }

  @Test
  void limitsForwardingIfThatIsTheLoad() {
    runTurns(1_000, true, millis -> 200 + Math.min(0, counters.forwardedFrameCount++));

    assertThat(maxNetworkLevel).isGreaterThan(AdmitShare.LEVELS_PER_HALVING);
  }

  @ParameterizedTest(name = "delayMillis={0}, isShedding={1}")
  @CsvSource({"10, false", "400, true"})
  void shedsWithAnEmptyInputOnlyIfTheHandlersAreBehind(int delayMillis, boolean isShedding) {
    monitor.handlerDelayNanos = delayMillis * MILLISECOND;
    runTurns(1_000, false, millis -> 1);

    assertThat(monitor.node.share.getLevel(nowNanos) > 0).isEqualTo(isShedding);
    assertThat(maxNetworkLevel).as("the share of others' frames").isZero();
  }

  @Test
  void recoversWhenTheInputIsEmptyAndWithoutAnyTurn() {
    runTurns(10_000, true, millis -> 200);
    assertThat(monitor.node.share.getLevel(nowNanos + 2_000 * MILLISECOND)).isZero();

    runTurns(2_500, false, millis -> 2);
    assertThat(monitor.node.share.getLevel(nowNanos)).isZero();
  }

  @Test
  void admitsEverythingWhileOnlySomePeersAreDelayed() {
    runTurns(20_000, false, millis -> millis % 16 < 7 ? 2_000 : 4);

    assertThat(maxNodeLevel + maxNetworkLevel).isZero();
  }

  @Test
  void admitsEverythingAfterAStepOfTheRoundTrip() {
    runTurns(5_000, false, millis -> 200);

    assertThat(maxNodeLevel + maxNetworkLevel).isZero();
  }

  @Test
  void shedsForAQueueOfTheNetworkUntilItProvesToBeALongerPath() {
    runTurns(1_500, false, millis -> Math.min(2 + millis, 200));
    assertThat(maxNetworkLevel).isGreaterThan(AdmitShare.LEVELS_PER_HALVING);

    runTurns(3_500, false, millis -> 200);
    assertThat(monitor.network.share.getLevel(nowNanos)).isZero();
    assertThat(maxNodeLevel).isZero();
  }

  @Test
  void stopsRefusingOnAPathWhoseJitterExceedsTheTarget() {
    SeededRandom random = new SeededRandom(1);
    IntToLongFunction rttMillis = millis -> 1_150 + random.nextLong(1_061) + random.nextLong(1_061);
    runTurns(10_000, false, rttMillis);
    maxNetworkLevel = 0;

    runTurns(100_000, false, rttMillis);

    assertThat(maxNetworkLevel).isZero();
  }

  /** Runs one turn with one datagram from another machine in each millisecond. */
  private void runTurns(int millisCount, boolean hasUnreadInput, IntToLongFunction rttMillis) {
    for (int millis = 0; millis < millisCount; millis++) {
      nowNanos += MILLISECOND;
      monitor.addRoundTrip(nowNanos, rttMillis.applyAsLong(millis) * MILLISECOND, true, false);
      monitor.addTurn(nowNanos, hasUnreadInput);
      maxNodeLevel = Math.max(maxNodeLevel, monitor.node.share.getLevel(nowNanos));
      maxNetworkLevel = Math.max(maxNetworkLevel, monitor.network.share.getLevel(nowNanos));
    }
  }
}
