package io.kinetra.scenario;

/**
 * One entry of a scenario's {@code faults}.
 *
 * @param forNanos the length of a condition or of an action's repetition, or {@link #UNBOUNDED}
 * @param everyNanos the period of a repeated action, or 0
 * @param isExternal whether a socket run leaves the injection to the user; the simulator injects it
 */
public record Fault(
    long atNanos, long forNanos, long everyNanos, FaultEffect effect, boolean isExternal) {
  /** An absent {@code for} or {@code restart_after}, and the time of what never happens. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  public Fault(long atNanos, long forNanos, long everyNanos, FaultEffect effect) {
    this(atNanos, forNanos, everyNanos, effect, false);
  }

  /** Returns whether nodes restart with an empty or a stale disk. */
  public boolean losesDisk() {
    return effect instanceof FaultEffect.Crash crash && crash.disk() != DiskState.INTACT;
  }

  public Fault withEffect(FaultEffect newEffect) {
    return new Fault(atNanos, forNanos, everyNanos, newEffect, isExternal);
  }

  /** Returns the exclusive end of the condition or repetition, or {@link #UNBOUNDED}. */
  public long getEndNanos() {
    return forNanos == UNBOUNDED ? UNBOUNDED : atNanos + forNanos;
  }
}
