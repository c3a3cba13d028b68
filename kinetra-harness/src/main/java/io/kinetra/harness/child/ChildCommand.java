package io.kinetra.harness.child;

/** A line that the run sends to a node process: the name, a space and a number. */
public enum ChildCommand {
  /** Bind the ports and join. */
  START,
  /** Found the cluster. */
  INITIALIZE,
  /** Register this node's share of the workload's names. */
  REGISTER,
  /** Scenario time 0 is at the given run time; a restarted process gets this before its start. */
  SCHEDULE,
  /** Recover the cluster with the given token floor, if this node waits for that. */
  RECOVER,
  /** The same, or found the cluster anew if no node knows one. */
  RECOVER_OR_INITIALIZE,
  /** Stop gracefully. */
  DRAIN,
  /** Stop at once and close the trace. */
  FINISH
}
