package io.kinetra.core.control.membership;

import io.kinetra.core.config.Config;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import io.kinetra.core.random.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides who is at fault when two members of a working view cannot reach each other, not even
 * through a third: the one that a {@link Census} finds short of a majority of the view. A member
 * that reaches fewer stays as long as relays make up for it. Once found short, a node must pass a
 * census before it serves again.
 */
final class ReachMonitor {
  private final MemberTable table;
  private final MessageSender sender;
  private final SlotCycle order;
  private final long tickNanos;
  private final int passTicks;
  private final int timeoutTicks;
  private @Nullable Census census;
  private long deadlineNanos;

  /** From when a member whose probe has timed out should have been evicted. */
  private long evictionDueNanos = Long.MAX_VALUE;

  private int countedRefutation;
  private boolean isShort;

  ReachMonitor(Config config, MemberTable table, MessageSender sender, SeededRandom random) {
    this.table = table;
    this.sender = sender;
    order = new SlotCycle(random);
    tickNanos = config.get(MembershipConfig.RETRY_INTERVAL);
    passTicks = MembershipConfig.getTickCount(config, MembershipConfig.RECONTACT_DURATION) / 2 + 1;
    timeoutTicks = MembershipConfig.getTickCount(config, MembershipConfig.PROBE_TIMEOUT);
  }

  boolean isShort() {
    return isShort;
  }

  /** Starts a count in progress again, for the members of a new view. */
  void enterView() {
    evictionDueNanos = census == null ? Long.MAX_VALUE : Long.MIN_VALUE;
    census = null;
  }

  /** Records that a member has answered neither directly nor through helpers. */
  void recordTimeout(long nowNanos) {
    evictionDueNanos = Math.min(evictionDueNanos, nowNanos + tickNanos * timeoutTicks * 3 / 4);
  }

  /** Counts a sample of another node's view, if this non-member has been found short. */
  void handleSample(List<NodeAddress> sample) {
    if (isShort && census == null) {
      census = new Census(sample, sample.size() / 2 + sample.size() % 2, passTicks, timeoutTicks);
    }
  }

  void handleAck(int number) {
    if (census != null) {
      census.handleAck(number);
    }
  }

  long getDeadlineNanos() {
    return census == null ? Long.MAX_VALUE : deadlineNanos;
  }

  /** Without {@code hasQuorum}, a silent member in the view is no sign of a missing relay. */
  void poll(long nowNanos, boolean hasQuorum) {
    if (nowNanos < deadlineNanos) {
      return;
    }
    // An accusation of this node means that the other end of some pair has timed out.
    int refutation = table.hasSelf() ? table.getRefutation(table.getSelfSlot()) : 0;
    if (refutation > countedRefutation && hasQuorum) {
      recordTimeout(nowNanos);
    }
    countedRefutation = refutation;
    boolean isDue = isShort || nowNanos >= evictionDueNanos || !table.getDeadSlots().isEmpty();
    if (census == null && hasQuorum && isDue) {
      evictionDueNanos = Long.MAX_VALUE;
      census = new Census(listPeers(), table.getMemberCount() / 2, passTicks, timeoutTicks);
    }
    if (census == null) {
      return;
    }
    if (census.hasPassed() || census.isOver()) {
      isShort = !census.hasPassed();
      census = null;
      deadlineNanos = nowNanos + tickNanos * timeoutTicks / 2;
    } else {
      census.runTick(sender);
      deadlineNanos = nowNanos + tickNanos;
    }
  }

  private List<NodeAddress> listPeers() {
    View view = table.getView();
    List<NodeAddress> peers = new ArrayList<>();
    for (int i = 0; i < view.getSlotCount(); i++) {
      int slot = order.takeSlot(view.getSlotCount());
      if (table.isPeer(slot)) {
        peers.add(view.getAddress(slot));
      }
    }
    return peers;
  }
}
