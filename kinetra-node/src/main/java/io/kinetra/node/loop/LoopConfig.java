package io.kinetra.node.loop;

import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.config.Timeouts;
import io.kinetra.core.model.Core;

/** The tuning keys of the loops and their threads. */
public final class LoopConfig {
  /** A host with more nodes for each core trades latency and peak speed for CPU time. */
  public static final int MAX_UNCROWDED_NODES_PER_CORE = 2;

  public static final ConfigKey<Long> BATCH_INTERVAL =
      ConfigKey.ofDuration(
          "node.batch_interval",
          "1400us",
          "0ms",
          "2ms",
          "Longest time for which a data loop with steady traffic lets datagrams and timers accumulate and then handles them, to save CPU time. A call waits for three at worst.");
  public static final ConfigKey<Long> DRAIN_TIMEOUT = Timeouts.DRAIN_TIMEOUT;
  public static final ConfigKey<Long> BLOCKED_LOOP_THRESHOLD =
      ConfigKey.ofDuration(
          "node.blocked_loop_threshold",
          "250ms",
          "10ms",
          "1m",
          "Length of one data loop iteration that logs a warning with the running actor's name.");
  public static final ConfigKey<Boolean> NATIVE_CIPHER =
      ConfigKey.ofBoolean(
          "node.native_cipher",
          true,
          "Whether datagrams are encrypted by the system's OpenSSL 3, where Linux has it, or by the JDK.");
  public static final ConfigKey<Integer> TASK_QUEUE_CAPACITY =
      ConfigKey.ofInt(
          "node.task_queue_capacity",
          65_536,
          512,
          1 << 24,
          "Calls from other threads that may wait for the data loop, rounded up to a power of two.");

  public static final ConfigKey<Integer> CORES =
      new ConfigKey<>(
          "node.cores",
          "1",
          "The data loops of this node, or `auto` for one for each processor. Each takes the next two UDP ports.",
          LoopConfig::parseCoreCount);

  private LoopConfig() {}

  private static int parseCoreCount(String text) {
    if (text.strip().equalsIgnoreCase("auto")) {
      return Math.min(Core.MAX_COUNT, Runtime.getRuntime().availableProcessors());
    }
    int count = text.strip().matches("\\d{1,9}") ? Integer.parseInt(text.strip()) : 0;
    if (count < 1 || count > Core.MAX_COUNT) {
      throw new IllegalArgumentException(
          "value '" + text + "' must be between 1 and " + Core.MAX_COUNT + ", or auto");
    }
    return count;
  }
}
