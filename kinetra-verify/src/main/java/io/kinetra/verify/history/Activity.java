package io.kinetra.verify.history;

/** The series of the viewer's timeline. */
public enum Activity {
  SUSPICIONS,
  DEATHS,
  VIEWS,
  /** Starts, suspensions, resumptions and ends of activations. */
  ACTOR_CHANGES,
  FAILED_REQUESTS;

  /** The resolution of each series. */
  public static final long PERIOD_NANOS = 100_000_000;
}
