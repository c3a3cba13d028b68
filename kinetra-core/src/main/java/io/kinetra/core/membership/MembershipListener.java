package io.kinetra.core.membership;

/** Observes the membership table. An implementation must not call back into {@link Membership}. */
public interface MembershipListener {
  /**
   * Reports a change in the status or refutation of {@code slot}, which may be the own slot.
   * Changes that {@link Membership#applyView} makes are not reported.
   */
  void onMemberChanged(long nowNanos, int slot);
}
