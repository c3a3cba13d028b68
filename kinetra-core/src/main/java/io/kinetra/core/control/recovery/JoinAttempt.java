package io.kinetra.core.control.recovery;

import io.kinetra.core.model.NodeAddress;

/** One attempt of a process to become a member. */
public interface JoinAttempt {
  /** Returns the random, nonzero id of this attempt. */
  int getJoinId();

  /** Returns whether a member has lately welcomed this process, which is about to vote. */
  boolean isAdmitted(long nowNanos);

  /** Returns for how long no member of the expected cluster has answered. */
  long getSilenceNanos(long nowNanos);

  /** Returns for how long the paths to the members that answer have been too bad to join them. */
  long getPathFailureNanos(long nowNanos);

  /** Asks for admission despite failing paths; false if not even one member has a good path. */
  boolean tryWaiveEntryTest();

  /** Starts over with the cluster that {@code seed} belongs to. */
  void switchCluster(long nowNanos, NodeAddress seed);

  /** Directs the next request at {@code address}, which is about to found a view. */
  void suggestContact(NodeAddress address);
}
