package io.kinetra.node;

import io.kinetra.core.control.recovery.Blocker;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a node holds no lease, once the reason has lasted for two checks, and each minute. */
final class BlockerLog {
  static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final int CHECKS_PER_REPETITION = 60;

  private final String address;
  private Blocker previous = Blocker.NONE;
  private int unchangedCount;

  BlockerLog(String address) {
    this.address = address;
  }

  synchronized void check(Blocker blocker) {
    unchangedCount = blocker.equals(previous) ? unchangedCount + 1 : 0;
    previous = blocker;
    if (blocker.reason() != Blocker.Reason.NONE && unchangedCount % CHECKS_PER_REPETITION == 1) {
      LOGGER.warn("Node {} is not serving: {}", address, blocker.describe());
    }
  }
}
