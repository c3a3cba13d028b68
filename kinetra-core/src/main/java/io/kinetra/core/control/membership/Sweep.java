package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.random.SeededRandom;
import java.math.BigInteger;

/**
 * Selects additional members to probe while silent ones keep turning up.
 *
 * <p>Each silent member earns a fixed number of further probes. That branching process dies out
 * when few members are lost, and covers all of them within a few probe timeouts when many are, with
 * no threshold in between. A pass visits each member at most once, in a random order.
 *
 * <p>After a quarter of the members have fallen silent together, a full pass follows, because some
 * may have been visited just before they failed.
 */
final class Sweep {
  /** The number of ticks over which a full pass is spread. */
  private static final int MIN_PASS_TICKS = 12;

  private static final int FULL_PASS_DELAY_TICKS = 20;
  private static final int MIN_BURST_COUNT = 8;

  /** Silences that are at most this many ticks apart belong to one burst. */
  private static final int BURST_GAP_TICKS = 8;

  private final int factor;
  private final SeededRandom random;
  private int pass;
  private int peerCount;
  private int cursor;
  private int stride;
  private int remainingCount;
  private int credit;
  private int burstCount;
  private long lastSilenceTick;
  private int ticksUntilFullPass;

  Sweep(Config config, SeededRandom random) {
    factor = config.get(MembershipConfig.SWEEP_FACTOR);
    this.random = random;
  }

  int getPass() {
    return pass;
  }

  boolean isActive() {
    return credit > 0 || ticksUntilFullPass > 0;
  }

  /** Ends the current pass, and postpones a full one. */
  void stop() {
    remainingCount = 0;
    credit = 0;
    ticksUntilFullPass += ticksUntilFullPass > 0 ? 1 : 0;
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

  /** Counts an overdue probe, whatever started it, of a member that is not yet dead. */
  void countSilence(long tick, int memberCount) {
    burstCount = tick - lastSilenceTick <= BURST_GAP_TICKS ? burstCount + 1 : 1;
    lastSilenceTick = tick;
    if (burstCount == Math.max(MIN_BURST_COUNT, memberCount / 4) && factor > 0) {
      ticksUntilFullPass = FULL_PASS_DELAY_TICKS;
    }
  }

  /** Starts a tick, and returns how many members to visit in it. */
  int startTick(int memberCount) {
    if (ticksUntilFullPass > 0 && --ticksUntilFullPass == 0 && memberCount > 1) {
      startPass(memberCount);
      credit = remainingCount;
      burstCount = 0;
    }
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
