package io.kinetra.node.socket;

/**
 * Lets the optimizing compiler yield to the other threads. Thirty cold JVMs otherwise compile on
 * three of eight cores for a minute; see journal/cold-start.md.
 */
public final class CompilerPriority {
  /** A safepoint can wait for the compiler's next time slice, which at 19 took over 2 s. */
  private static final int NICE_OFFSET = 8;

  private static final boolean IS_RESTORABLE = ThreadPriorities.canRestore();

  private static boolean isLowered;

  private CompilerPriority() {}

  /** Returns whether the process may raise a priority that it has lowered. */
  public static boolean isRestorable() {
    return IS_RESTORABLE;
  }

  /** Lowers the priority, if that is restorable, until the node knows how crowded its host is. */
  public static void lowerForStart() {
    setLowered(IS_RESTORABLE);
  }

  public static synchronized void setLowered(boolean shouldLower) {
    if (shouldLower != isLowered) {
      isLowered = shouldLower;
      ThreadPriorities.findThreads("C2 Compiler")
          .forEach(id -> ThreadPriorities.setNiceOffset(id, shouldLower ? NICE_OFFSET : 0));
    }
  }
}
