package io.kinetra.core.control.membership;

import io.kinetra.core.wire.MemberEntry;
import org.jspecify.annotations.Nullable;

/** Decides what this node tells others about a member, in gossip and in anti-entropy alike. */
final class EntryExporter {
  private final MemberTable table;
  private final Prober prober;
  private final LocalHealth health;

  EntryExporter(MemberTable table, Prober prober, LocalHealth health) {
    this.table = table;
    this.prober = prober;
    this.health = health;
  }

  /**
   * Returns the entry for an occupied {@code slot}, or null for an accusation that must not spread:
   * one formed while this node was isolated or lossy, or one that predates a heal.
   */
  @Nullable MemberEntry export(long nowNanos, int slot) {
    if (table.isAlive(slot)) {
      return table.getEntry(slot, false);
    }
    if (!health.mayAccuse(nowNanos)) {
      return null;
    }
    int selfSlot = table.getSelfSlot();
    if (table.isDead(slot)) {
      return table.isVerified(slot) ? createAccusation(slot, selfSlot, -1) : null;
    }
    Probe probe = prober.findProbe(slot);
    if (probe == null) {
      return null;
    }
    return probe.isTimedOut
        ? createAccusation(slot, selfSlot, probe.firstReporter)
        : createAccusation(slot, probe.firstReporter, probe.secondReporter);
  }

  private MemberEntry createAccusation(int slot, int firstReporter, int secondReporter) {
    return new MemberEntry(
        slot,
        table.getView().getGeneration(slot),
        table.getRefutation(slot),
        true,
        firstReporter,
        secondReporter);
  }
}
