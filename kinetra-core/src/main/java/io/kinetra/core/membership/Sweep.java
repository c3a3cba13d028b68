package io.kinetra.core.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import java.math.BigInteger;

/**
 * Selects additional members to probe while silent ones keep turning up.
 *
 * <p>Each silent member earns a fixed number of further probes. That branching process dies out
 * when few members are lost, and covers all of them within a few probe timeouts when many are, with
 * no threshold in between. A pass visits each member at most once, in a random order.
 */
final class Sweep {
  /** The number of ticks over which a full pass is spread. */
  private static final int MIN_PASS_TICKS = 12;

  private final int factor;
  private final SeededRandom random;
  private int pass;
  private int peerCount;
  private int cursor;
  private int stride;
  private int remainingCount;
  private int credit;

  Sweep(Config config, SeededRandom random) {
    factor = config.get(MembershipConfig.SWEEP_FACTOR);
    this.random = random;
  }

  int getPass() {
    return pass;
  }

  boolean isActive() {
    return credit > 0;
  }

  void stop() {
    remainingCount = 0;
    credit = 0;
  }

  /**
   * Extends the sweep because {@code probe} is overdue. A finished pass does not restart itself.
   */
  void recordSilence(Probe probe, int memberCount) {
    if (probe.trigger == Probe.Trigger.SCHEDULE && remainingCount == 0) {
      startPass(memberCount);
    }
    if (probe.trigger == Probe.Trigger.SCHEDULE || probe.sweepPass == pass) {
      credit = Math.min(remainingCount, credit + factor);
    }
  }

  /** Returns how many members to visit in this tick. */
  int getBatchSize() {
    return Math.min(credit, Math.max(factor, peerCount / MIN_PASS_TICKS));
  }

  /** Consumes one credit and returns the next member's distance from this node. */
  int takeDistance() {
    credit--;
    remainingCount--;
    cursor = (cursor + stride) % peerCount;
    return 1 + cursor;
  }

  private void startPass(int memberCount) {
    pass++;
    peerCount = memberCount - 1;
    remainingCount = peerCount;
    cursor = random.nextInt(peerCount);
    // A stride near the golden section spreads every prefix of the pass evenly over the slots.
    stride = Math.max(1, peerCount * 618 / 1_000);
    while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(peerCount)).equals(BigInteger.ONE)) {
      stride++;
    }
  }
}
