package io.kinetra.node;

import io.kinetra.core.CoreConfigKeys;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.node.loop.LoopConfig;
import io.kinetra.recording.RecordingConfig;
import java.util.List;
import java.util.stream.Stream;

/** The tuning keys of a real node, which the simulator has no use for. */
public final class NodeConfig {
  public static final ConfigKey<Long> SOCKET_BUFFER_SIZE =
      ConfigKey.ofSize(
          "node.socket_buffer_size",
          "4MiB",
          "64KiB",
          "1GiB",
          "Kernel buffer of each UDP socket and direction; Linux caps it at net.core.rmem_max and wmem_max.");
  public static final ConfigKey<Boolean> NATIVE_SOCKET =
      ConfigKey.ofBoolean(
          "node.native_socket",
          true,
          "Whether the UDP sockets batch system calls through native code, where Linux allows it.");
  public static final ConfigKey<Boolean> NATIVE_CIPHER = LoopConfig.NATIVE_CIPHER;
  public static final ConfigKey<Boolean> SHARED_MEMORY =
      ConfigKey.ofBoolean(
          "node.shared_memory",
          true,
          "Whether the nodes of one machine and user exchange messages through /dev/shm, which routers need.");
  public static final ConfigKey<Integer> CORES = LoopConfig.CORES;
  public static final ConfigKey<Long> BATCH_INTERVAL = LoopConfig.BATCH_INTERVAL;

  public static final ConfigKey<Integer> TASK_QUEUE_CAPACITY = LoopConfig.TASK_QUEUE_CAPACITY;
  public static final ConfigKey<Long> DRAIN_TIMEOUT = LoopConfig.DRAIN_TIMEOUT;
  public static final ConfigKey<Long> BLOCKED_LOOP_THRESHOLD = LoopConfig.BLOCKED_LOOP_THRESHOLD;
  public static final ConfigKey<Long> SEED_REFRESH_INTERVAL =
      ConfigKey.ofDuration(
          "node.seed_refresh_interval",
          "5s",
          "100ms",
          "1h",
          "Time between DNS lookups of the seeds that are names.");
  public static final ConfigKey<Long> KEY_RELOAD_INTERVAL =
      ConfigKey.ofDuration(
          "node.key_reload_interval", "2s", "10ms", "1h", "Time between reads of the key file.");

  /** The keys of this class. */
  public static final List<ConfigKey<?>> KEYS = ConfigKey.listConstants(NodeConfig.class);

  /** Every key that a real node reads. */
  public static final List<ConfigKey<?>> ALL_KEYS =
      Stream.of(CoreConfigKeys.ALL, KEYS, RecordingConfig.KEYS).flatMap(List::stream).toList();

  private NodeConfig() {}
}
