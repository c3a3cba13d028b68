package io.kinetra.core.control.membership;

import io.kinetra.core.control.membership.Probe.Trigger;
import io.kinetra.core.event.MemberCause;
import io.kinetra.core.event.MemberStatus;
import io.kinetra.core.wire.MemberEntry;

/**
 * Merges what other nodes say into the table. Entries are ordered by refutation, then alive before
 * accused, and the table keeps the maximum, so the delivery order does not matter. Only an entry
 * that changes the table is relayed.
 */
record EntryMerger(MemberTable table, Prober prober, GossipQueue gossipQueue) {

  /**
   * Merges {@code entry} from {@code senderSlot}.
   *
   * @param isNews whether the entry is being gossiped, as opposed to being sent as a repair
   */
  void merge(long nowNanos, MemberEntry entry, int senderSlot, boolean isNews) {
    if (!table.contains(entry) || entry.refutation() < table.getRefutation(entry.slot())) {
      return;
    }
    if (entry.slot() == table.getSelfSlot()) {
      refute(nowNanos, entry, senderSlot);
    } else if (entry.isAccused()) {
      mergeAccusation(nowNanos, entry, senderSlot);
    } else if (entry.refutation() > table.getRefutation(entry.slot())) {
      boolean wasSuspect = !table.isAlive(entry.slot());
      markAlive(nowNanos, entry.slot(), entry.refutation(), MemberCause.GOSSIP, senderSlot);
      if (wasSuspect) {
        prober.rewindProbe(entry.slot());
      }
      if (isNews) {
        gossipQueue.addRefutation(entry.slot());
      }
    }
  }

  /**
   * Merges an entry of gossip or anti-entropy. Such an entry may be older than a crash, so for a
   * member that is dead it only starts a probe, whose ack then shows the refutation.
   */
  void mergeReport(long nowNanos, MemberEntry entry, int senderSlot, boolean isNews) {
    if (!table.contains(entry)) {
      return;
    }
    int slot = entry.slot();
    if (!isNews && entry.isAccused() && table.isPeer(slot) && table.isAlive(slot)) {
      // The member may have crashed just after a refutation that few others have seen.
      prober.startProbe(slot, Trigger.REPORT);
    }
    if (!table.isDead(slot)) {
      merge(nowNanos, entry, senderSlot, isNews);
    } else if (entry.refutation() > table.getRefutation(slot)) {
      prober.scheduleRecontact(slot);
    }
  }

  /**
   * Learns the refutation of a message from {@code slot} itself. A message can be older than a
   * crash too, so a dead member returns only if it {@code isAnswer} to a probe; otherwise one
   * starts.
   */
  void mergeContact(long nowNanos, int slot, int refutation, int senderSlot, boolean isAnswer) {
    if (refutation <= table.getRefutation(slot)) {
      return;
    }
    if (table.isDead(slot) && !isAnswer) {
      prober.scheduleRecontact(slot);
      return;
    }
    MemberCause cause = slot == senderSlot ? MemberCause.DIRECT_CONTACT : MemberCause.GOSSIP;
    boolean wasSuspect = !table.isAlive(slot);
    markAlive(nowNanos, slot, refutation, cause, senderSlot);
    if (wasSuspect && !isAnswer) {
      prober.rewindProbe(slot);
    }
  }

  private void markAlive(
      long nowNanos, int slot, int refutation, MemberCause cause, int reporterSlot) {
    MemberStatus previousStatus = table.getStatus(slot);
    table.update(nowNanos, slot, refutation, MemberStatus.ALIVE, cause, reporterSlot);
    if (previousStatus != MemberStatus.ALIVE) {
      gossipQueue.addRefutation(slot);
    }
    if (previousStatus == MemberStatus.DEAD) {
      prober.recheckVerdicts();
    }
  }

  private void refute(long nowNanos, MemberEntry entry, int senderSlot) {
    if (entry.isAccused() && entry.refutation() < MemberEntry.MAX_REFUTATION) {
      table.update(
          nowNanos,
          entry.slot(),
          entry.refutation() + 1,
          MemberStatus.ALIVE,
          MemberCause.REFUTATION,
          senderSlot);
      gossipQueue.addRefutation(entry.slot());
    }
  }

  private void mergeAccusation(long nowNanos, MemberEntry entry, int senderSlot) {
    int slot = entry.slot();
    boolean isNewIncarnation = entry.refutation() > table.getRefutation(slot);
    if (!isNewIncarnation && table.isDead(slot)) {
      return;
    }
    if (isNewIncarnation && !table.isAlive(slot)) {
      prober.rewindProbe(slot);
    }
    Probe probe = prober.startProbe(slot, Trigger.REPORT);
    if (isNewIncarnation || table.isAlive(slot)) {
      table.update(
          nowNanos, slot, entry.refutation(), MemberStatus.SUSPECT, MemberCause.GOSSIP, senderSlot);
      gossipQueue.remove(slot);
      probe.isGossipPending = true;
    }
    probe.isConfirmed = true;
  }
}
