package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.random.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Dense random faults on 2 to 9 nodes. The {@link SafetyMonitor} checks every snapshot, and the
 * cluster must converge afterwards. The property {@code kinetra.seedCount} extends the run.
 */
class RandomFaultTest {
  private static final int FAULT_COUNT = 25;

  @ParameterizedTest(name = "policy={0}")
  @ValueSource(strings = {"exclusive", "available"})
  void staysSafeAndConvergesAfterRandomFaults(String policy) {
    for (int seed = 1; seed <= Integer.getInteger("kinetra.seedCount", 300); seed++) {
      runSchedule(seed, policy);
    }
  }

  static long runSchedule(long seed, String policy) {
    ControlCluster cluster =
        new ControlCluster(
            seed, 2 + (int) (seed % 8), Config.DEFAULT.with(ControlConfig.POLICY, policy));
    cluster.maxDriftPpm = 5_000;
    cluster.duplicateRate = 0.02;
    cluster.withCompleteSeedList().form();
    for (int i = 0; i < FAULT_COUNT; i++) {
      injectFault(cluster, new SeededRandom(SeededRandom.deriveSeed(seed, i)));
      cluster.runFor(
          cluster.random.nextLong(cluster.random.nextInt(3) == 0 ? 200 * MILLISECOND : 4 * SECOND));
    }
    cluster.runFor(10 * SECOND);
    cluster.lossRate = 0;
    return cluster.waitUntilConverged(20 * SECOND);
  }

  private static void injectFault(ControlCluster cluster, SeededRandom random) {
    int index = random.nextInt(3) == 0 ? 0 : random.nextInt(cluster.size());
    long durationNanos = random.nextLong(9 * SECOND);
    long nodeMask = random.nextLong();
    long linkMask = random.nextLong() & random.nextLong();
    ControlProcess process = cluster.get(index);
    switch (random.nextInt(9)) {
      case 0 -> process.pause(durationNanos);
      case 1 -> {
        process.crash();
        scheduleRestart(cluster, process, random.nextInt(2) == 0 ? durationNanos : 0);
      }
      case 2 -> {
        process.submit(new ControlCommand.Drain());
        scheduleRestart(cluster, process, durationNanos);
      }
      case 3 -> cluster.lossRate = random.nextDouble() * 0.3;
      case 4 ->
          addRule(
              cluster,
              durationNanos,
              (from, to, datagram) ->
                  isSet(nodeMask, from) == isSet(nodeMask, to) ? 0 : NetworkRule.DROP);
      case 5 ->
          addRule(
              cluster,
              durationNanos,
              (from, to, datagram) -> isSet(linkMask, from * 7 + to) ? NetworkRule.DROP : 0);
      case 6 ->
          addRule(
              cluster, durationNanos, (from, to, datagram) -> to == index ? NetworkRule.DROP : 0);
      case 7 ->
          addRule(
              cluster,
              durationNanos / 3,
              (from, to, datagram) -> isSet(nodeMask, from) ? random.nextLong(6 * SECOND) : 0);
      default ->
          addRule(
              cluster, durationNanos, (from, to, datagram) -> random.nextLong(400 * MILLISECOND));
    }
  }

  /** Node 1 keeps its disk, since no process can raise a view number that nobody remembers. */
  private static void scheduleRestart(
      ControlCluster cluster, ControlProcess process, long delayNanos) {
    cluster.schedule(
        delayNanos,
        () -> {
          if (process.equals(cluster.get(process.index))) {
            cluster.start(
                process.index,
                process.index == 1 || delayNanos % 2 == 1 ? process.hint : new byte[0]);
          }
        });
  }

  private static void addRule(ControlCluster cluster, long durationNanos, NetworkRule rule) {
    cluster.rules.add(rule);
    cluster.schedule(durationNanos, () -> cluster.rules.remove(rule));
  }

  private static boolean isSet(long mask, int bit) {
    return (mask >>> (bit % Long.SIZE) & 1) != 0;
  }
}
