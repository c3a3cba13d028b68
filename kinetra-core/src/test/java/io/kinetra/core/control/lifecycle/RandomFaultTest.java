package io.kinetra.core.control.lifecycle;

import static io.kinetra.core.control.Durations.MILLISECOND;
import static io.kinetra.core.control.Durations.SECOND;

import io.kinetra.core.config.Config;
import io.kinetra.core.control.ControlConfig;
import io.kinetra.core.control.lifecycle.ControlCluster.NetworkRule;
import io.kinetra.core.model.ControlCommand;
import io.kinetra.core.random.SeededRandom;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Dense random faults on 2 to 9 nodes. The {@link SafetyMonitor} checks every snapshot, and the
 * cluster must converge afterwards. The property {@code kinetra.seedCount} extends the run.
 */
class RandomFaultTest {
  private static final int FAULT_COUNT = 25;

  /** Chooses what the successor of a process finds on its disk. */
  private interface DiskChooser {
    byte[] chooseHint(ControlProcess process, long delayNanos);
  }

  @ParameterizedTest(name = "policy={0}")
  @ValueSource(strings = {"exclusive", "available"})
  void staysSafeAndConvergesAfterRandomFaults(String policy) {
    for (int seed = 1; seed <= Integer.getInteger("kinetra.seedCount", 300); seed++) {
      runSchedule(seed, policy);
    }
  }

  /**
   * Any number of nodes restart together, with slow disks of which one returns in any past state.
   */
  @ParameterizedTest(name = "policy={0}")
  @ValueSource(strings = {"exclusive", "available"})
  void recoversFromItsDisksWithoutAnOperator(String policy) {
    for (int seed = 1; seed <= Integer.getInteger("kinetra.seedCount", 200); seed++) {
      runDiskSchedule(seed, policy);
    }
  }

  static void runDiskSchedule(int seed, String policy) {
    ControlCluster cluster = createCluster(seed, 3 + seed % 7, policy);
    cluster.syncNanos = (1 + cluster.random.nextLong(300)) * MILLISECOND;
    cluster.form().runFor(SECOND);
    int staleIndex = cluster.random.nextInt(cluster.size());
    DiskChooser disks =
        (process, delayNanos) ->
            process.index == staleIndex ? drawPastHint(cluster, staleIndex) : process.hint;
    for (int i = 0; i < 4; i++) {
      long mask = cluster.random.nextLong() | cluster.random.nextLong();
      cluster.schedule(
          cluster.random.nextLong(40 * SECOND),
          () -> {
            for (ControlProcess process : cluster.listRunning(index -> isSet(mask, index))) {
              process.crash();
              scheduleRestart(cluster, process, cluster.random.nextLong(3 * SECOND), disks);
            }
          });
    }
    injectFaults(cluster, seed, disks);
    cluster.runFor(Math.max(0, 45 * SECOND - cluster.getNowNanos()));
    cluster.waitUntilConverged(20 * SECOND);
  }

  private static byte[] drawPastHint(ControlCluster cluster, int index) {
    List<ControlCluster.StoredHint> hints =
        cluster.storedHints.stream().filter(stored -> stored.index() == index).toList();
    return hints.get(cluster.random.nextInt(hints.size())).hint();
  }

  private static ControlCluster createCluster(long seed, int nodeCount, String policy) {
    ControlCluster cluster =
        new ControlCluster(seed, nodeCount, Config.DEFAULT.with(ControlConfig.POLICY, policy));
    cluster.maxDriftPpm = 5_000;
    cluster.duplicateRate = 0.02;
    return cluster;
  }

  static long runSchedule(long seed, String policy) {
    ControlCluster cluster = createCluster(seed, 2 + (int) (seed % 8), policy);
    cluster.withCompleteSeedList().form();
    // Node 1 keeps its disk, since no process can raise a view number that nobody remembers.
    injectFaults(
        cluster,
        seed,
        (process, delayNanos) ->
            process.index == 1 || delayNanos % 2 == 1 ? process.hint : new byte[0]);
    return cluster.waitUntilConverged(20 * SECOND);
  }

  private static void injectFaults(ControlCluster cluster, long seed, DiskChooser disks) {
    for (int i = 0; i < FAULT_COUNT; i++) {
      injectFault(cluster, new SeededRandom(SeededRandom.deriveSeed(seed, i)), disks);
      cluster.runFor(
          cluster.random.nextLong(cluster.random.nextInt(3) == 0 ? 200 * MILLISECOND : 4 * SECOND));
    }
    cluster.runFor(10 * SECOND);
    cluster.lossRate = 0;
  }

  private static void injectFault(ControlCluster cluster, SeededRandom random, DiskChooser disks) {
    int index = random.nextInt(3) == 0 ? 0 : random.nextInt(cluster.size());
    long durationNanos = random.nextLong(9 * SECOND);
    long nodeMask = random.nextLong();
    long linkMask = random.nextLong() & random.nextLong();
    ControlProcess process = cluster.get(index);
    switch (random.nextInt(9)) {
      case 0 -> process.pause(durationNanos);
      case 1 -> {
        process.crash();
        scheduleRestart(cluster, process, random.nextInt(2) == 0 ? durationNanos : 0, disks);
      }
      case 2 -> {
        process.submit(new ControlCommand.Drain());
        scheduleRestart(cluster, process, durationNanos, disks);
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

  private static void scheduleRestart(
      ControlCluster cluster, ControlProcess process, long delayNanos, DiskChooser disks) {
    cluster.schedule(
        delayNanos,
        () -> {
          if (process.equals(cluster.get(process.index))) {
            cluster.start(process.index, disks.chooseHint(process, delayNanos));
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
