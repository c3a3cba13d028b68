package io.kinetra.core.data.link;

import io.kinetra.core.model.View;
import io.kinetra.core.wire.link.Frames;

/**
 * Decides whether this node sends through routers. They add two hops, so they pay only on a machine
 * whose nodes together send many messages, each too few to any one peer to fill a datagram.
 *
 * <p>Busy epochs earn credit and quiet ones spend it. An epoch begins only with a message, so a
 * node that pauses or falls behind keeps its routers, without which it would need more datagrams.
 *
 * <p>A machine of one process with several cores has few links, so their acks find carriers, and
 * routers save only what a trunk batches. Its threshold therefore rises with the number of machines
 * over which its messages spread; journal/direct-sends.md has the measurements.
 */
final class RouterDemand {
  private static final int EPOCHS_PER_SECOND = 10;
  private static final long EPOCH_NANOS = 1_000_000_000 / EPOCHS_PER_SECOND;
  private static final int MAX_CREDIT = 10 * EPOCHS_PER_SECOND;
  private static final int MIN_LOCAL_MEMBER_COUNT = 4;

  /** One message to each peer in each millisecond, which its own link begins to batch. */
  private static final int DENSE_MESSAGES_PER_EPOCH = 100;

  /** At the default threshold, a trunk to one of this many machines batches three messages. */
  private static final int MACHINES_PER_THRESHOLD = 8;

  private static final int MAX_COUNTED_MACHINE_COUNT = 256;

  private final LinkTable table;
  private final RouterSelector selector;
  private final int threshold;
  private long epochEndNanos;
  private int credit;
  private int messageCount;
  private int replyAllowance;

  /** The count at which this epoch's demand is next examined. */
  private int decisionCount;

  /**
   * This epoch's messages to each machine until its decision; empty unless the process has cores.
   */
  private int[] countsByMachine = new int[0];

  /** The pairs among those messages that have the same machine. */
  private long sameMachinePairCount;

  RouterDemand(LinkTable table, RouterSelector selector) {
    this.table = table;
    this.selector = selector;
    threshold = table.config.routerThreshold();
  }

  boolean isActive() {
    return credit > 0;
  }

  /** Lets one more reply count, because other nodes use routers. */
  void allowReply() {
    replyAllowance++;
  }

  /**
   * Counts a message to another machine, whether it is sent or refused. Replies that outnumber the
   * other messages are those of a hot actor, and say nothing about the rest of the machine.
   */
  void addMessage(int slot, boolean isReply) {
    if (table.nowNanos >= epochEndNanos) {
      startEpoch();
    }
    if (isReply && replyAllowance <= 0 && threshold > 0) {
      return;
    }
    replyAllowance += isReply ? -1 : 1;
    if (messageCount < decisionCount && countsByMachine.length > 0) {
      int machine = selector.getMachines().findMachine(slot);
      sameMachinePairCount += countsByMachine[Math.floorMod(machine, countsByMachine.length)]++;
    }
    if (++messageCount == decisionCount) {
      decide();
    }
  }

  private void startEpoch() {
    View view = table.getState().view();
    int memberCount = view.getMemberCount();
    int selfSlot = table.getState().selfSlot();
    boolean hasCores = view.isOccupied(selfSlot) && view.getProfile(selfSlot).core().count() > 1;
    countsByMachine = new int[hasCores ? MAX_COUNTED_MACHINE_COUNT : 0];
    sameMachinePairCount = 0;
    boolean isDense = threshold > 0 && messageCount > DENSE_MESSAGES_PER_EPOCH * memberCount;
    credit = isDense ? credit / 2 : Math.max(0, credit - 1);
    // Few machines have more members than this, so a lower count needs no look at the view.
    int maxLocalCount = Math.min(memberCount, Frames.ALIAS_COUNT);
    decisionCount = isDense ? 0 : getRequiredCount(maxLocalCount);
    epochEndNanos = table.nowNanos + EPOCH_NANOS;
    messageCount = 0;
    replyAllowance /= 2;
  }

  private void decide() {
    int localCount = selector.countLocalMembers();
    if (localCount < (threshold == 0 ? 2 : MIN_LOCAL_MEMBER_COUNT)) {
      return;
    }
    double factor = Math.max(1, estimateMachineCount() / MACHINES_PER_THRESHOLD);
    decisionCount = (int) (getRequiredCount(localCount) * factor);
    if (messageCount >= decisionCount) {
      credit = Math.min(credit + 2, MAX_CREDIT);
    }
  }

  /** Returns the inverse of the chance that two counted messages have the same machine, or 0. */
  private double estimateMachineCount() {
    return countsByMachine.length == 0
        ? 0
        : messageCount * (messageCount - 1.0) / 2 / (sameMachinePairCount + 1);
  }

  /** Half the threshold keeps the routers in use, so that a load near it does not alternate. */
  private int getRequiredCount(int localCount) {
    return Math.max(1, threshold / EPOCHS_PER_SECOND / localCount / (isActive() ? 2 : 1));
  }
}
