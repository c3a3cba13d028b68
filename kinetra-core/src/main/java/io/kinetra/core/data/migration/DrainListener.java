package io.kinetra.core.data.migration;

/** Learns, on the data loop's thread, how a drain ends. */
public interface DrainListener {
  /** The node holds no actor and no unfinished write, so its process may end. */
  default void onLeaving() {}

  /** A commanded drain has failed, and the node keeps running. */
  default void onFailure(DrainFailure failure) {}
}
