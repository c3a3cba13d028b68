package io.kinetra.core.data.hosting;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.control.ControlConfig;

/** The settings of mailboxes, executors and effects. */
public final class ExecutorConfig {
  public static final ConfigKey<Integer> MAX_ACTOR_THREADS =
      ConfigKey.ofInt(
          "node.max_actor_threads",
          0,
          0,
          1_024,
          "The most threads that run actors, the data loop's included; 0 is the number of cores.");
  public static final ConfigKey<Long> SLOW_HANDLER_THRESHOLD =
      ConfigKey.ofDuration(
          "actor.slow_handler_threshold",
          "250us",
          "0us",
          "1s",
          "Mean handler time from which an actor of a parallel kind never runs on the data loop's thread.");
  public static final ConfigKey<Long> HANDLER_TIMEOUT =
      ConfigKey.ofDuration(
          "actor.handler_timeout",
          "5s",
          "500ms",
          "24h",
          "Time after which a handler counts as stuck: its name is quarantined, and unless its kind is parallel the node exits.");
  public static final ConfigKey<Long> QUARANTINE_DURATION =
      ConfigKey.ofDuration(
          "actor.quarantine_duration",
          "5m",
          "0s",
          "24h",
          "How long the cluster refuses to start a name that has harmed its host; each repetition doubles it, and 0 turns it off.");
  public static final ConfigKey<Long> MAX_MAILBOX_DELAY =
      ConfigKey.ofDuration(
          "actor.max_mailbox_delay",
          "1s",
          "1ms",
          "1h",
          "How long a request may wait in a mailbox before it is refused, or half of its own timeout if that is longer than the default.");
  public static final ConfigKey<Long> MAX_MAILBOX_SIZE =
      ConfigKey.ofSize(
          "actor.max_mailbox_size",
          "256MiB",
          "64KiB",
          "64GiB",
          "Limit on the messages in all mailboxes of one node; one actor may hold a quarter.");
  public static final ConfigKey<Long> MAX_EFFECT_SIZE =
      ConfigKey.ofSize(
          "actor.max_effect_size",
          "128MiB",
          "64KiB",
          "64GiB",
          "Limit on the unfinished inputs of one effect on one node.");
  public static final ConfigKey<Integer> EFFECT_THREAD_COUNT =
      ConfigKey.ofInt(
          "node.effect_thread_count",
          8,
          1,
          1_024,
          "Calls of one blocking effect that run at once, unless the effect sets its own limit.");
  public static final ConfigKey<Integer> EFFECT_QUEUE_CAPACITY =
      ConfigKey.ofInt(
          "node.effect_queue_capacity",
          16_384,
          1,
          1 << 19,
          "Calls of one effect that may wait for their start; further ones are refused.");

  private ExecutorConfig() {}

  /**
   * Returns the time after which a handler on the data loop's thread counts as stuck. Later the
   * node might be no member any more, and could tell nobody which name to quarantine.
   */
  public static long getSerialTimeoutNanos(Config config) {
    return Math.min(
        config.get(HANDLER_TIMEOUT),
        config.get(ControlConfig.STUCK_TIMEOUT) - ExecutorDriver.PROGRESS_INTERVAL_NANOS);
  }

  /** Returns the number of threads besides the data loop's that may run actors. */
  public static int getWorkerCount(Config config, int coreCount) {
    int threadCount = config.get(MAX_ACTOR_THREADS);
    return (threadCount == 0 ? coreCount : threadCount) - 1;
  }
}
