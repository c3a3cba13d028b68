package io.kinetra.core.control.membership;

import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.wire.MemberEntry;
import io.kinetra.core.wire.MembershipMessages.Ack;
import io.kinetra.core.wire.MembershipMessages.Ping;

/**
 * Keeps the table of a node that has lost its membership up to date until it is admitted again,
 * which can take indefinitely long while a recovery is pending.
 *
 * <p>Members accept neither gossip nor probe requests from such a node, so it pings every member of
 * its last view itself, under generation 0. A member answers these pings and learns nothing from
 * them.
 */
final class NonMemberProbing {
  /** Most nodes have rejoined by then. */
  private static final int START_DELAY_ROUNDS = 2;

  private static final int ROUNDS_PER_PASS = 8;

  private final MemberTable table;
  private final MessageSender sender;
  private final Prober prober;
  private final EntryMerger merger;
  private int roundIndex;

  NonMemberProbing(MemberTable table, MessageSender sender, Prober prober, EntryMerger merger) {
    this.table = table;
    this.sender = sender;
    this.prober = prober;
    this.merger = merger;
  }

  void start() {
    roundIndex = -START_DELAY_ROUNDS;
  }

  void runRound() {
    if (roundIndex < 0) {
      roundIndex++;
    } else {
      prober.extendSweep(table.getView().getSlotCount() / ROUNDS_PER_PASS + 1);
    }
  }

  /** On a member: answers a ping that names its generation, and returns whether it did. */
  boolean answerPing(NodeAddress source, Ping ping) {
    // The slot is not compared: it can differ in a view of another history.
    if (ping.target().generation() != table.getView().getGeneration(table.getSelfSlot())) {
      return false;
    }
    sender.sendToAddress(source, new Ack(ping.nonce(), -1));
    return true;
  }

  /** On a non-member: handles an ack, and returns whether it came from a live incarnation. */
  boolean handleAck(long nowNanos, NodeAddress source, int generation, int refutation, Ack ack) {
    int slot = table.getView().findSlot(source);
    if (!table.contains(new MemberEntry(slot, generation, refutation, false))
        || refutation > MemberEntry.MAX_REFUTATION
        || table.isDeadIncarnation(slot, refutation)) {
      return false;
    }
    merger.mergeContact(nowNanos, slot, refutation, slot, prober.isAnswer(slot, ack.nonce()));
    prober.handleAck(nowNanos, slot, ack.nonce(), -1);
    return true;
  }
}
