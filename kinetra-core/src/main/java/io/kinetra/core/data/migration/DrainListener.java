package io.kinetra.core.data.migration;

import java.util.function.IntPredicate;

/** Learns, on the data loop's thread, how a drain ends. */
public interface DrainListener {
  /** What a member without actors does next, given the other cores of its process. */
  enum Verdict {
    WAIT,
    LEAVE,
    CANCEL
  }

  /**
   * Called repeatedly while the member holds no actor and no unfinished write.
   *
   * @param isEvicted whether the core with an index is missing from this member's view
   */
  default Verdict onEmpty(IntPredicate isEvicted) {
    return Verdict.LEAVE;
  }

  /** The node holds no actor and no unfinished write, so its process may end. */
  default void onLeaving() {}

  /** A commanded drain has failed, and the node keeps running. */
  default void onFailure(DrainFailure failure) {}
}
