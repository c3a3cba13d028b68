package io.kinetra.api;

/** A library's state for one activation; see {@link ActorContext#getLocal}. */
public interface ActorLocal {
  /** Runs right after {@link Actor#onStop}, and may send and start effects if that may. */
  default void onStop() {}

  /** Returns what a recording keeps of this object beside {@link Actor#saveSnapshot}. */
  default byte[] saveSnapshot() {
    return new byte[0];
  }

  /** Receives the result of {@link #saveSnapshot} in a replay. */
  default void restoreSnapshot(byte[] snapshot) {}
}
