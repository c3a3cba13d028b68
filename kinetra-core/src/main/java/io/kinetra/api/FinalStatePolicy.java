package io.kinetra.api;

/**
 * What the acceptance of a database means for the replicated states that nodes could not save at
 * their last stop, and have kept in their data directories.
 */
public enum FinalStatePolicy {
  /** The actors continue from those states, as after a failover or a move of the database. */
  KEEP,

  /** The actors return to the states of the database, as after the restore of a backup. */
  DISCARD
}
