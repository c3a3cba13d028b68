package io.kinetra.node;

import io.kinetra.core.control.recovery.Blocker;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.node.admin.AdminClient;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a node holds no lease, once the reason has lasted for two checks, and each minute. */
final class BlockerLog {
  static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(KinetraNode.class);
  private static final int CHECKS_PER_REPETITION = 60;

  private static final int MAX_PROBE_COUNT = 3;

  private final NodeSettings settings;
  private final StoreFloorReader storeFloors;
  private Blocker previous = Blocker.NONE;
  private int unchangedCount;
  private volatile String otherRelease = "";

  BlockerLog(NodeSettings settings, StoreFloorReader storeFloors) {
    this.storeFloors = storeFloors;
    this.settings = settings;
  }

  /**
   * Nodes of another release seem silent, and the advice to recover without them would be wrong.
   */
  String describeBlocker(Blocker blocker) {
    String foundingBlocker = storeFloors.getBlocker();
    if (blocker.reason() == Blocker.Reason.NO_CLUSTER && !foundingBlocker.isEmpty()) {
      return foundingBlocker;
    }
    String release = otherRelease;
    return blocker.reason() == Blocker.Reason.NONE || release.isEmpty()
        ? blocker.describe()
        : release + "; stop all nodes, then start them with one release";
  }

  /** It may block for seconds, and runs on one thread. */
  void check(Blocker blocker) {
    unchangedCount = blocker.equals(previous) ? unchangedCount + 1 : 0;
    previous = blocker;
    NodeAddress address = settings.identity().address();
    if (blocker.reason() == Blocker.Reason.NONE) {
      otherRelease = "";
      return;
    }
    boolean isLogDue = unchangedCount % CHECKS_PER_REPETITION == 1;
    if (isLogDue || !otherRelease.isEmpty()) {
      AdminClient client = new AdminClient(settings.keyRing().get());
      otherRelease =
          Stream.concat(blocker.addresses().stream(), settings.seeds().getAddresses().stream())
              .filter(peer -> !peer.equals(address))
              .distinct()
              .limit(MAX_PROBE_COUNT)
              .flatMap(peer -> client.findOtherRelease(peer).stream())
              .findFirst()
              .orElse("");
    }
    if (isLogDue) {
      LOGGER.warn("Node {} is not serving: {}", address, describeBlocker(blocker));
    }
  }
}
