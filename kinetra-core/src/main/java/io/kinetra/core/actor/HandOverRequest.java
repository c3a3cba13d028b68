package io.kinetra.core.actor;

/**
 * Asks an activation to stop for a move as soon as it is idle.
 *
 * @param maxWaitNanos how long it may take to become idle before it declines
 * @param admitsActorMessages whether other actors still reach it meanwhile, as a call that it
 *     awaits may need
 * @param isForced whether it stops even if that loses a state, a reply or an outcome. Otherwise it
 *     declines, and names what would be lost
 */
public record HandOverRequest(
    Mode mode, Urgency urgency, long maxWaitNanos, boolean admitsActorMessages, boolean isForced) {
  /** What happens to an idle actor. */
  public enum Mode {
    /** It stops if its state can move, and declines otherwise. */
    MOVE,
    /** As above, with a drain's limit on the length of the state. */
    MOVE_WITH_BACKLOG,
    /** As above, but an actor that saves no state shuts down. */
    MOVE_OR_SHUT_DOWN,
    /** It shuts down, because no member can take it. */
    SHUT_DOWN_WITHOUT_HOST,
    /** It shuts down, because the whole cluster stops. */
    SHUT_DOWN_WITH_CLUSTER
  }

  /** What counts as idle. */
  public enum Urgency {
    /** No caller waits for its reply, and it awaits no reply or effect. */
    NORMAL,
    /** As above, and while it owes no reply, its timers and updates wait, so they start no call. */
    URGENT,
    /** As above, also between attempts, and its restartable chains of calls start no more. */
    QUIESCE,
    /** As above, and after {@code maxWaitNanos} it is treated as idle or as immovable. */
    FINAL,
    /** Like {@code NORMAL}, and it has no timer or watch from outside its start callback. */
    OPTIONAL,
    /** Like {@code URGENT}, and it has no such timer or watch. */
    URGENT_OPTIONAL,
    /** Like {@code URGENT}, and the end of such a timer or watch is reported as a loss. */
    URGENT_UNASKED
  }

  /** Creates a request that loses nothing. */
  public HandOverRequest(
      Mode mode, Urgency urgency, long maxWaitNanos, boolean admitsActorMessages) {
    this(mode, urgency, maxWaitNanos, admitsActorMessages, /* isForced= */ false);
  }

  /** Returns this request for an actor whose mailbox has to move with it, or else to stay. */
  public HandOverRequest withBacklog() {
    return isForced
        ? this
        : new HandOverRequest(Mode.MOVE_WITH_BACKLOG, urgency, maxWaitNanos, false);
  }

  /** Returns this request as a drain's final attempt, in which the actor gets no message. */
  public HandOverRequest toFinal(long finalWaitNanos) {
    return new HandOverRequest(mode, Urgency.FINAL, finalWaitNanos, false, isForced);
  }
}
