package io.kinetra.api;

/** A library's state for one activation; see {@link ActorContext#getLocal}. */
public interface ActorLocal {
  /** Runs right after {@link Actor#onStop}, and may send and start effects if that may. */
  default void onStop() {}
}
