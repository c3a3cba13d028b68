package io.kinetra.core.actor;

/** Unwinds a thread that comes back from application code after another has taken over its loop. */
public final class ThreadAbandonedError extends Error {
  private static final long serialVersionUID = 1;

  public ThreadAbandonedError() {
    super("another thread has taken over the data loop", null, false, false);
  }
}
