package io.kinetra.verify.history;

/** The series of the viewer's timeline. */
public enum Activity {
  SUSPICIONS,
  DEATHS,
  VIEWS,
  /** Activations that were suspended, resumed or told that they lost. */
  ACTOR_CHANGES,
  FAILED_REQUESTS;

  /** The resolution of each series. */
  public static final long PERIOD_NANOS = 100_000_000;
}
