package io.kinetra.replay.actor;

/** Gives a debugger one place to stop before any step, whatever code that step runs. */
final class Debugger {
  private Debugger() {}

  /**
   * Runs before each step. Set a breakpoint here with a condition such as {@code index == 1234}.
   */
  @SuppressWarnings("unused") // The parameters are for the breakpoint's condition.
  static void enterStep(long fencingToken, long index) {}
}
