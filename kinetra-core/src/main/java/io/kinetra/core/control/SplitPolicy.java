package io.kinetra.core.control;

import io.kinetra.core.model.View;
import io.kinetra.core.model.ViewDelta;
import io.kinetra.core.model.ViewHistory;
import io.kinetra.core.wire.JoinMessages.ViewNotice;
import it.unimi.dsi.fastutil.ints.IntList;

/** Every decision of the control plane that depends on the {@link OwnershipPolicy}. */
public sealed interface SplitPolicy permits ExclusivePolicy, AvailablePolicy {
  /** What a member does about a notice of another view. */
  enum Reaction {
    IGNORE,
    /** Answers with a notice that echoes the sender's challenge. */
    ECHO,
    /** The same, with a challenge of its own. */
    CHALLENGE,
    /** Ends its generation, and joins the sender's view. */
    REJOIN
  }

  static SplitPolicy of(OwnershipPolicy policy) {
    return policy == OwnershipPolicy.AVAILABLE
        ? AvailablePolicy.INSTANCE
        : ExclusivePolicy.INSTANCE;
  }

  /**
   * Returns the latest time from which an issuer may start leases, or 0.
   *
   * @param vouchedNanos until when a quorum has vouched for the issuer in its view, or 0
   * @param quorumNanos when a quorum was last in contact with it, or 0
   */
  long findBackedNanos(ControlConfig config, long nowNanos, long vouchedNanos, long quorumNanos);

  /** Returns whether the best issuer that a member knows, which is itself, acts as the leader. */
  boolean mayLead(boolean hasQuorum);

  /** Returns those of the unreachable members that do not count towards a quorum. */
  IntList listAbsentSlots(View view, IntList unreachableSlots);

  /** Returns whether a ballot without {@code absentSlots} must complete an accepted proposal. */
  boolean mustAdopt(View view, ViewDelta accepted, IntList absentSlots);

  /** Returns whether the member in {@code slot} obeys {@code delta}, which removes it. */
  boolean isRemovalBinding(View parent, ViewDelta delta, int slot);

  /** Returns whether a higher view number always belongs to a successor of a lower one. */
  boolean hasOneHistory();

  /**
   * Judges a notice that the member in {@code selfSlot} has received.
   *
   * @param senderSlot the sender's slot in the current view of {@code history}, or -1
   * @param hasQuorum whether a quorum of that view has just been in contact
   */
  Reaction judgeNotice(
      long nowNanos,
      ViewHistory history,
      int selfSlot,
      int senderSlot,
      boolean hasQuorum,
      ViewNotice notice);
}
