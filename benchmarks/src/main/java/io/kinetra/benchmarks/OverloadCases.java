package io.kinetra.benchmarks;

import io.kinetra.benchmarks.overload.CallStream;
import io.kinetra.benchmarks.overload.CallStream.Interval;
import io.kinetra.benchmarks.overload.OverloadCluster;
import io.kinetra.node.process.JvmLauncher;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The cases that check that overload stays local and ends with the excess. */
final class OverloadCases {
  private static final List<String> MACHINES =
      List.of(
          "callers", "callers", "callers", "callers", "slow", "slow", "slow", "slow", "other",
          "victim");
  private static final int CALLER_COUNT = 4;
  private static final int[] SLOW_NODES = {4, 5, 6, 7};
  private static final int[] OTHER_NODES = {0, 8};
  private static final int VICTIM_NODE = 9;
  private static final int BUSY_LOOP_COUNT = 12;
  private static final int[] EXCESS_FACTORS = {2, 4, 10};

  /** The capacity is the best rate of closed loops with these numbers of requests in flight. */
  private static final int[] CAPACITY_WINDOWS = {1_024, 4_096, 8_192};

  private static final int WARM_UP_SECONDS = 15;
  private static final int EXCESS_SECONDS = 20;
  private static final int RECOVERY_SECONDS = 5;
  private static final int STEP_SECONDS = 5;

  /** Longer than a request's timeout. */
  private static final int DRAIN_SECONDS = 3;

  private static final int SMALL_PAYLOAD_LENGTH = 100;
  private static final int LARGE_PAYLOAD_LENGTH = 1 << 20;
  private static final int BYSTANDER_RATE = 2_000;

  private OverloadCases() {}

  /** Four nodes with one machine label share one core with busy loops. */
  static void measureSlowMachine(Trial trial) throws IOException, InterruptedException {
    for (boolean hasSharedMemory : new boolean[] {true, false}) {
      Map<String, String> config = new TreeMap<>(trial.cluster.getKinetraConfig());
      config.put("node.shared_memory", Boolean.toString(hasSharedMemory));
      try (OverloadCluster cluster = new OverloadCluster(trial.cluster.getDirectory())) {
        cluster.start(MACHINES, CALLER_COUNT, config);
        runSlowMachine(
            trial, cluster, hasSharedMemory ? "Slow machine" : "Slow machine, no shared memory");
      }
    }
  }

  private static void runSlowMachine(Trial trial, OverloadCluster cluster, String label)
      throws IOException, InterruptedException {
    CallStream slow = cluster.createStream(SMALL_PAYLOAD_LENGTH, SLOW_NODES);
    CallStream others = cluster.createStream(SMALL_PAYLOAD_LENGTH, OTHER_NODES);
    others.setRate(BYSTANDER_RATE);
    slow.measureClosedLoop(CAPACITY_WINDOWS[0], WARM_UP_SECONDS);
    slowDownMachine(cluster);
    double capacity = 0;
    for (int window : CAPACITY_WINDOWS) {
      capacity = Math.max(capacity, slow.measureClosedLoop(window, STEP_SECONDS));
    }
    trial.report(label + ": capacity, replies/s", capacity);
    slow.setRate(capacity / 3);
    TimeUnit.SECONDS.sleep(RECOVERY_SECONDS);

    for (int factor : EXCESS_FACTORS) {
      others.endInterval();
      slow.setRate(factor * capacity);
      Interval excess = slow.measure(EXCESS_SECONDS);
      slow.setRate(capacity / 3);
      TimeUnit.SECONDS.sleep(RECOVERY_SECONDS);
      Interval recovered = slow.measure(STEP_SECONDS);
      Interval bystanders = others.endInterval();
      TimeUnit.SECONDS.sleep(DRAIN_SECONDS);
      String prefix = label + ", " + factor + "x: ";
      reportExcess(trial, prefix, excess, capacity);
      trial.report(prefix + "answered from 5 s later, %", recovered.getAnsweredPercent());
      trial.report(prefix + "other names answered, %", bystanders.getAnsweredPercent());
    }

    CallStream lost = cluster.createStream(SMALL_PAYLOAD_LENGTH, VICTIM_NODE);
    lost.setRate(BYSTANDER_RATE);
    slow.setRate(4 * capacity);
    TimeUnit.SECONDS.sleep(STEP_SECONDS);
    others.endInterval();
    long faultNanos = System.nanoTime();
    JvmLauncher.sendSignal(cluster.getProcessId(VICTIM_NODE), "STOP");
    TimeUnit.SECONDS.sleep(EXCESS_SECONDS - DRAIN_SECONDS);
    Interval bystanders = others.endInterval();
    TimeUnit.SECONDS.sleep(DRAIN_SECONDS);
    String prefix = label + ", 4x and a silent crash: ";
    trial.report(prefix + "until the last name answers, s", lost.getFailoverSeconds(faultNanos));
    trial.report(prefix + "other names answered, %", bystanders.getAnsweredPercent());
    trial.report(label + ": live nodes marked dead", cluster.countFalseDeaths(VICTIM_NODE));
  }

  /** One node offers two others three times the large requests that they can answer. */
  static void measureLargeMessages(Trial trial) throws IOException, InterruptedException {
    try (OverloadCluster cluster = new OverloadCluster(trial.cluster.getDirectory())) {
      cluster.start(List.of("caller", "first", "second"), 1, trial.cluster.getKinetraConfig());
      CallStream large = cluster.createStream(LARGE_PAYLOAD_LENGTH, 1, 2);
      CallStream small = cluster.createStream(SMALL_PAYLOAD_LENGTH, 1, 2);
      small.setRate(BYSTANDER_RATE);
      large.measureClosedLoop(/* window= */ 4, STEP_SECONDS);
      double capacity = large.measureClosedLoop(/* window= */ 4, STEP_SECONDS);
      small.endInterval();
      large.setRate(3 * capacity);
      Interval excess = large.measure(EXCESS_SECONDS);
      Interval bystanders = small.endInterval();
      TimeUnit.SECONDS.sleep(DRAIN_SECONDS);
      trial.report("1 MiB requests: capacity, replies/s", capacity);
      String prefix = "1 MiB requests, 3x: ";
      reportExcess(trial, prefix, excess, capacity);
      trial.report(prefix + "small requests answered, %", bystanders.getAnsweredPercent());
    }
  }

  private static void reportExcess(Trial trial, String prefix, Interval excess, double capacity) {
    trial.report(prefix + "sent, % of the capacity", 100 * excess.getSentRate() / capacity);
    trial.report(prefix + "replies, % of the capacity", 100 * excess.getReplyRate() / capacity);
    trial.report(prefix + "neither answered nor refused, %", excess.getUnknownPercent());
  }

  private static void slowDownMachine(OverloadCluster cluster)
      throws IOException, InterruptedException {
    String lastCore = Integer.toString(Runtime.getRuntime().availableProcessors() - 1);
    Commands.pinProcess(cluster.startBusyLoops(BUSY_LOOP_COUNT), lastCore);
    for (int node : SLOW_NODES) {
      Commands.pinProcess(cluster.getProcessId(node), lastCore);
    }
  }
}
