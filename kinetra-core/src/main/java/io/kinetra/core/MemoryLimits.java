package io.kinetra.core;

import io.kinetra.core.config.Config;
import io.kinetra.core.config.ConfigKey;
import io.kinetra.core.data.DataConfig;
import io.kinetra.core.data.hosting.ExecutorConfig;
import io.kinetra.core.data.link.LinkConfig;

/**
 * Lowers the default limits of the data loop's queues to shares of the heap, so that a node refuses
 * work before it runs out of memory. A limit that the operator has set stays.
 */
public final class MemoryLimits {
  private MemoryLimits() {}

  public static Config applyTo(Config config, long heapBytes) {
    Config limited = capSize(config, ExecutorConfig.MAX_MAILBOX_SIZE, heapBytes / 12);
    limited = capSize(limited, ExecutorConfig.MAX_EFFECT_SIZE, heapBytes / 32);
    limited = capSize(limited, DataConfig.MAX_HELD_SIZE, heapBytes / 64);
    limited = capSize(limited, DataConfig.MAX_COPY_SIZE, heapBytes / 8);
    limited = capSize(limited, LinkConfig.TOTAL_QUEUE, heapBytes / 48);
    limited = capSize(limited, LinkConfig.PEER_QUEUE, heapBytes / 128);
    limited = capSize(limited, LinkConfig.RECEIVE_BUFFER, heapBytes / 24);
    limited = capCount(limited, DataConfig.MAX_PENDING_REQUESTS, heapBytes / 4_096);
    return capCount(limited, DataConfig.ROUTE_CACHE_SIZE, heapBytes / 2_048);
  }

  /** Lowers the default of {@code key} to {@code maxCount}. */
  public static Config capCount(Config config, ConfigKey<Integer> key, long maxCount) {
    return isDefault(config, key) && config.get(key) > maxCount
        ? config.with(key, Long.toString(maxCount))
        : config;
  }

  private static Config capSize(Config config, ConfigKey<Long> key, long maxBytes) {
    return isDefault(config, key) && config.get(key) > maxBytes
        ? config.with(key, maxBytes + "B")
        : config;
  }

  private static boolean isDefault(Config config, ConfigKey<?> key) {
    return !config.getOverrides().containsKey(key.name());
  }
}
