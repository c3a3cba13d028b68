package io.kinetra.core.actor;

/**
 * Asks an activation to stop for a move as soon as it is idle.
 *
 * @param maxWaitNanos how long it may take to become idle before it declines
 * @param admitsActorMessages whether other actors still reach it meanwhile, as a call that it
 *     awaits may need
 */
public record HandOverRequest(
    Mode mode, Urgency urgency, long maxWaitNanos, boolean admitsActorMessages) {
  /** What happens to an idle actor. */
  public enum Mode {
    /** It stops if its state can move, and declines otherwise. */
    MOVE,
    /** It stops even if its state cannot move. */
    MOVE_OR_SHUT_DOWN,
    /** It stops, and no member can run its kind, so its state is lost. */
    SHUT_DOWN_WITHOUT_HOST,
    /** It stops because every member drains. */
    SHUT_DOWN_WITH_CLUSTER
  }

  /** What counts as idle. */
  public enum Urgency {
    /** No caller waits for its reply, and it awaits no reply or effect. */
    NORMAL,
    /** As above, and while it owes no reply, its timers and updates wait, so they start no call. */
    URGENT,
    /** As above, and its new calls are then refused. */
    REFUSE_CALLS,
    /** As above, but it stops after {@code maxWaitNanos} in any case. */
    FORCED,
    /** Like {@code NORMAL}, and it has no timer or watch from outside its start callback. */
    OPTIONAL
  }

  /** The length of a drain's last attempt, in which the actor gets no message at all. */
  public static final long FORCED_WAIT_NANOS = 4_000_000_000L;

  /** Returns the request of a drain's last attempt. */
  public static HandOverRequest createForced(Mode mode) {
    return new HandOverRequest(mode, Urgency.FORCED, FORCED_WAIT_NANOS, false);
  }
}
