package io.kinetra.core.model;

import io.kinetra.core.model.ViewDelta.Admission;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far apart a view keeps hosts and their holders. A quorum syncs each change that may weaken
 * this, so a recovery knows that it also held in the views that only failed members had installed.
 * {@code models/survivors.pml} checks the rule.
 */
public final class CopySeparation {
  private final View view;

  /** The worst level of any holder, or of its slot once it is removed; null without a holder. */
  private final @Nullable AckLevel level;

  public CopySeparation(View view) {
    this.view = view;
    AckLevel worst = null;
    for (int slot = 0; slot < view.getSlotCount(); slot++) {
      for (MemberRef holder : view.getPair(slot).holders()) {
        AckLevel holderLevel = AckLevel.between(view, slot, holder.slot());
        worst = worst == null || holderLevel.compareTo(worst) < 0 ? holderLevel : worst;
      }
    }
    level = worst;
  }

  /** Returns whether no host has a holder among members that only {@code spread} separates. */
  public boolean exceeds(AckLevel spread) {
    return level == null || level.compareTo(spread) > 0;
  }

  public boolean isWeakenedBy(ViewDelta delta) {
    return delta.pairChanges().stream().anyMatch(this::isWeakenedBy)
        || (level != null
            && delta.admissions().stream().anyMatch(admission -> isAddedHost(delta, admission)));
  }

  /**
   * Returns {@code change} if it needs no sync, and else its refusal: the next revision of the
   * present pair. One that has lost a holder protects nothing, so its host goes over to the store.
   */
  public PairChange selectUnsyncedChange(PairChange change) {
    if (!isWeakenedBy(change)) {
      return change;
    }
    BackupPair present = view.getPair(change.host().slot());
    List<MemberRef> holders = present.isWholeIn(view) ? present.holders() : List.of();
    return new PairChange(change.host(), new BackupPair(change.pair().revision(), holders));
  }

  /** Returns whether {@code change} has the first holder, or the first of a worse level. */
  private boolean isWeakenedBy(PairChange change) {
    return change.pair().holders().stream()
        .anyMatch(
            holder ->
                holder.slot() >= view.getSlotCount()
                    || exceeds(AckLevel.between(view, change.host().slot(), holder.slot())));
  }

  /** Returns whether a host with {@code profile} would replace the member in {@code slot}. */
  public boolean isKeptByRestart(int slot, MemberProfile profile) {
    return level == null
        || profile.kinds().isEmpty()
        || (view.isOccupied(slot)
            && !view.getProfile(slot).kinds().isEmpty()
            && view.getZone(slot).equals(profile.zone()));
  }

  private boolean isAddedHost(ViewDelta delta, Admission admission) {
    int newIndex = admission.profileIndex() - view.getProfiles().size();
    MemberProfile profile =
        newIndex < 0
            ? view.getProfiles().get(admission.profileIndex())
            : delta.newProfiles().get(newIndex);
    // An admission has an address unless its slot keeps the machine and the disk.
    return !isKeptByRestart(admission.address().isNone() ? admission.slot() : -1, profile);
  }
}
